// Lists of snapshots, and the page of one.

import {encodePath} from "../../login/api.js";
import {createActionButtons, createActionColumn} from "../actions.js";
import {createBadge, createCard, createLink, createPageHeader, createProperties}
  from "../components.js";
import {createListView, createObjectView, createRefreshButton} from "../data-views.js";
import {formatCount, formatDateTime, formatSize} from "../format.js";
import {SNAPSHOT_ACTIONS} from "./snapshot-actions.js";

const createStateBadges = snapshot => [
  createBadge(snapshot.state === "durable" ? "good" : "warning", snapshot.state),
  snapshot.is_held && [" ", createBadge("info", "held")]];

export function createSnapshotList(signal, options = {}) {
  return createListView(signal, {
    ...options, path: "snapshots", emptyText: "There are no snapshots yet.",
    columns: [
      ["Name", snapshot => createLink("snapshots", snapshot.name)],
      ["State", createStateBadges],
      ["Taken", snapshot => formatDateTime(snapshot.creation_time)],
      ["Size", snapshot => formatSize(snapshot.size_bytes), "number"],
      ["Clones", snapshot => formatCount(snapshot.clone_count), "number"],
      ["Schedule", snapshot => snapshot.schedule ?? "–"],
      createActionColumn(SNAPSHOT_ACTIONS)],
  });
}

export function createSnapshotsPage(signal) {
  return [
    createPageHeader("Snapshots", "Read-only states of volumes. A volume's page takes one.",
                     createRefreshButton()),
    createSnapshotList(signal)];
}

export function createSnapshotPage(signal, name) {
  return createObjectView(signal, encodePath`snapshots/${name}`, snapshot => [
    createPageHeader(snapshot.name, "Snapshot", createRefreshButton(),
                     createActionButtons(SNAPSHOT_ACTIONS, snapshot)),
    createCard("Details", null, createProperties({
      Volume: createLink("volumes", snapshot.volume),
      State: createStateBadges(snapshot),
      Taken: formatDateTime(snapshot.creation_time),
      Size: formatSize(snapshot.size_bytes),
      Clones: formatCount(snapshot.clone_count),
      Schedule: snapshot.schedule ?? "–",
      "Attached by": snapshot.attached_hosts.join(", ") || "–",
    }))]);
}
