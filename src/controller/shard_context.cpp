#include "controller/shard_context.hpp"

#include <spdlog/spdlog.h>

#include "controller/home/slice_home.hpp"

namespace symblock {

ShardContext::ShardContext(Reactor& shard_reactor, Messenger& shard_messenger,
                           ControlPort& control_port, ShardMetrics& shard_metrics,
                           MutableByteSpan cache_region, CopyWorker& copy_worker,
                           const ControllerOptions& shard_options)
    : reactor(shard_reactor),
      messenger(shard_messenger),
      control(control_port),
      metrics(shard_metrics),
      options(shard_options),
      cache(cache_region),
      copy_receiver(*this, copy_worker) {}

ShardContext::~ShardContext() = default;

void ShardContext::log_damaged_block(const BlockAddress& address, std::string_view detail) {
  if (!damage_log_limiters[std::string(detail)].try_acquire(reactor.get_time())) return;
  const Volume* volume = get_map().find_volume(address.volume_id);
  spdlog::warn("the block at offset {} of volume {:?} is damaged {}",
               get_anchor_block(address.block_index) * kBlockSize,
               volume != nullptr ? volume->name : "", detail);
}

PeerLink& ShardContext::get_peer_link(ShardId shard) {
  auto& link = peer_links[shard];
  if (!link) link = std::make_unique<PeerLink>(*this, shard);
  return *link;
}

}  // namespace symblock
