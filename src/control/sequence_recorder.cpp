#include "control/sequence_recorder.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/serialization.hpp"
#include "base/test_hooks.hpp"

namespace symblock {
namespace {

// A larger cluster lengthens the interval, so that the database's load stays the same.
constexpr int64_t kMaxRecordsPerInterval = 64;
// An unchanged record is stored again after this many intervals, in case the database has lost it.
constexpr int64_t kIntervalsPerRefresh = 60;
// A planned stop waits for the records of the pool nodes, since etcd may stop before they do.
constexpr int64_t kStopSpeedup = 8;

}  // namespace

// Storage that is not admitted keeps its numbers, or an old copy could reach the recorded ones.
void SequenceRecorder::handle_tick() {
  const MapPointer& map = context_.get_map();
  const NodeId id = map == nullptr ? 0 : context_.get_admitted_id(*map);
  if (context_.storage.update_cache_header) {
    context_.storage.update_cache_header(id == 0 ? 0 : map->find_node(id)->start_version);
  }
  if (has_pending_request_ || !context_.proposer.has_read_database()) return;
  if (!previous_record_) {
    load_previous_record();
  } else if (id != 0) {
    store_record_if_due();
  }
}

void SequenceRecorder::store_final_record(std::function<void()> callback) {
  if (!store_time_ || !is_rule_enabled("control.record_sequence_at_exit")) {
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
      record.numbers.push_back(
          {static_cast<MapVersion>(shard.log_start_version), shard.log_sequence});
    }
  } else if (context_.storage.update_cache_header) {
    record.numbers = {context_.storage.update_cache_header(0)};
  }
  return record;
}

bool SequenceRecorder::has_unrecorded_writes() const {
  return context_.node.role == NodeRole::kPool && read_current_record() != stored_record_;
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

void SequenceRecorder::store_record_if_due() {
  SequenceRecord record = read_current_record();
  Duration interval = context_.options.sequence_record_interval *
                      (1 + std::ssize(*context_.get_map()->nodes) / kMaxRecordsPerInterval) *
                      (record == stored_record_ ? kIntervalsPerRefresh : 1);
  if (context_.get_map()->settings.is_stopping && has_unrecorded_writes()) interval /= kStopSpeedup;
  if (store_time_ && context_.get_running_time() - *store_time_ < interval) return;
  store_time_ = context_.get_running_time();
  if (!is_rule_enabled("control.record_sequence_periodically")) return;
  has_pending_request_ = true;
  ByteVector bytes = encode_value(record);
  database_.store_node_record(context_.node.name, std::move(bytes),
                              [this, record = std::move(record)](const Result<void>& result) {
                                has_pending_request_ = false;
                                if (result) stored_record_ = record;
                              });
}

}  // namespace symblock
