// The grants of a volume or of a host.

import {callApi, encodePath} from "../../login/api.js";
import {createActionColumn} from "../actions.js";
import {createLink} from "../components.js";
import {createListView} from "../data-views.js";
import {parseNames} from "../format.js";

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

const grantVolumes = (host, volumes, {mode, snapshots, detach}, expectedIds) => callApi(
  "POST", encodePath`hosts/${host}/grants`, {volumes, mode, snapshots, detach, ...expectedIds});

export const GRANT_TO_HOST = {
  label: "Grant",
  describeDialog: volume => ({
    title: `Grant ${volume.name} to a host`,
    fields: [{name: "host", label: "Host"}, ...ACCESS_FIELDS],
    submit: values =>
      grantVolumes(values.host, [volume.name], values, {expected_volume_id: volume.id}),
  }),
};

export const GRANT_VOLUMES = {
  label: "Grant",
  describeDialog: host => ({
    title: `Grant volumes to ${host.name}`,
    fields: [{name: "volumes", label: "Volumes", hint: "Separated by spaces or commas"},
             ...ACCESS_FIELDS],
    submit: values =>
      grantVolumes(host.name, parseNames(values.volumes), values, {expected_host_id: host.id}),
  }),
};

const REVOKE_GRANT = {
  label: "Revoke", style: "critical",
  describeDialog: ({host, volume, host_id: hostId, volume_id: volumeId}) => ({
    title: `Revoke ${volume} from ${host}`,
    risk: `If ${host} has the volume attached, its I/O fails at once. Unmount it there first.`,
    submit: () => callApi("DELETE", encodePath`hosts/${host}/grants/${volume}`,
                          {expected_host_id: hostId, expected_volume_id: volumeId}),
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
