#include "controller/copy_receiver.hpp"

#include "base/test_hooks.hpp"
#include "controller/shard_context.hpp"

namespace symblock {

bool CopyReceiver::handle_message(Channel& channel, const Message& message) {
  if (message.type != MessageType::kSyncBegin && message.type != MessageType::kSyncRecords &&
      message.type != MessageType::kSyncEnd) {
    return false;
  }
  ByteSpan body = message.body;
  const auto header = consume_value<SyncHeader>(body);
  if (!header) return false;
  const LocalCopy* copy =
      context_.mirror_server.find_current_copy(channel, message, header->slice_key);
  if (copy == nullptr || copy->role != CopyRole::kSyncing) return true;
  CachedSlice& cache = *copy->cache;
  if (message.type == MessageType::kSyncBegin) {
    cache.truncate_log(0);
    if (is_rule_enabled("clear_at_sync_begin")) cache.clear();
  } else if (message.type == MessageType::kSyncEnd) {
    cache.raise_shared_version(cache.get_last_version());
  }
  while (!body.empty()) {
    const auto record = consume_record(body);
    if (!record) return false;
    if (!context_.mirror_server.accept_record(channel, *record)) return true;
    cache.add_committed(*record);
  }
  return true;
}

}  // namespace symblock
