// A shard's part in the dirty marks: it reports the volumes that its homes write, and stores those
// whose marks are being cleared.
#pragma once

#include <tsl/robin_set.h>

#include "base/hash.hpp"
#include "controller/request/request_router.hpp"

namespace symblock {

class MarkReporter {
 public:
  explicit MarkReporter(ShardContext& context) : context_(context) {}

  // A home has received a host's write that needs the pool only if `volume` is not marked.
  void record_write(const RequestRouter::VolumeEntry& volume) {
    volume.has_unreported_write = true;
    has_unmarked_write_ |= volume.needs_mark;
  }
  void handle_map(const ClusterMap* previous);
  void handle_tick();

 private:
  void report_writes(bool includes_marked_volumes);
  void store_clearing_volumes();

  ShardContext& context_;
  bool has_unmarked_write_ = false;
  Timestamp next_full_report_time_{};
  tsl::robin_set<VolumeId, IntegerHash> clearing_ids_;  // The volumes that await destage.
  MapVersion newest_clearing_version_ = 0;              // Of those volumes.
};

}  // namespace symblock
