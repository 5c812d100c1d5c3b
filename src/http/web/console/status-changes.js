// The tones of states, and the events between two statuses.

const STATE_TONES = {
  ok: "good", up: "good", draining: "info", drained: "info",
  degraded: "warning", unresponsive: "warning", no_quorum: "warning",
};

// For a health, or the state of a node or an etcd member.
export const getStateTone = stateName => STATE_TONES[stateName] ?? "critical";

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
