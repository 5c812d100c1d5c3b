// The findings of `symblock status` with their remedies, and the progress of a repair.

import {createCard, createMeter} from "../components.js";
import {createElement} from "../dom.js";
import {formatCount, formatDuration} from "../format.js";
import {getStateTone} from "../state-tones.js";

// The API quotes commands.
const markCommands = text => text.split(/'(symblock [^']*)'/).map(
  (part, index) => index % 2 === 1 ? createElement("code", part) : part);

function createRepairCard({slices, seconds_until_redundant: remainingSeconds}) {
  const missingCounts = {
    "Takeover: slices that have a home": slices.without_home,
    "Slices that have a mirror": slices.unmirrored + slices.without_home,
    "Slices that have all pool replicas": slices.pool_degraded + slices.pool_offline,
  };
  if (Object.values(missingCounts).every(count => count === 0)) return null;
  const {total} = slices;
  const steps = Object.entries(missingCounts).map(([label, count]) => createElement(
    "div", createElement("span", label),
    createElement("small", `${formatCount(total - count)} of ${formatCount(total)}`),
    createMeter(count === 0 ? "good" : "warning", total - count, total)));
  const estimate = remainingSeconds > 0 && `About ${formatDuration(remainingSeconds)} left`;
  return createCard("Repair", createElement("small", estimate),
                    createElement("div.steps", {id: "repair"}, steps));
}

export function createRiskCards({status}) {
  if (!status) return [];
  const createItem = tone => text => createElement(`li.${tone}`, markCommands(text));
  const items = [
    ...status.risks.map(createItem(status.health === "ok" ? "info" : getStateTone(status.health))),
    ...status.warnings.map(createItem("neutral"))];
  return [
    items.length > 0 &&
      createCard("Risks and what to do", null, createElement("ul.findings", {id: "risks"}, items)),
    createRepairCard(status)];
}
