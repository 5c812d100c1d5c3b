// Maps states to tones, which are the CSS classes of theme.css that select a color.

const STATE_TONES = {
  ok: "good", up: "good", draining: "info", drained: "info",
  degraded: "warning", unresponsive: "warning", no_quorum: "warning",
};

// For a health, or the state of a node or an etcd member.
export const getStateTone = stateName => STATE_TONES[stateName] ?? "critical";
