// The actions for a volume.

import {callApi, createObject, encodePath} from "../../login/api.js";
import {formatExactSize, formatSize, parseSize} from "../format.js";
import {openPage} from "../router.js";

const POLICY_FIELD = {
  name: "policy", label: "Write policy",
  choices: {
    "write-back": "write-back: a power failure loses unflushed writes",
    "write-through": "write-through: a power failure loses nothing",
    "battery-backed": "battery-backed: without a UPS, even flushed writes are lost",
  },
};

const changeVolume = (volume, method, suffix, parameters) => callApi(
  method, encodePath`volumes/${volume.name}` + suffix,
  {expected_volume_id: volume.id, ...parameters});

// Someone else may have set the other fields since the page was loaded.
function setChangedFields(volume, fields) {
  const changes = Object.entries(fields).filter(([name, value]) => value !== (volume[name] ?? 0));
  if (changes.length === 0) throw new Error("no field was changed");
  return changeVolume(volume, "PATCH", "", Object.fromEntries(changes));
}

export const CREATE_VOLUME = {
  label: "Create volume", style: "primary",
  describeDialog: () => ({
    title: "Create a volume",
    text: "A volume is thin: it takes space in the pool only as it is written.",
    fields: [
      {name: "name", label: "Name", hint: "Letters, digits, '.', '_' and '-'"},
      {name: "size", label: "Size", placeholder: "100 GiB", hint: "It can grow, but not shrink."},
      POLICY_FIELD],
    submit: ({name, size, policy}) =>
      createObject("volumes", {name, policy, size_bytes: parseSize(size)}),
    finish: volume => openPage("volumes", volume.name),
  }),
};

export const TAKE_SNAPSHOT = {
  label: "Take snapshot",
  describeDialog: volume => ({
    title: `Take a snapshot of ${volume.name}`,
    fields: [
      {name: "name", label: "Name", value: new Date().toISOString().replace(/[-:]|\.\d+/g, "")}],
    submit: ({name}) => createObject(
      "snapshots", {name: `${volume.name}@${name}`, durable: true, expected_volume_id: volume.id}),
  }),
};

const RESIZE_VOLUME = {
  label: "Resize",
  describeDialog: volume => ({
    title: `Resize ${volume.name}`,
    text: `It has ${formatSize(volume.size_bytes)}, and can never shrink.`,
    fields: [{name: "size", label: "New size", value: formatExactSize(volume.size_bytes)}],
    confirmations: {allow_large_growth: "That size is right, and cannot be reduced later."},
    submit: ({size}, confirmed) => changeVolume(
      volume, "POST", "/resize", {size_bytes: parseSize(size), ...confirmed}),
  }),
};

const SET_LIMITS = {
  label: "Set limits",
  describeDialog: volume => ({
    title: `Set the limits of ${volume.name}`,
    text: "Requests above a limit wait. An empty field means no limit.",
    fields: [
      {name: "iops", label: "Requests per second", type: "number", value: volume.max_iops,
       isOptional: true},
      {name: "bandwidth", label: "Data per second", placeholder: "200 MiB", isOptional: true,
       value: volume.max_bandwidth_bytes && formatExactSize(volume.max_bandwidth_bytes)},
      {name: "weight", label: "Weight", type: "number", value: volume.weight,
       hint: "Its share of a saturated controller"}],
    submit: ({iops, bandwidth, weight}) => setChangedFields(volume, {
      max_iops: iops || 0, max_bandwidth_bytes: bandwidth ? parseSize(bandwidth) : 0, weight}),
  }),
};

const SET_POLICY = {
  label: "Set policy",
  describeDialog: volume => ({
    title: `Set the policy of ${volume.name}`,
    risk: "The policy decides what a power failure loses. Choose battery-backed only if a UPS " +
          "always lasts until the cluster has stopped.",
    fields: [{...POLICY_FIELD, value: volume.policy}],
    submit: values => changeVolume(volume, "PATCH", "", values),
  }),
};

const RENAME_VOLUME = {
  label: "Rename",
  describeDialog: volume => ({
    title: `Rename ${volume.name}`,
    text: "Open connections keep working. New ones need the new name.",
    fields: [{name: "new_name", label: "New name", value: volume.name}],
    submit: async values =>
      ({...await changeVolume(volume, "POST", "/rename", values), ...values}),
    finish: result => openPage("volumes", result.new_name),
  }),
};

const DELETE_VOLUME = {
  label: "Delete", style: "critical",
  describeDialog: volume => ({
    title: `Delete ${volume.name}`,
    risk: "Every host loses its grant of this volume. It can be restored for 24 hours, unless " +
          "the pool needs its space earlier. After that its data is gone.",
    confirmations: {
      accept_data_loss: "Delete the data that it holds.",
      detach: "Disconnect the hosts that have it attached. Their I/O fails.",
      with_snapshots: "Delete its snapshots too.",
    },
    submit: (values, confirmed) => changeVolume(volume, "DELETE", "", confirmed),
    finish: () => openPage("volumes"),
  }),
};

export const VOLUME_ACTIONS = [RESIZE_VOLUME, SET_LIMITS, SET_POLICY, RENAME_VOLUME, DELETE_VOLUME];
