#include "management/replicator.hpp"

#include "base/units.hpp"
#include "map/schedule_transitions.hpp"

namespace symblock {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(500);
constexpr Duration kMinRetryDelay = std::chrono::seconds(1);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(60);

}  // namespace

Replicator::Replicator(ClusterConnection& source, const ClientConfig& target_config,
                       ReplicationOptions replication)
    : command_connection_(source),
      target_config_(target_config),
      replication_(std::move(replication)) {
  connect_clusters();
  source_->require_administrator();
  target_->require_administrator();
  if (target_config.cluster_id == source.get_config().cluster_id) {
    throw CommandError(EINVAL, "the source and the target are the same cluster");
  }
}

void Replicator::connect_clusters() {
  const auto create_connection = [this](const ClientConfig& config) {
    auto connection = std::make_unique<ClusterConnection>(
        config, command_connection_.get_notice_handler(), std::make_shared<ConnectionGroup>(),
        command_connection_.share_reactor());
    // A copy that waits for a volume's limit gets no reply that would bring a new map.
    connection->stay_connected();
    return connection;
  };
  source_ = create_connection(command_connection_.get_config());
  target_ = create_connection(target_config_);
}

Json Replicator::run_once() {
  // A new schedule takes its first snapshot at once.
  const Timestamp deadline = source_->get_reactor().get_time() + kAdminTimeout;
  while (replication_.snapshot_name.empty() && fetch_newest_id() == 0 &&
         source_->get_reactor().get_time() < deadline) {
    run_reactor_for(kPollInterval / 10);
  }
  return run_replication_round(*source_, *target_, replication_);
}

void Replicator::run_continuously(const RoundHandler& handle_round) {
  SnapshotId handled_id = 0;
  Duration other_round_timeout = kMaxRetryDelay;
  for (Duration retry_delay = kMinRetryDelay;;) {
    try {
      const SnapshotId id = fetch_newest_id();
      if (id != handled_id) handle_round(run_replication_round(*source_, *target_, replication_));
      handled_id = id;
      retry_delay = kMinRetryDelay;
      other_round_timeout = kMaxRetryDelay;
      run_reactor_for(kPollInterval);
    } catch (const GuardError&) {
      throw;
    } catch (const SupersededError& error) {
      source_->report_warning(fmt::format("{}; waiting for its round to end", error.what()));
      // The other process may have crashed. If both run, one's timeout soon exceeds a round.
      wait_for_other_round(error, other_round_timeout);
      other_round_timeout *= 2;
    } catch (const CommandError& error) {
      const MapPointer map = source_->get_map();
      if (get_error_code(error.get_error_number()) == get_error_code(EPERM) ||
          (error.get_error_number() == ENOENT && map != nullptr &&
           !get_schedule(*map, replication_.schedule_name))) {
        throw;
      }
      source_->report_warning(
          fmt::format("{}; the next attempt is in {}", error.what(), format_duration(retry_delay)));
      run_reactor_for(retry_delay);
      // A cluster that was set up anew, or restored from a copy, refuses the map of its
      // predecessor.
      connect_clusters();
      retry_delay = std::min(2 * retry_delay, kMaxRetryDelay);
    }
  }
}

SnapshotId Replicator::fetch_newest_id() {
  const MapPointer map = fetch_current_map(*source_, "source");
  const Snapshot* snapshot =
      find_newest_snapshot(*map, require_schedule(*map, replication_.schedule_name));
  return snapshot != nullptr ? snapshot->id : 0;
}

void Replicator::wait_for_other_round(const SupersededError& error, Duration timeout) {
  const Timestamp deadline = source_->get_reactor().get_time() + timeout;
  while (!error.has_round_ended(*target_->get_map()) &&
         source_->get_reactor().get_time() < deadline) {
    run_reactor_for(kPollInterval);
  }
}

void Replicator::run_reactor_for(Duration duration) {
  UringReactor& reactor = source_->get_reactor();
  const Timestamp deadline = reactor.get_time() + duration;
  for (Timestamp now = reactor.get_time(); now < deadline; now = reactor.get_time()) {
    reactor.run_once(deadline - now);
  }
}

}  // namespace symblock
