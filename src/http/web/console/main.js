// The layout of all pages: the navigation, the cluster's health and the administrator.

import {logOut} from "../login/api.js";
import {createBadge, createPageHeader} from "./components.js";
import {createElement, patchChildren, setChildren} from "./dom.js";
import {formatSentence, formatTime} from "./format.js";
import {createIcon} from "./icons.js";
import {setIdentity} from "./identity.js";
import {startMonitor, watchCluster} from "./monitor.js";
import {createOverviewPage} from "./overview/page.js";
import {createAdministratorsPage} from "./pages/administrators.js";
import {createAuditPage} from "./pages/audit.js";
import {createDeletedVolumesPage} from "./pages/deleted-volumes.js";
import {createHostPage, createHostsPage} from "./pages/hosts.js";
import {createNodesPage} from "./pages/nodes.js";
import {createSchedulesPage} from "./pages/schedules.js";
import {createSnapshotPage, createSnapshotsPage} from "./pages/snapshots.js";
import {createVolumePage, createVolumesPage} from "./pages/volumes.js";
import {getLocation, reloadData} from "./router.js";
import {getStateTone} from "./state-tones.js";

// Each has its label, its page, and optionally the page of one of its objects.
const COLLECTIONS = new Map([
  ["overview", ["Overview", createOverviewPage]],
  ["volumes", ["Volumes", createVolumesPage, createVolumePage]],
  ["snapshots", ["Snapshots", createSnapshotsPage, createSnapshotPage]],
  ["schedules", ["Schedules", createSchedulesPage]],
  ["deleted-volumes", ["Deleted volumes", createDeletedVolumesPage]],
  ["hosts", ["Hosts", createHostsPage, createHostPage]],
  ["nodes", ["Nodes", createNodesPage]],
  ["administrators", ["Administrators", createAdministratorsPage]],
  ["audit", ["Audit log", createAuditPage]],
]);

const navigation = createElement("nav");
const content = createElement("div.stack");
const healthLink = createElement("a", {id: "health", href: "#/overview"});
const failureNotice = createElement("p.notice.critical", {id: "failure", role: "alert"});
let pageController = null;
let lastHealthKey = null;

function showPage() {
  const {collection, name} = getLocation();
  const [, createPage, createObjectPage] = COLLECTIONS.get(collection) ??
    [null, () => createPageHeader("No such page", "Choose one from the menu.")];
  pageController?.abort();
  pageController = new AbortController();
  setChildren(navigation, [...COLLECTIONS].map(([key, [label]]) => createElement(
    "a", {href: `#/${key}`, "aria-current": key === collection && "page"},
    createIcon(key), label)));
  setChildren(content, ((name && createObjectPage) || createPage)(pageController.signal, name));
  scrollTo(0, 0);
}

function showHealth({status, failure, statusTime}) {
  const health = status?.health ?? (failure ? "unreachable" : "connecting");
  const tone = status || failure ? getStateTone(health) : "neutral";
  document.title = status?.health === "ok" ? "symblock" : `symblock: ${health}`;
  patchChildren(healthLink, "Health", createBadge(tone, health));
  patchChildren(failureNotice, failure && [
    createElement("strong", "The cluster is unreachable, so its health is unknown. "),
    formatSentence(failure), statusTime && ` The last status is from ${formatTime(statusTime)}.`,
    " Check the API process, the controllers and etcd."]);
}

// Otherwise an open page would not show that its volume has lost data.
function reloadAtHealthChange({status, failure}) {
  if (!status && !failure) return;
  const key = status ? `${status.health}/${status.slices.lost}` : "unreachable";
  if (key !== (lastHealthKey ?? key)) reloadData();
  lastHealthKey = key;
}

export function startConsole(identity) {
  setIdentity(identity);
  document.body.append(
    createElement(
      "aside",
      createElement("div.brand", createElement("img", {src: "/login/logo.svg", alt: ""}),
                    "symblock", createElement("small", identity.version)),
      healthLink, navigation,
      createElement(
        "footer",
        createElement("div", createElement("div.name", identity.name),
                      createElement("small", identity.role)),
        createElement("button", {click: () => logOut()}, "Log out"))),
    createElement("main.stack", {id: "console"}, failureNotice, content),
    createElement("div", {id: "toasts", role: "status"}));
  addEventListener("hashchange", showPage);
  showPage();
  watchCluster(undefined, showHealth);
  watchCluster(undefined, reloadAtHealthChange);
  startMonitor();
}
