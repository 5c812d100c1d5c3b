// The volumes that can still be restored.

import {callApi, encodePath} from "../../login/api.js";
import {createActionColumn} from "../actions.js";
import {createPageHeader} from "../components.js";
import {createListView, createRefreshButton} from "../data-views.js";
import {formatCount, formatDateTime, formatSize} from "../format.js";

const RESTORE_VOLUME = {
  label: "Restore",
  describeDialog: ({name, id}) => ({
    title: `Restore ${name}`,
    text: "It returns with its data and its snapshots, and without its grants.",
    fields: [{name: "new_name", label: "Name", value: name}],
    submit: values =>
      callApi("POST", encodePath`deleted-volumes/${name}/undelete`, {id, ...values}),
  }),
};

const PURGE_VOLUME = {
  label: "Purge", role: "administrator", style: "critical",
  describeDialog: ({name, id, deletion_time: deletionTime}) => ({
    title: `Purge ${name}`,
    risk: `This destroys the data and the snapshots of the volume ${name} that was deleted at ` +
          `${formatDateTime(deletionTime)}.`,
    fields: [{name: "is_confirmed", type: "checkbox", label: "They can never be restored."}],
    submit: () => callApi("DELETE", encodePath`deleted-volumes/${name}`, {id}),
  }),
};

export function createDeletedVolumesPage(signal) {
  return [
    createPageHeader("Deleted volumes", "Kept for 24 hours, or until the pool needs their space.",
                     createRefreshButton()),
    createListView(signal, {
      path: "deleted-volumes", emptyText: "There are no deleted volumes.",
      columns: [
        ["Name", volume => volume.name],
        ["Size", volume => formatSize(volume.size_bytes), "number"],
        ["In the pool", volume => formatSize(volume.used_bytes), "number"],
        ["Snapshots", volume => formatCount(volume.snapshot_count), "number"],
        ["Deleted", volume => formatDateTime(volume.deletion_time)],
        ["Expires", volume => formatDateTime(volume.expiry_time)],
        createActionColumn([RESTORE_VOLUME, PURGE_VOLUME])],
    })];
}
