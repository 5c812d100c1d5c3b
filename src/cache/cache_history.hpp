// The part of a cache's header that shows whether the file is the one that its controller left.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

// A process that is killed between any two instructions leaves no evidence of a modification.
class CacheHistory {
 public:
  // `memory` starts with the header. `found_change_time` is the file's, from before this process
  // changed it. Until record_change_time, every further change counts as this process's own.
  // `found_write_time` is its modification time, or 0 if it may have been truncated or replaced.
  // If that is the recorded one, only the file's attributes have changed, which is no evidence.
  CacheHistory(MutableByteSpan memory, uint64_t found_change_time, uint64_t found_write_time = 0);

  // States that the file has these times while this process uses it.
  void record_change_time(uint64_t change_time, uint64_t write_time = 0);
  // States that the cache may lack writes, so that its next admission treats it as an old copy.
  void record_damage(uint64_t current_time);
  // Returns the last change time that a process has found and its predecessor had not recorded.
  [[nodiscard]] uint64_t get_external_change_time() const;

  // Advances the sequence number unless `start_version` is 0, and returns it.
  SequenceNumber update_sequence_number(MapVersion start_version);
  // States that this process is admitted in `map`, and uses that version.
  void record_admission(const ClusterMap& map);
  // False if `map` lacks a version that a controller has used with this cache. That holds for a
  // clean cache too, because the pool may have writes of that version.
  [[nodiscard]] bool is_admission_in_history(const ClusterMap& map) const;
  // Whether a reseed in the history of `map` has skipped the last version that the cache was used
  // with.
  [[nodiscard]] bool is_admission_skipped(const ClusterMap& map) const;
  // As is_admission_in_history, for the header in `first_block`, which it does not change.
  [[nodiscard]] static bool is_header_in_history(ByteSpan first_block, const ClusterMap& map);
  // States that this process changes the cache no more, unless another program has just changed it.
  // `node` is the controller's entry in the map version `map_version`, or null if unknown.
  void record_exit(uint64_t change_time, const Node* node, MapVersion map_version);
  // Returns the start version of the process whose final state the cache has, or 0 if unknown.
  [[nodiscard]] MapVersion get_exited_start_version() const;
  // Returns the newest map version that is known to list that process, or 0.
  [[nodiscard]] MapVersion get_exit_map_version() const;

 private:
  struct Fields;
  class Update;

  MutableByteSpan header_;
  Fields* fields_;
  uint64_t counter_ = 0;  // What fields_ has, unless the file was overwritten while in use.
  bool has_advanced_ = false;
};

}  // namespace symblock
