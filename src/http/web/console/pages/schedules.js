// Snapshot schedules.

import {callApi, createObject, encodePath} from "../../login/api.js";
import {createActionButtons, createActionColumn} from "../actions.js";
import {createBadge, createLinks, createPageHeader} from "../components.js";
import {createListView, createRefreshButton} from "../data-views.js";
import {formatCount, formatDateTime, parseNames} from "../format.js";

const CREATE_SCHEDULE = {
  label: "Create schedule", style: "primary",
  describeDialog: () => ({
    title: "Create a schedule",
    text: "Each run takes snapshots of all its volumes at one instant.",
    fields: [
      {name: "name", label: "Name"},
      {name: "volumes", label: "Volumes", hint: "Separated by spaces or commas"},
      {name: "minutes", label: "Interval in minutes", type: "number", value: 60},
      {name: "count", label: "Snapshots to keep", type: "number", value: 24,
       hint: "For each volume. Older ones are deleted."}],
    submit: ({name, volumes, minutes, count}) => createObject("schedules", {
      name, volumes: parseNames(volumes), interval_seconds: 60 * minutes, keep_count: count}),
  }),
};

const DELETE_SCHEDULE = {
  label: "Delete", style: "critical",
  describeDialog: ({name, id}) => ({
    title: `Delete the schedule ${name}`,
    risk: "Its volumes get no further snapshots from it. The existing ones are kept.",
    submit: () => callApi("DELETE", encodePath`schedules/${name}`, {expected_schedule_id: id}),
  }),
};

function createStateBadge(schedule) {
  if (schedule.is_behind) return createBadge("warning", "behind");
  return schedule.skipped_volume_count > 0 ?
    createBadge("warning", "skipped volumes") : createBadge("good", "on time");
}

export function createSchedulesPage(signal) {
  return [
    createPageHeader("Schedules", "Snapshots at regular intervals.", createRefreshButton(),
                     createActionButtons([CREATE_SCHEDULE])),
    createListView(signal, {
      path: "schedules", emptyText: "There are no schedules yet.",
      columns: [
        ["Name", schedule => schedule.name],
        ["State", createStateBadge],
        ["Volumes", schedule => createLinks("volumes", schedule.volumes)],
        ["Interval", schedule => schedule.interval, "number"],
        ["Keeps", schedule => formatCount(schedule.keep_count), "number"],
        ["Last run", schedule => formatDateTime(schedule.last_run_time)],
        ["Next run", schedule => formatDateTime(schedule.next_run_time)],
        createActionColumn([DELETE_SCHEDULE])],
    })];
}
