// The events between two responses of /v1/status.

import {getStateTone} from "./state-tones.js";

const listNodes = status => [...status.controllers, ...status.pool_nodes, ...status.etcd_members];

// `previous` is null for the first status. Returns {tone, text} for each change.
export function listStatusChanges(previous, status) {
  const createEvent = (subject, stateName) =>
    ({tone: getStateTone(stateName), text: `${subject} is ${stateName.replace("_", " ")}`});
  const previousStates =
    new Map(previous && listNodes(previous).map(node => [node.name, node.state]));
  const events = listNodes(status)
    .filter(node => node.state !== (previousStates.get(node.name) ?? "up"))
    .map(node => createEvent(node.name, node.state));
  if (status.health !== previous?.health) events.push(createEvent("The health", status.health));
  return events;
}
