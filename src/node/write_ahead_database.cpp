#include "node/write_ahead_database.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "map/map_format.hpp"

namespace symblock {
namespace {

constexpr Duration kPollInterval = std::chrono::microseconds(500);
constexpr Duration kPeerReadDelay = std::chrono::milliseconds(10);
constexpr Duration kPeerReadInterval = std::chrono::milliseconds(100);
// This exceeds the interval of the peers' own reads.
constexpr Duration kStorageRetryInterval = std::chrono::milliseconds(1500);

// Returns the part of `deltas` that extends `head`. It is empty if the map store will refuse the
// first of them, and ends with version 0 if MapWriter does not store the resulting format.
MapExtension select_new_deltas(MapHead head, std::span<const ByteVector> deltas) {
  MapExtension extension;
  for (ByteSpan delta : deltas) {
    const auto change = consume_map_change(delta);
    if (change && change->header.version <= head.version) continue;
    if (!change || change->header.get_base_head() != head) break;
    head = change->header.get_head();
    append_bytes(extension.deltas, change->bytes);
    extension.version = change->header.format_version >= kFirstClusterVersion ? head.version : 0;
  }
  return extension;
}

}  // namespace

WriteAheadDatabase::WriteAheadDatabase(Reactor& reactor, MapDatabase& database,
                                       const MapStore& store, MapWriter& writer,
                                       std::function<void()> request_peer_reads)
    : reactor_(reactor),
      database_(database),
      store_(store),
      writer_(writer),
      request_peer_reads_(std::move(request_peer_reads)) {}

void WriteAheadDatabase::append(MapHead expected, MapHead next, ByteVector delta,
                                std::vector<AuditEntry> audit_entries, AppendCallback callback) {
  auto handle_outcome = [this, delta, callback = std::move(callback)](AppendOutcome outcome) {
    if (outcome != AppendOutcome::kCommitted) return callback(outcome);
    deliver_when_stored({&delta, 1}, std::bind_front(callback, outcome));
  };
  database_.append(expected, next, std::move(delta), std::move(audit_entries),
                   std::move(handle_outcome));
}

void WriteAheadDatabase::read(MapVersion known_version, ReadCallback callback) {
  database_.read(known_version, [this, callback = std::move(callback)](Result<MapHistory> history) {
    if (!history) return callback(std::move(history));
    // A snapshot comes from a node's map, so it has been stored. The caller reads the deltas next.
    if (!history->snapshot.empty()) history->deltas.clear();
    deliver_when_stored(history->deltas, std::bind_front(callback, history));
  });
}

void WriteAheadDatabase::deliver_when_stored(std::span<const ByteVector> deltas,
                                             Reactor::Task deliver) {
  const MapPointer map = store_.get_map();
  MapExtension extension = select_new_deltas(map ? map->get_head() : MapHead{}, deltas);
  if (extension.version == 0) return deliver();
  pending_results_.push_back({extension, std::move(deliver)});
  writer_.submit_extension(store_, std::move(extension));
  if (!timer_) timer_ = reactor_.add_timer(kPollInterval, [this] { deliver_due_results(); });
}

void WriteAheadDatabase::deliver_due_results() {
  std::vector<Reactor::Task> deliveries;
  std::erase_if(pending_results_, [&](PendingResult& result) {
    const MapVersion version = result.extension.version;
    if (version > std::max(writer_.get_stored_version(), store_.get_version())) {
      result.wait_time += kPollInterval;
      if (result.wait_time % kPeerReadInterval == kPeerReadDelay) request_peer_reads_();
      if (result.wait_time == kStorageRetryInterval) {
        spdlog::error("map changes wait, because no node is known to have stored version {}",
                      version);
      }
      if (result.wait_time % kStorageRetryInterval == Duration())
        writer_.submit_extension(store_, result.extension);
      return false;
    }
    deliveries.push_back(std::move(result.deliver));
    return true;
  });
  if (pending_results_.empty()) timer_.reset();
  for (const Reactor::Task& deliver : deliveries) deliver();
}

}  // namespace symblock
