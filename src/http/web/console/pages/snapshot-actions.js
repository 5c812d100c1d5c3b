// The actions for a snapshot.

import {callApi, createObject, encodePath} from "../../login/api.js";
import {formatDateTime} from "../format.js";
import {getLocation, openPage} from "../router.js";

const getSnapshotPath = snapshot => encodePath`snapshots/${snapshot.name}`;
const getExpectedIds = snapshot =>
  ({expected_snapshot_id: snapshot.id, expected_volume_id: snapshot.volume_id});
const isCreated = snapshot => snapshot.state !== "creating";

const CLONE_SNAPSHOT = {
  label: "Clone", isAvailable: isCreated,
  describeDialog: snapshot => ({
    title: `Clone ${snapshot.name}`,
    text: "A clone is a writable volume that shares the snapshot's blocks.",
    fields: [{name: "name", label: "Name of the new volume"}],
    submit: values =>
      createObject(`${getSnapshotPath(snapshot)}/clone`, {...getExpectedIds(snapshot), ...values}),
    finish: volume => openPage("volumes", volume.name),
  }),
};

const HOLD_SNAPSHOT = {
  label: "Hold", isAvailable: snapshot => isCreated(snapshot) && !snapshot.is_held,
  describeDialog: snapshot => ({
    title: `Hold ${snapshot.name}`,
    text: "A held snapshot cannot be deleted until it is released.",
    submit: () => callApi("POST", `${getSnapshotPath(snapshot)}/hold`, getExpectedIds(snapshot)),
  }),
};

const RELEASE_SNAPSHOT = {
  label: "Release", isAvailable: snapshot => snapshot.is_held,
  describeDialog: snapshot => ({
    title: `Release ${snapshot.name}`,
    risk: "It can then be deleted, also by its schedule.",
    submit: () => callApi("POST", `${getSnapshotPath(snapshot)}/release`, getExpectedIds(snapshot)),
  }),
};

const ROLL_BACK_VOLUME = {
  label: "Roll back", style: "critical", isAvailable: isCreated,
  describeDialog: snapshot => ({
    title: `Roll ${snapshot.volume} back to ${snapshot.snapshot}`,
    risk: `Every write to ${snapshot.volume} since ${formatDateTime(snapshot.creation_time)} is ` +
          "discarded. To be able to undo that, take another snapshot first.",
    confirmations: {
      accept_data_loss: "Discard those writes.",
      detach: "Disconnect the hosts that have it attached. Their I/O fails. An NBD host can " +
              "attach again after 'symblock volume detach'.",
    },
    submit: (values, confirmed) => callApi(
      "POST", "rollbacks", {names: [snapshot.name], ...getExpectedIds(snapshot), ...confirmed}),
  }),
};

const DELETE_SNAPSHOT = {
  label: "Delete", style: "critical", isAvailable: snapshot => !snapshot.is_held,
  describeDialog: snapshot => ({
    title: `Delete ${snapshot.name}`,
    risk: "A deleted snapshot cannot be restored, so the volume can no longer return to it.",
    confirmations: {detach: "Disconnect the hosts that have it attached. Their reads fail."},
    submit: (values, confirmed) =>
      callApi("DELETE", getSnapshotPath(snapshot), {...getExpectedIds(snapshot), ...confirmed}),
    finish: () => getLocation().name === snapshot.name && openPage("volumes", snapshot.volume),
  }),
};

export const SNAPSHOT_ACTIONS =
  [CLONE_SNAPSHOT, HOLD_SNAPSHOT, RELEASE_SNAPSHOT, ROLL_BACK_VOLUME, DELETE_SNAPSHOT];
