// The list of hosts, and the page of one.

import {encodePath} from "../../login/api.js";
import {createActionButtons} from "../actions.js";
import {createBadge, createCard, createLink, createLinks, createPageHeader, createProperties}
  from "../components.js";
import {createListView, createObjectView, createRefreshButton} from "../data-views.js";
import {formatCount} from "../format.js";
import {createGrantList, GRANT_VOLUMES} from "./grants.js";
import {CREATE_HOST, HOST_ACTIONS} from "./host-actions.js";

const createStateBadge = ({state}) => createBadge(state === "active" ? "good" : "critical", state);

export function createHostsPage(signal) {
  return [
    createPageHeader("Hosts", "The machines that attach volumes, each with its own key.",
                     createRefreshButton(), createActionButtons([CREATE_HOST])),
    createListView(signal, {
      path: "hosts", emptyText: "There are no hosts yet.",
      columns: [
        ["Name", host => createLink("hosts", host.name)],
        ["State", createStateBadge],
        ["Sessions", host => formatCount(host.session_count), "number"],
        ["Read and write", host => createLinks("volumes", host.read_write_volumes)],
        ["Read-only", host => createLinks("volumes", host.read_only_volumes)],
        ["NQN", host => host.nqn ?? "–"]],
    })];
}

const createHostDetails = host => [
  createPageHeader(host.name, "Host", createRefreshButton(),
                   createActionButtons([GRANT_VOLUMES, ...HOST_ACTIONS], host)),
  createCard("Details", createStateBadge(host), createProperties({
    "Attached volumes": createLinks("volumes", host.attached_volumes, 20),
    Sessions: formatCount(host.session_count),
    "Session owners": host.session_owners.join(", ") || "–",
    NQN: host.nqn ?? "–",
    "NVMe addresses": host.nvme_addresses.join(", ") || "–",
  }))];

export function createHostPage(signal, name) {
  return createObjectView(signal, encodePath`hosts/${name}`, createHostDetails,
                          createGrantList(signal, {host: name}));
}
