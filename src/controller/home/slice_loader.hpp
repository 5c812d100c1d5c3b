// Loads the completion records, locks and intents of a slice whose home has no cached copy.
#pragma once

#include "controller/replication/replicated_log.hpp"

namespace symblock {

class SliceLoader {
 public:
  SliceLoader(HomeContext& home, ReplicatedLog& log) : home_(home), log_(log) {}

  // Call it until the copy has a shared version.
  void load_from_pool();

 private:
  [[nodiscard]] bool add_loaded_records(ByteSpan records);
  void lock_orphaned_payload(const BlockAddress& anchor);

  HomeContext& home_;
  ReplicatedLog& log_;
  MapVersion deferred_pool_epoch_ = 0;  // Loading waits for a later one.
  bool is_loading_ = false;
};

}  // namespace symblock
