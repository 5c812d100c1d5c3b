#include "control/release_probe.hpp"

#include <cerrno>

namespace symblock {

ReleaseProbe::ReleaseProbe(Reactor& reactor, MapPointer map, const std::string& node_name,
                           const Credential& credential)
    : map_(std::move(map)),
      messenger_(
          reactor, store_,
          {.cluster_id = map_->settings.cluster_id, .name = node_name, .credential = credential},
          *this) {
  for (const auto& [id, node] : *map_->nodes) {
    if (node.name == node_name) continue;
    pending_nodes_[messenger_.connect(node.control_endpoint).get_id()] = &node;
  }
}

std::optional<Result<void>> ReleaseProbe::get_result() {
  // Only an admitted node of this release completes the handshake, so the map is converted.
  for (const auto& [id, node] : pending_nodes_) {
    const Channel* channel = messenger_.find_channel(id);
    if (channel != nullptr && channel->is_established()) return Result<void>();
  }
  if (!refusal_) return refusal_;
  if (!pending_nodes_.empty()) return std::nullopt;
  if (silent_node_ == nullptr) return Result<void>();
  return make_error(
      ETIMEDOUT,
      "{} does not answer, and may still run an earlier release; stop that process, "
      "make its machine reachable, or first run 'symblock cluster stop' with that release",
      silent_node_->name);
}

void ReleaseProbe::handle_close(Channel& channel, int error) {
  const auto entry = pending_nodes_.extract(channel.get_id());
  if (!entry) return;
  const bool is_unreachable = error == ETIMEDOUT || error == ENETUNREACH || error == EHOSTUNREACH ||
                              error == ENETDOWN || error == EADDRNOTAVAIL || error == EINVAL;
  if (error == EPROTO) {
    // Up to kFirstClusterVersion, release 0.N.0 has map format N.
    refusal_ =
        make_error(error, "{}; stop every node of 0.{}.0 before starting one of this release",
                   channel.get_close_reason(), map_->format_version);
  } else if (is_unreachable && entry.mapped()->is_up && !entry.mapped()->is_shutting_down &&
             !map_->settings.is_stopping) {
    silent_node_ = entry.mapped();
  }
}

}  // namespace symblock
