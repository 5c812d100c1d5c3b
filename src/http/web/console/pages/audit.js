// The audit log.

import {createBadge, createPageHeader} from "../components.js";
import {createListView, createRefreshButton} from "../data-views.js";
import {createElement} from "../dom.js";
import {formatDateTime, formatQuantity} from "../format.js";

const createRequestCell = entry => [
  createElement("code", entry.request),
  entry.error_message && createElement("p.muted", entry.error_message),
  entry.omitted_refusal_count > 0 && createElement(
    "p.muted", `Not logged: ${formatQuantity(entry.omitted_refusal_count, "further refusal")}`)];

export function createAuditPage(signal) {
  return [
    createPageHeader("Audit log", "Who changed what, the newest entry first.",
                     createRefreshButton()),
    createListView(signal, {
      path: "audit", emptyText: "The log is empty.",
      filters: [
        {name: "request", label: "Search requests"},
        {name: "administrator", label: "Administrator's full name"},
        {name: "outcome", label: "Any outcome", choices: ["done", "refused"]}],
      columns: [
        ["Time", entry => formatDateTime(entry.time)],
        ["Administrator", entry => entry.administrator],
        ["Outcome", ({outcome}) => createBadge(outcome === "done" ? "good" : "critical", outcome)],
        ["Request", createRequestCell, "text"]],
    })];
}
