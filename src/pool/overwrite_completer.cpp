#include "pool/overwrite_completer.hpp"

#include "base/test_hooks.hpp"
#include "pool/replica_source.hpp"

namespace symblock::pool {

bool OverwriteCompleter::handle_request(const RequestOrigin& origin, ByteSpan body) {
  const auto request = consume_value<ConfirmRequest>(body);
  auto blocks = load_requested_blocks(context_, body);
  if (!request || !blocks) return false;
  context_.scheduler.add_task(confirm_overwrites(origin, *request, std::move(*blocks)));
  return true;
}

Task<> OverwriteCompleter::confirm_overwrites(RequestOrigin origin, ConfirmRequest request,
                                              std::vector<StoredBlock> blocks) {
  co_await context_.store.get_log().commit();
  co_await context_.scheduler.acquire_cpu_time(std::ssize(blocks) * kConfirmationCost);
  co_await context_.store.get_loader().load_block_extents(blocks);
  ByteVector reply;
  for (const StoredBlock& block : blocks) {
    const bool is_confirmed = has_replaced(block) || ((request.flags & kConfirmBlocksWrites) != 0 &&
                                                      request_copy(origin, block.base_index));
    reply.push_back(static_cast<std::byte>(is_confirmed));
  }
  context_.send_reply(origin, PoolStatus::kOk, reply);
}

bool OverwriteCompleter::has_replaced(const StoredBlock& block) const {
  PoolIndex& index = context_.store.get_index();
  if (!index.is_resident(get_extent_id(block))) return false;
  const Replica& replica = index.get_replica(block.base_index);
  const WriteVersion version = replica.get_entry(block.address).version;
  // The tombstone that has replaced it may be collected.
  const bool is_deleted =
      block.version <= replica.state.complete_floor && (version == 0 || version > block.version) &&
      replica.find_version(block.address, block.version).version != block.version;
  return is_deleted || index.is_superseded(block);
}

bool OverwriteCompleter::request_copy(const RequestOrigin& origin, uint32_t base_index) {
  const PoolReplica* own = context_.find_own_replica(base_index, origin.map_version);
  if (own == nullptr || !is_active(*own)) return false;
  const BaseSlice& base = context_.get_base(base_index);
  // Hosts may have seen the writes of a retained replica as absent.
  if (std::ranges::count(list_active_peers(base, own->shard), origin.sender) == 0) return false;
  // A rebuild can take hours, or lack space.
  if (is_rule_enabled("pool.confirm_by_repeated_comparison") &&
      catch_up_.repeat_comparison(base_index)) {
    return true;
  }
  if (is_rule_enabled("pool.complete_overwrites") &&
      running_pulls_.emplace(base_index, origin.sender).second) {
    context_.scheduler.add_task(copy_writes({base_index, base.pool_epoch}, origin.sender));
  }
  return false;
}

// This is the merge of a kPoolRecover, which the home of any slice may request at any time. It uses
// the space that homes' writes leave free, and `source` confirms what it overwrites at once.
Task<> OverwriteCompleter::copy_writes(PullOptions options, ShardId source) {
  record_probe("pool.complete_overwrites");
  co_await pull_replica(resources_, options, source);
  running_pulls_.erase({options.base_index, source});
}

}  // namespace symblock::pool
