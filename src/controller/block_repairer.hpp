// Verifies a home's cached blocks before they are used, and replaces damaged ones by intact copies.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "controller/home_context.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

class BlockRepairer {
 public:
  explicit BlockRepairer(HomeContext& home) : home_(home) {}

  // Returns whether the block may be used: it is intact, or marked as damaged on every copy.
  // Otherwise a clean slot is released, and any other is repaired. The home then runs again.
  [[nodiscard]] bool verify_slot(Slot& slot);
  [[nodiscard]] bool verify_record(LogRecord& record);
  // Verifies the logged records above `version`.
  [[nodiscard]] bool verify_records_after(WriteVersion version);

  [[nodiscard]] bool is_repairing() const { return !repairs_.empty(); }
  // Asks again for the blocks for which some copy could not be reached.
  void retry_repairs();

 private:
  using BlockVersion = std::pair<BlockAddress, WriteVersion>;

  // One attempt asks every other cached copy and the pool.
  struct Repair {
    size_t awaited_reply_count = 0;
    bool has_unreachable_copy = false;
    bool was_shared = false;  // Another copy has the version, or may have had it.
    bool is_pool_newer = false;
    MapVersion loss_version = 0;  // The map version at which an attempt first found no intact copy.
  };

  void start_attempt(const BlockVersion& block, Repair& repair);
  [[nodiscard]] bool ask_cache(const BlockVersion& block, ShardId shard_id);
  [[nodiscard]] bool ask_pool(const BlockVersion& block);
  // `copy` is a checksum and a block, or is empty if the source has none.
  void handle_reply(const BlockVersion& block, bool is_answered, ByteSpan copy);
  [[nodiscard]] bool is_replaced(const BlockVersion& block) const;
  [[nodiscard]] bool may_withdraw(const LogRecord& record) const;
  void finish_attempt(const BlockVersion& block);
  // Returns true once the map makes a flush of the volume fail for the block of `repair`.
  [[nodiscard]] bool record_damage(VolumeId volume_id, Repair& repair);
  void withdraw_records(const LogRecord& first_record);
  // Returns null if the block is intact by now, or has been replaced.
  [[nodiscard]] Slot* find_damaged_slot(const BlockVersion& block) const;

  HomeContext& home_;
  std::map<BlockVersion, Repair> repairs_;
};

}  // namespace symblock
