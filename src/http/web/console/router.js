// The fragment #/COLLECTION/NAME selects the page.

import {encodePath} from "../login/api.js";

export function getLocation() {
  const [, collection, encodedName = ""] = location.hash.split("/");
  const name = new URLSearchParams(`name=${encodedName}`).get("name");
  return {collection: collection || "overview", name};
}

export function openPage(collection, name) {
  location.hash = name ? encodePath`#/${collection}/${name}` : `#/${collection}`;
}

const reloadEvents = new EventTarget();

// Makes the current page fetch its data again. Its lists keep their filters and their position.
export const reloadData = () => reloadEvents.dispatchEvent(new Event("reload"));

// Calls `load` now, and at each reloadData until `signal` aborts, which the next page does.
export function watchReloads(signal, load) {
  reloadEvents.addEventListener("reload", () => load(), {signal});
  load();
}
