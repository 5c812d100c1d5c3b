#include "controller/shard_context.hpp"

#include "controller/slice_home.hpp"

namespace symblock {

ShardContext::ShardContext(Reactor& shard_reactor, Messenger& shard_messenger,
                           ControlPort& control_port, ShardMetrics& shard_metrics,
                           MutableByteSpan cache_region, const ControllerOptions& shard_options)
    : reactor(shard_reactor),
      messenger(shard_messenger),
      control(control_port),
      metrics(shard_metrics),
      options(shard_options),
      cache(cache_region) {}

ShardContext::~ShardContext() = default;

PeerLink& ShardContext::get_peer_link(ShardId shard) {
  auto& link = peer_links[shard];
  if (!link) link = std::make_unique<PeerLink>(*this, shard);
  return *link;
}

}  // namespace symblock
