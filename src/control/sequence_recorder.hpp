// Keeps the sequence numbers of this node's storage in the database, outside the map, so that the
// node's next process finds out whether it has started on an old copy.
//
// The power may fail at any time in a stopped cluster, so a pool node's record is then exact: its
// shards acknowledge only what is recorded.
#pragma once

#include <functional>
#include <optional>

#include "control/control_context.hpp"
#include "map/rollback.hpp"

namespace symblock {

class SequenceRecorder {
 public:
  SequenceRecorder(ControlContext& context, MapDatabase& database)
      : context_(context), database_(database) {}

  void handle_tick();
  // Makes one attempt to store the current numbers, and then runs `callback`.
  void store_final_record(std::function<void()> callback);

  [[nodiscard]] SequenceRecord read_current_record() const;
  // Whether this is a pool node whose record is not exact.
  [[nodiscard]] bool has_unrecorded_writes() const;
  // What an earlier process stored, which may be an empty record. Nothing until it has been read.
  [[nodiscard]] const std::optional<SequenceRecord>& get_previous_record() const {
    return previous_record_;
  }

 private:
  void load_previous_record();
  // A controller also reports its check of the pool nodes' numbers.
  void scan_new_map(const ClusterMap& map, NodeId id);
  [[nodiscard]] bool is_record_due() const;
  void store_record();
  void handle_stored_record(const SequenceRecord& record);

  ControlContext& context_;
  MapDatabase& database_;
  std::optional<SequenceRecord> previous_record_;
  SequenceRecord stored_record_;
  std::optional<Timestamp> store_time_;  // Of the last attempt. Nothing before the admission.
  bool has_pending_request_ = false;
  MapVersion scanned_version_ = 0;
  bool is_cluster_stopped_ = false;  // Only on a pool node.
};

}  // namespace symblock
