// The grants of a volume or of a host.

import {callApi, encodePath} from "../../login/api.js";
import {createActionColumn} from "../actions.js";
import {createLink} from "../components.js";
import {createListView} from "../data-views.js";
import {parseNames} from "../format.js";
import {checkVolume} from "./volume-actions.js";

export const ERASE_MARKS_FIELD = {
  name: "detach", type: "checkbox", isOptional: true,
  label: "The host's old NBD clients are stopped: erase their interruption marks. A client that " +
         "still runs could then repeat old writes.",
};

const ACCESS_FIELDS = [
  {name: "mode", label: "Access", choices: {
    exclusive: "exclusive: the only host that writes",
    "read-only": "read-only",
    shared: "shared: several hosts write, which corrupts ext4 or XFS",
  }},
  {name: "snapshots", type: "checkbox", isOptional: true,
   label: "Also allow reading snapshots and, with write access, taking them"},
  ERASE_MARKS_FIELD];

const grantVolumes = (host, volumes, {mode, snapshots, detach}) =>
  callApi("POST", encodePath`hosts/${host}/grants`, {volumes, mode, snapshots, detach});

export const GRANT_TO_HOST = {
  label: "Grant", checkObject: checkVolume,
  describeDialog: volume => ({
    title: `Grant ${volume.name} to a host`,
    fields: [{name: "host", label: "Host"}, ...ACCESS_FIELDS],
    submit: values => grantVolumes(values.host, [volume.name], values),
  }),
};

export const GRANT_VOLUMES = {
  label: "Grant",
  describeDialog: host => ({
    title: `Grant volumes to ${host.name}`,
    fields: [{name: "volumes", label: "Volumes", hint: "Separated by spaces or commas"},
             ...ACCESS_FIELDS],
    submit: values => grantVolumes(host.name, parseNames(values.volumes), values),
  }),
};

const REVOKE_GRANT = {
  label: "Revoke", style: "critical",
  describeDialog: ({host, volume}) => ({
    title: `Revoke ${volume} from ${host}`,
    risk: `If ${host} has the volume attached, its I/O fails at once. Unmount it there first.`,
    submit: () => callApi("DELETE", encodePath`hosts/${host}/grants/${volume}`),
  }),
};

// `parameters` is {volume} or {host}.
export function createGrantList(signal, parameters) {
  return createListView(signal, {
    path: "grants", parameters, title: "Grants", filters: [], emptyText: "There are no grants yet.",
    columns: [
      parameters.host ? ["Volume", grant => createLink("volumes", grant.volume)] :
        ["Host", grant => createLink("hosts", grant.host)],
      ["Access", grant => grant.is_writable ? "read and write" : "read-only"],
      ["Snapshots", grant => grant.allows_snapshots ? "allowed" : "–"],
      createActionColumn([REVOKE_GRANT])],
  });
}
