// Notifications of the outcomes of actions.

import {createElement} from "./dom.js";

const TOAST_DURATION_MS = 4000;

// A warning or an error stays until it is dismissed.
export function showToast(tone, text) {
  const toast = createElement(
    `div.notice.${tone}`, createElement("p", text),
    tone !== "good" && createElement("button", {click: () => toast.remove()}, "Dismiss"));
  document.getElementById("toasts").append(toast);
  if (tone === "good") setTimeout(() => toast.remove(), TOAST_DURATION_MS);
}
