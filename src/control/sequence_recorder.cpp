#include "control/sequence_recorder.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/serialization.hpp"
#include "base/test_hooks.hpp"
#include "map/replica_verification.hpp"

namespace symblock {
namespace {

// A larger cluster lengthens the interval, so that the database's load stays the same.
constexpr int64_t kMaxRecordsPerInterval = 64;
// An unchanged record is stored again after this many intervals, in case the database has lost it.
constexpr int64_t kIntervalsPerRefresh = 60;

}  // namespace

// Storage that is not admitted keeps its numbers, or an old copy could reach the recorded ones.
void SequenceRecorder::handle_tick() {
  const MapPointer& map = context_.get_map();
  const NodeId id = map == nullptr ? 0 : context_.get_admitted_id(*map);
  if (context_.storage.update_cache_header) {
    context_.storage.update_cache_header(id == 0 ? 0 : map->find_node(id)->start_version);
  }
  if (id != 0) scan_new_map(*map, id);
  if (has_pending_request_ || !context_.proposer.has_read_database()) return;
  if (id == 0 && !store_time_ && !context_.proposer.get_database_error().empty()) {
    previous_record_.reset();  // The database may have rolled back, and its repair changes records.
  } else if (!previous_record_) {
    load_previous_record();
  } else if (id != 0 && is_record_due()) {
    store_record();
  }
}

void SequenceRecorder::scan_new_map(const ClusterMap& map, NodeId id) {
  if (context_.node.role == NodeRole::kPool) {
    if (std::exchange(scanned_version_, map.version) == map.version) return;
    is_cluster_stopped_ =
        map.settings.is_stopping && std::ranges::none_of(map.get_slices(), &Slice::may_be_dirty);
    return;
  }
  MapVersion checked_version = map.version;
  for (const ShardMetrics& shard : context_.metrics) {
    checked_version = std::min(checked_version, shard.checked_map_version.load());
  }
  if (std::exchange(scanned_version_, checked_version) == checked_version) return;
  if (Transition transition = plan_replica_verification(map, id, checked_version)) {
    context_.proposer.propose(std::move(transition), Urgency::kBatched);
  }
}

void SequenceRecorder::store_final_record(std::function<void()> callback) {
  if (!store_time_ || stored_record_.is_exact ||
      !is_rule_enabled("control.record_sequence_at_exit")) {
    callback();
    return;
  }
  database_.store_node_record(
      context_.node.name, encode_value(read_current_record()),
      [callback = std::move(callback)](const Result<void>& /*result*/) { callback(); });
}

SequenceRecord SequenceRecorder::read_current_record() const {
  SequenceRecord record{.incarnation = context_.node.incarnation};
  if (context_.node.role == NodeRole::kPool) {
    for (const ShardMetrics& shard : context_.metrics) {
      record.numbers.push_back(shard.get_sequence_number());
    }
  } else if (context_.storage.update_cache_header) {
    record.numbers = {context_.storage.update_cache_header(0)};
  }
  return record;
}

bool SequenceRecorder::has_unrecorded_writes() const {
  return context_.node.role == NodeRole::kPool && !stored_record_.is_exact;
}

void SequenceRecorder::load_previous_record() {
  has_pending_request_ = true;
  database_.read_node_record(context_.node.name, [this](const Result<ByteVector>& bytes) {
    has_pending_request_ = false;
    if (!bytes) return;
    Result<SequenceRecord> record;
    if (!bytes->empty()) record = decode_value<SequenceRecord>(*bytes, "node record");
    if (!record) spdlog::warn("ignoring this node's record in etcd: {}", record.error().message);
    previous_record_ = record.value_or(SequenceRecord());
  });
}

bool SequenceRecorder::is_record_due() const {
  const auto is_waiting = [](const ShardMetrics& shard) {
    return shard.awaited_sequence > shard.max_acknowledged_sequence;
  };
  if (!store_time_ || is_cluster_stopped_ != stored_record_.is_exact ||
      std::ranges::any_of(context_.metrics, is_waiting)) {
    return true;
  }
  const ClusterMap& map = *context_.get_map();
  // A newer record makes the replies that the lost cache had unnecessary as evidence.
  const bool is_outdated = read_current_record().numbers != stored_record_.numbers ||
                           stored_record_.map_version < map.settings.cache_loss_version;
  return context_.get_running_time() - *store_time_ >=
         context_.options.sequence_record_interval *
             (1 + std::ssize(*map.nodes) / kMaxRecordsPerInterval) *
             (is_outdated ? 1 : kIntervalsPerRefresh);
}

void SequenceRecorder::store_record() {
  store_time_ = context_.get_running_time();
  if (!is_rule_enabled("control.record_sequence_periodically")) return;
  if (is_cluster_stopped_ && !stored_record_.is_exact) {
    for (const ShardMetrics& shard : context_.metrics) {
      shard.max_acknowledged_sequence = 0;
      // Makes the log_sequence of each acknowledgement under the old limit visible.
      (void)shard.awaited_sequence.load();
    }
  }
  SequenceRecord record = read_current_record();
  record.is_exact = is_cluster_stopped_;
  record.map_version = context_.get_map()->version;
  has_pending_request_ = true;
  ByteVector bytes = encode_value(record);
  database_.store_node_record(context_.node.name, std::move(bytes),
                              [this, record = std::move(record)](const Result<void>& result) {
                                has_pending_request_ = false;
                                if (result) handle_stored_record(record);
                              });
}

void SequenceRecorder::handle_stored_record(const SequenceRecord& record) {
  stored_record_ = record;
  for (size_t index = 0; index < context_.metrics.size(); ++index) {
    context_.metrics[index].max_acknowledged_sequence =
        record.is_exact ? record.numbers[index].counter : UINT64_MAX;
  }
}

}  // namespace symblock
