#include "map/map_store.hpp"

#include <cerrno>
#include <utility>

#include "base/test_hooks.hpp"
#include "map/map_format.hpp"
#include "map/map_lineage.hpp"

namespace symblock {
namespace {

// A peer that is further behind gets a snapshot, which is then the smaller update.
constexpr size_t kMaxHistorySize = size_t{2} << 20;

}  // namespace

struct MapStore::Subscriber {
  Subscriber(Reactor& reactor, Reactor::Task task) : reactor(reactor), task(std::move(task)) {}

  Reactor& reactor;
  Reactor::Task task;
  std::atomic<bool> is_posted = false;
  bool is_cancelled = false;  // Belongs to the reactor's thread.
};

class MapStore::Subscription final : public Registration {
 public:
  Subscription(MapStore& store, std::shared_ptr<Subscriber> subscriber)
      : store_(store), subscriber_(std::move(subscriber)) {}

  ~Subscription() override {
    subscriber_->is_cancelled = true;
    const std::scoped_lock lock(store_.subscriber_mutex_);
    std::erase(store_.subscribers_, subscriber_);
  }

 private:
  MapStore& store_;
  std::shared_ptr<Subscriber> subscriber_;
};

MapStore::MapStore(size_t history_length, MapFinder find_map)
    : history_length_(history_length), find_map_(std::move(find_map)) {}

MapStore::MapStore(const MapSupport& support)
    : history_length_(kDefaultHistoryLength), support_(support) {}

MapPointer MapStore::get_map() const { return map_; }

MapVersion MapStore::get_version() const {
  const MapPointer map = get_map();
  return map == nullptr ? 0 : map->version;
}

ByteVector MapStore::encode_update(MapVersion known_version) const {
  {
    const std::scoped_lock lock(mutex_);
    const MapVersion version = get_version();
    if (known_version >= version) return {};
    const size_t missing_count = version - known_version;
    if (missing_count <= history_.size()) {
      ByteVector update;
      for (auto entry = history_.end() - missing_count; entry != history_.end(); ++entry) {
        append_bytes(update, entry->delta);
      }
      return update;
    }
  }
  if (known_version != 0) record_probe("map.snapshot_fallback");
  // Encoding takes milliseconds, for which a shard that applies a delta must not wait.
  const std::scoped_lock lock(snapshot_mutex_);
  const MapPointer map = get_map();
  if (support_.is_read_only && map->format_version > support_.max_cluster_version) return {};
  if (map->version != snapshot_version_) {
    snapshot_ = encode_map_snapshot(*map);
    snapshot_version_ = map->version;
  }
  return snapshot_;
}

Result<void> MapStore::apply_update(ByteSpan update) {
  const std::scoped_lock lock(update_mutex_);
  const MapPointer initial_map = get_map();
  Result<void> result;
  while (result && !update.empty()) {
    const Result<EncodedMapChange> change = consume_map_change(update, support_);
    result = change.and_then(std::bind_front(&MapStore::apply_change, this));
    if (!change && change.error().code == EPROTO) {
      const std::scoped_lock state_lock(mutex_);
      format_support_ = result;
    }
  }
  if (get_map() == initial_map) return result;
  notify_subscribers();
  prepared_map_.reset();
  return result;
}

Result<void> MapStore::check_format_support() const {
  const std::scoped_lock lock(mutex_);
  return format_support_;
}

void MapStore::prepare_delta(ByteSpan delta) {
  const MapPointer map = get_map();
  const Result<EncodedMapChange> change = consume_map_change(delta, support_);
  if (map == nullptr || !change || change->header.get_base_head() != map->get_head()) return;
  MapPointer successor = apply_map_change(map.get(), *change).value_or(nullptr);
  const std::scoped_lock lock(update_mutex_);
  prepared_map_.swap(successor);
}

Result<void> MapStore::apply_change(const EncodedMapChange& change) {
  const MapChangeHeader& header = change.header;
  const MapPointer map = get_map();
  const MapVersion version = map == nullptr ? 0 : map->version;
  if (header.version <= version) return check_history(header.get_head());
  if (header.base_version > version) {
    return make_error(EBADMSG, "map version {} does not follow version {}", header.version,
                      version);
  }
  return check_history(header.get_base_head())
      .and_then([&]() -> Result<MapPointer> {
        if (prepared_map_ && prepared_map_->get_head() == header.get_head()) {
          return std::move(prepared_map_);
        }
        if (MapPointer found = find_map_ ? find_map_(header.get_head()) : nullptr) return found;
        return apply_map_change(map.get(), change);
      })
      .and_then([&](MapPointer successor) {
        const bool is_unverified = map != nullptr && header.base_version == 0;
        return (is_unverified ? check_descent(*map, *successor) : Result<void>()).map([&] {
          publish_map(std::move(successor), change);
        });
      });
}

void MapStore::publish_map(MapPointer map, const EncodedMapChange& change) {
  const std::scoped_lock lock(mutex_);
  map_ = std::move(map);
  fetch_claim_time_.reset();
  if (change.header.base_version == 0) {
    history_.clear();
    history_size_ = 0;
    return;
  }
  history_.push_back({change.header.base_hash, {change.bytes.begin(), change.bytes.end()}});
  history_size_ += change.bytes.size();
  while (history_.size() > history_length_ ||
         (history_size_ > kMaxHistorySize && history_.size() > 1)) {
    history_size_ -= history_.front().delta.size();
    history_.pop_front();
  }
}

void MapStore::notify_subscribers() {
  // The lock keeps each subscription, and so its reactor, alive during the post.
  const std::scoped_lock lock(subscriber_mutex_);
  for (const auto& subscriber : subscribers_) {
    if (subscriber->is_posted.exchange(true)) continue;
    subscriber->reactor.post([subscriber] {
      subscriber->is_posted = false;
      if (!subscriber->is_cancelled) subscriber->task();
    });
  }
}

std::optional<uint64_t> MapStore::find_hash(MapVersion version) const {
  const std::scoped_lock lock(mutex_);
  const MapPointer map = get_map();
  if (map == nullptr || version > map->version) return std::nullopt;
  const size_t age = map->version - version;
  if (age > history_.size()) return std::nullopt;
  return age == 0 ? map->hash : history_[history_.size() - age].base_hash;
}

Result<void> MapStore::check_history(MapHead head) const {
  const std::optional<uint64_t> hash = find_hash(head.version);
  if (hash && *hash != head.hash && is_rule_enabled("map.history_check")) {
    record_probe("map.fork_detected");
    return make_error(EPROTO,
                      "the map history has forked: version {} has hash {:016x}, not {:016x}",
                      head.version, head.hash, *hash);
  }
  return {};
}

bool MapStore::claim_fetch(Timestamp now, Duration timeout) {
  const std::scoped_lock lock(mutex_);
  if (fetch_claim_time_ && now - *fetch_claim_time_ < timeout) return false;
  fetch_claim_time_ = now;
  return true;
}

bool MapStore::is_fetch_claimed() const {
  const std::scoped_lock lock(mutex_);
  return fetch_claim_time_.has_value();
}

std::unique_ptr<Registration> MapStore::subscribe(Reactor& reactor, Reactor::Task task) {
  const std::scoped_lock lock(subscriber_mutex_);
  subscribers_.push_back(std::make_shared<Subscriber>(reactor, std::move(task)));
  return std::make_unique<Subscription>(*this, subscribers_.back());
}

}  // namespace symblock
