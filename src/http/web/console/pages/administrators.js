// The administrators and their roles.

import {callApi, createObject, encodePath} from "../../login/api.js";
import {createActionButtons, createActionColumn} from "../actions.js";
import {createBadge, createPageHeader} from "../components.js";
import {createListView, createRefreshButton} from "../data-views.js";
import {openSecretDialog} from "../dialog.js";
import {formatCount} from "../format.js";
import {getIdentity} from "../identity.js";

const CREATE_ADMINISTRATOR = {
  label: "Create administrator", role: "administrator", style: "primary",
  describeDialog: () => ({
    title: "Create an administrator",
    fields: [
      {name: "name", label: "Name"},
      {name: "role", label: "Role", choices: {
        viewer: "viewer: changes nothing, and reads no block",
        operator: "operator: manages volumes, snapshots and hosts",
        administrator: "administrator: may do everything",
      }}],
    submit: values => createObject("administrators", values),
    finish: result => openSecretDialog(
      `The token and the client file of ${result.name}`,
      "They are shown only once. The token is for the console and the API, and the client file " +
      "for commands.", `# Token: ${result.token}\n${result.client_file_text}`),
  }),
};

const DELETE_ADMINISTRATOR = {
  label: "Delete", role: "administrator", style: "critical",
  isAvailable: ({name}) => name !== getIdentity().name,
  describeDialog: ({name, id}) => ({
    title: `Delete ${name}`,
    risk: "Its token and its client file stop working at once, and so does all I/O that uses " +
          "them. It may still know the keys that it issued to hosts and administrators, so " +
          "replace those.",
    submit: () =>
      callApi("DELETE", encodePath`administrators/${name}`, {expected_administrator_id: id}),
  }),
};

export function createAdministratorsPage(signal) {
  return [
    createPageHeader("Administrators", "The controllers enforce the role of each key.",
                     createRefreshButton(), createActionButtons([CREATE_ADMINISTRATOR])),
    createListView(signal, {
      path: "administrators",
      columns: [
        ["Name", administrator => administrator.name],
        ["Role", ({role}) => createBadge(role === "viewer" ? "neutral" : "info", role)],
        ["Created by", administrator => administrator.creator],
        ["Sessions", administrator => formatCount(administrator.session_count), "number"],
        ["Host keys", administrator => formatCount(administrator.issued_host_key_count), "number"],
        createActionColumn([DELETE_ADMINISTRATOR])],
    })];
}
