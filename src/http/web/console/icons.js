// Outline icons on a grid of 24 by 24.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const ICON_PATHS = {
  administrators: "M12 3l8 3v6c0 4-3 7.5-8 9-5-1.5-8-5-8-9V6zM9 12l2 2 4-4",
  audit: "M6 3h9l4 4v14H6zM9 11h7M9 15h7",
  "deleted-volumes": "M4 7h16M9 7V4h6v3M6 7l1 13h10l1-13M10 11v5M14 11v5",
  hosts: "M3 5h18v11H3zM8 20h8M12 16v4",
  nodes: "M4 4h16v6H4zM4 14h16v6H4zM8 7h.01M8 17h.01",
  overview: "M3 12h4l3-7 4 14 3-7h4",
  schedules: "M12 3a9 9 0 100 18 9 9 0 000-18zM12 7v5l3 2",
  snapshots: "M8 8h12v12H8zM4 16V4h12",
  volumes: "M4 6c0-4 16-4 16 0s-16 4-16 0v12c0 4 16 4 16 0V6M4 12c0 4 16 4 16 0",
};

export function createIcon(name) {
  const icon = document.createElementNS(SVG_NAMESPACE, "svg");
  icon.setAttribute("viewBox", "0 0 24 24");
  icon.setAttribute("aria-hidden", "true");
  icon.appendChild(document.createElementNS(SVG_NAMESPACE, "path"))
    .setAttribute("d", ICON_PATHS[name]);
  return icon;
}
