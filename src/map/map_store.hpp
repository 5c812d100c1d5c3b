// The newest map version of a process, with recent deltas for peers that are behind. Thread-safe.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "io/reactor.hpp"
#include "map/cluster_map.hpp"
#include "map/map_support.hpp"

namespace symblock {

struct EncodedMapChange;

class MapStore {
 public:
  static constexpr size_t kDefaultHistoryLength = 1024;

  // Returns a version that another store has decoded, or null.
  using MapFinder = std::function<MapPointer(MapHead)>;

  // Keeps at most `history_length` deltas. Simulated processes share maps through `find_map`.
  explicit MapStore(size_t history_length = kDefaultHistoryLength, MapFinder find_map = {});
  explicit MapStore(const MapSupport& support);

  // Returns null until the first update.
  [[nodiscard]] MapPointer get_map() const;
  // Returns 0 until the first update.
  [[nodiscard]] MapVersion get_version() const;

  // Returns what takes a store from `known_version` to the newest version: deltas or a snapshot.
  // It is empty if a snapshot would lack the fields of a later cluster version.
  [[nodiscard]] ByteVector encode_update(MapVersion known_version) const;
  // Skips versions that the store has. Fails if `update` is malformed or from a forked history.
  Result<void> apply_update(ByteSpan update);
  // Fails if apply_update has ever refused a change for its format version.
  [[nodiscard]] Result<void> check_format_support() const;
  // Decodes an uncommitted `delta` without publishing it, so that applying it later takes no time.
  void prepare_delta(ByteSpan delta);

  // Returns nothing if `version` is newer than the store's or no longer in its history.
  [[nodiscard]] std::optional<uint64_t> find_hash(MapVersion version) const;
  // Fails with EPROTO if the store has another hash for head.version.
  [[nodiscard]] Result<void> check_history(MapHead head) const;
  // Returns true for the first caller at each version and then once per `timeout`, so that one of
  // many users fetches a delta.
  bool claim_fetch(Timestamp now, Duration timeout);
  // Whether a fetch was claimed, and no new version has arrived since.
  [[nodiscard]] bool is_fetch_claimed() const;

  // Posts `task` to `reactor` after each new version, until the registration is destroyed, which
  // must happen on the reactor's thread and before the store is. Versions that arrive before the
  // task has run share one call.
  [[nodiscard]] std::unique_ptr<Registration> subscribe(Reactor& reactor, Reactor::Task task);

 private:
  struct Subscriber;
  class Subscription;

  struct HistoryEntry {
    uint64_t base_hash = 0;
    ByteVector delta;
  };

  Result<void> apply_change(const EncodedMapChange& change);
  void publish_map(MapPointer map, const EncodedMapChange& change);
  void notify_subscribers();

  const size_t history_length_;
  const MapFinder find_map_;
  const MapSupport support_;
  std::mutex update_mutex_;  // Serializes decoding, which readers of the map do not wait for.
  MapPointer prepared_map_;

  mutable std::mutex snapshot_mutex_;
  mutable ByteVector snapshot_;
  mutable MapVersion snapshot_version_ = 0;

  // Every event loop reads it at each version. One that slept on a lock would delay its requests
  // by a millisecond (journal/hosts-on-their-own-cpus.md). It changes under mutex_.
  std::atomic<MapPointer> map_;

  mutable std::mutex mutex_;
  std::deque<HistoryEntry> history_;  // Consecutive versions, ending with map_.
  size_t history_size_ = 0;           // In bytes.
  std::optional<Timestamp> fetch_claim_time_;
  Result<void> format_support_;

  std::mutex subscriber_mutex_;
  std::vector<std::shared_ptr<Subscriber>> subscribers_;
};

}  // namespace symblock
