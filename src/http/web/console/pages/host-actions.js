// The actions for a host.

import {callApi, createObject, encodePath} from "../../login/api.js";
import {openSecretDialog} from "../dialog.js";
import {openPage} from "../router.js";
import {ERASE_MARKS_FIELD} from "./grants.js";

const changeHost = (host, method, suffix, parameters) => callApi(
  method, encodePath`hosts/${host.name}` + suffix, {expected_host_id: host.id, ...parameters});

function showClientFile({name, client_file_text: text}) {
  openPage("hosts", name);
  openSecretDialog(
    `The client file of ${name}`,
    "It contains the host's key. Install it on that host only, with mode 600.", text);
}

export const CREATE_HOST = {
  label: "Create host", style: "primary",
  describeDialog: () => ({
    title: "Create a host",
    text: "A host has its own key, and reaches only the volumes that are granted to it.",
    fields: [{name: "name", label: "Name"},
             {name: "nqn", label: "NQN", hint: "Only for NVMe/TCP", isOptional: true}],
    submit: values => createObject("hosts", values),
    finish: showClientFile,
  }),
};

const FENCE_HOST = {
  label: "Fence", style: "critical", isAvailable: host => host.state === "active",
  describeDialog: host => ({
    title: `Fence ${host.name}`,
    risk: "All I/O of this host fails until it is unfenced. It keeps its key and its grants.",
    submit: () => changeHost(host, "POST", "/fence"),
  }),
};

const UNFENCE_HOST = {
  label: "Unfence", isAvailable: host => host.state === "fenced",
  describeDialog: host => ({
    title: `Unfence ${host.name}`,
    risk: "The host can write to its volumes again. If another host has taken over, first stop " +
          "the old clients or revoke the grants.",
    fields: [ERASE_MARKS_FIELD],
    submit: values => changeHost(host, "POST", "/unfence", values),
  }),
};

const REKEY_HOST = {
  label: "Rekey", style: "critical",
  describeDialog: host => ({
    title: `Replace the key of ${host.name}`,
    risk: "The old key is revoked at once, so the host's I/O fails until it has the new file.",
    fields: [ERASE_MARKS_FIELD],
    submit: values => changeHost(host, "POST", "/rekey", values),
    finish: showClientFile,
  }),
};

const DELETE_HOST = {
  label: "Delete", style: "critical",
  describeDialog: host => ({
    title: `Delete ${host.name}`,
    risk: "Its key and all its grants are revoked. The volumes are kept.",
    confirmations: {detach: "Detach the volumes that it has attached. Its I/O fails."},
    submit: (values, confirmed) => changeHost(host, "DELETE", "", confirmed),
    finish: () => openPage("hosts"),
  }),
};

export const HOST_ACTIONS = [FENCE_HOST, UNFENCE_HOST, REKEY_HOST, DELETE_HOST];
