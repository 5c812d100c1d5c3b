#include "simulation/engine/memory_database.hpp"

#include <cerrno>
#include <utility>

#include "map/map_format.hpp"
#include "simulation/engine/network.hpp"

namespace symblock::simulation {

class MemoryDatabase::Client final : public MapDatabase {
 public:
  Client(MemoryDatabase& database, SimulatedReactor& reactor)
      : database_(database), reactor_(reactor.shared_from_this()) {}

  void append(MapHead expected, MapHead next, ByteVector delta,
              std::vector<AuditEntry> audit_entries, AppendCallback callback) override {
    const Duration upload_time = database_.options_.delay_per_appended_byte * std::ssize(delta);
    send_request(
        std::move(callback), AppendOutcome::kUnknown,
        [=, delta = std::move(delta)](MemoryDatabase& database) {
          const AppendOutcome outcome = database.append(expected, next, delta);
          if (outcome == AppendOutcome::kCommitted && !audit_entries.empty()) {
            database.contents_.audit_entries[audit_entries.front().id] = audit_entries;
          }
          return outcome;
        },
        upload_time);
  }

  void read_audit_entries(uint64_t first_id, uint64_t end_id, AuditCallback callback) override {
    send_request<Result<std::vector<AuditEntry>>>(
        std::move(callback), make_timeout_error(), [=](MemoryDatabase& database) {
          std::vector<AuditEntry> entries;
          for (const auto& [id, batch] : database.contents_.audit_entries) {
            if (id >= first_id && id < end_id)
              std::ranges::copy(batch, std::back_inserter(entries));
          }
          return entries;
        });
  }

  void read(MapVersion known_version, ReadCallback callback) override {
    send_request<Result<MapHistory>>(
        std::move(callback), make_timeout_error(),
        [=](MemoryDatabase& database) { return database.read(known_version); });
  }

  void store_snapshot(MapHead head, ByteVector snapshot, MapVersion first_kept_version,
                      Callback callback) override {
    send_request<Result<void>>(
        std::move(callback), make_timeout_error(),
        [=, snapshot = std::move(snapshot)](MemoryDatabase& database) -> Result<void> {
          Contents& contents = database.contents_;
          if (contents.head != head) {
            return make_error(ESTALE, "version {} is not the database's head", head.version);
          }
          contents.snapshot = snapshot;
          contents.snapshot_version = head.version;
          contents.deltas.erase(contents.deltas.begin(),
                                contents.deltas.lower_bound(first_kept_version));
          return {};
        });
  }

  void store_node_record(std::string node_name, ByteVector record, Callback callback) override {
    send_request<Result<void>>(std::move(callback), make_timeout_error(),
                               [=](MemoryDatabase& database) -> Result<void> {
                                 database.contents_.node_records[node_name] = record;
                                 return {};
                               });
  }

  void read_node_record(std::string node_name, RecordCallback callback) override {
    send_request<Result<ByteVector>>(
        std::move(callback), make_timeout_error(),
        [=](MemoryDatabase& database) { return database.contents_.node_records[node_name]; });
  }

 private:
  static tl::unexpected<Error> make_timeout_error() {
    return make_error(ETIMEDOUT, "the database request timed out");
  }

  template <typename Outcome, typename Operation>
  void send_request(std::function<void(Outcome)> callback, const Outcome& timeout_outcome,
                    Operation operation, Duration upload_time = {}) {
    World& world = database_.world_;
    Random& random = world.get_random();
    const DatabaseOptions& options = database_.options_;
    const auto reply = [&world, reactor = reactor_, lifetime = std::weak_ptr(lifetime_),
                        callback = std::move(callback)](Duration delay, const Outcome& outcome) {
      world.schedule(delay, [=] {
        reactor->post([=] {
          if (!lifetime.expired()) callback(outcome);
        });
      });
    };
    Network& network = world.get_network();
    const bool is_delivered =
        options.is_available && network.is_reachable(reactor_->get_host(), kHost);
    const bool is_late = random.draw_chance(options.timeout_probability);
    const bool is_answered =
        is_delivered && !is_late && network.is_reachable(kHost, reactor_->get_host());
    if (!is_answered) reply(options.request_timeout, timeout_outcome);
    if (!is_delivered || (is_late && random.draw_chance(0.3))) return;

    const Duration reply_delay = random.draw_duration(options.min_delay, options.max_delay);
    world.schedule(
        upload_time + random.draw_duration(options.min_delay,
                                           is_late ? options.max_late_delay : options.max_delay),
        [=, &database = database_, operation = std::move(operation)] {
          const Outcome outcome = operation(database);
          if (is_answered) reply(reply_delay, outcome);
        });
  }

  MemoryDatabase& database_;
  std::shared_ptr<SimulatedReactor> reactor_;
  std::shared_ptr<int> lifetime_ = std::make_shared<int>();
};

std::unique_ptr<MapDatabase> MemoryDatabase::connect(SimulatedReactor& reactor) {
  return std::make_unique<Client>(*this, reactor);
}

void MemoryDatabase::reseed(const ClusterMap& map) {
  contents_ = {map.get_head(), encode_map_snapshot(map), map.version, {}};
}

AppendOutcome MemoryDatabase::append(MapHead expected, MapHead next, const ByteVector& delta) {
  appended_bytes_ += delta.size();
  ++append_count_;
  if (contents_.head != expected) return AppendOutcome::kConflict;
  contents_.head = next;
  contents_.deltas[next.version] = delta;
  if (commit_observer_) commit_observer_(next, delta);
  return AppendOutcome::kCommitted;
}

MapHistory MemoryDatabase::read(MapVersion known_version) {
  ++read_count_;
  MapHistory history{contents_.head};
  if (contents_.snapshot_version > known_version && !contents_.deltas.contains(known_version + 1)) {
    history.snapshot = contents_.snapshot;
    known_version = contents_.snapshot_version;
  }
  for (auto entry = contents_.deltas.upper_bound(known_version); entry != contents_.deltas.end();
       ++entry) {
    history.deltas.push_back(entry->second);
  }
  return history;
}

}  // namespace symblock::simulation
