// The list of volumes, and the page of one.

import {encodePath} from "../../login/api.js";
import {createActionButtons, createActionColumn} from "../actions.js";
import {createBadge, createCard, createLink, createLinks, createPageHeader, createProperties}
  from "../components.js";
import {createListView, createObjectView, createRefreshButton} from "../data-views.js";
import {formatCount, formatPercent, formatSize} from "../format.js";
import {createGrantList, GRANT_TO_HOST} from "./grants.js";
import {createSnapshotList} from "./snapshots.js";
import {CREATE_VOLUME, TAKE_SNAPSHOT, VOLUME_ACTIONS} from "./volume-actions.js";

function createStateBadge(volume) {
  if (volume.has_lost_data) return createBadge("critical", "lost data");
  if (volume.is_replica) return createBadge("info", "replica");
  if (volume.is_rolling_back) return createBadge("warning", "rolling back");
  if (volume.throttled_percent > 0) return createBadge("warning", "throttled");
  return volume.attached_hosts.length > 0 ?
    createBadge("good", "attached") : createBadge("neutral", "detached");
}

const formatLimits = volume => [
  volume.max_iops && `${formatCount(volume.max_iops)} ops/s`,
  volume.max_bandwidth_bytes && `${formatSize(volume.max_bandwidth_bytes)}/s`,
].filter(Boolean).join(", ") || "–";

export function createVolumesPage(signal) {
  return [
    createPageHeader("Volumes", "Thin block devices, each spread over all controllers and disks.",
                     createRefreshButton(), createActionButtons([CREATE_VOLUME])),
    createListView(signal, {
      path: "volumes", emptyText: "There are no volumes yet.",
      columns: [
        ["Name", volume => createLink("volumes", volume.name)],
        ["State", createStateBadge],
        ["Size", volume => formatSize(volume.size_bytes), "number"],
        ["In the pool", volume => formatSize(volume.used_bytes), "number"],
        ["In snapshots", volume => formatSize(volume.snapshot_bytes), "number"],
        ["Policy", volume => volume.policy],
        ["Limits", formatLimits],
        ["Granted to", volume =>
          createLinks("hosts", [...volume.read_write_hosts, ...volume.read_only_hosts], 2)],
        createActionColumn([TAKE_SNAPSHOT])],
    })];
}

const createVolumeDetails = volume => [
  createPageHeader(volume.name, "Volume", createRefreshButton(),
                   createActionButtons([TAKE_SNAPSHOT, GRANT_TO_HOST, ...VOLUME_ACTIONS], volume)),
  createCard("Details", createStateBadge(volume), createProperties({
    Size: formatSize(volume.size_bytes),
    "In the pool": formatSize(volume.used_bytes),
    "Held by snapshots": formatSize(volume.snapshot_bytes),
    Policy: volume.policy,
    "Attached by": volume.attached_hosts.join(", ") || "–",
    Limits: formatLimits(volume),
    "Throttled requests": formatPercent(volume.throttled_percent),
    Weight: formatCount(volume.weight),
    "Cloned from": volume.parent ? createLink("snapshots", volume.parent) : "–",
    ID: String(volume.id),
  }))];

export function createVolumePage(signal, name) {
  return createObjectView(signal, encodePath`volumes/${name}`, createVolumeDetails, [
    createSnapshotList(signal, {title: "Snapshots", parameters: {volume: name}}),
    createGrantList(signal, {volume: name})]);
}
