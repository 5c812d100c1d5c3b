#include "simulation/cluster/fault_injector.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.hpp"

namespace symblock::simulation {

const std::vector<FaultInjector::FaultKind>& FaultInjector::get_common_kinds() {
  using enum Severity;
  using Self = FaultInjector;
  static const std::vector<FaultKind> kinds{
      {"fault.crash_controller", kTolerated, 12, &Self::crash_controller},
      {"fault.crash_pool_node", kTolerated, 6, &Self::crash_pool_node},
      {"fault.erase_cache", kTolerated, 6, &Self::erase_cache},
      {"fault.erase_disk", kTolerated, 2, &Self::erase_disk},
      {"fault.cut_machine_power", kTolerated, 8, &Self::cut_machine_power},
      {"fault.crash_all_controllers", kMultiple, 2, &Self::crash_all_controllers},
      {"fault.crash_slice_holders", kMultiple, 3, &Self::crash_slice_holders},
      {"fault.crash_pool_replicas", kMultiple, 2, &Self::crash_pool_replicas},
      {"fault.roll_back_slice_holders", kMultiple, 3, &Self::roll_back_slice_holders},
      {"fault.roll_back_pool_replicas", kMultiple, 3, &Self::roll_back_pool_replicas},
      {"fault.cut_site_power", kMultiple, 1, &Self::cut_site_power},
      {"fault.lose_slice_caches", kMultiple, 8, &Self::lose_slice_caches},
      {"fault.lose_all_caches", kMultiple, 6, &Self::lose_all_caches},
      {"fault.accept_losses", kMultiple, 4, &Self::accept_losses},
      {"fault.pause_process", kTolerated, 10, &Self::pause_process},
      {"fault.pause_reactor", kTolerated, 8, &Self::pause_reactor},
      {"fault.pause_host", kStalling, 3, &Self::pause_host},
      {"fault.slow_down_process", kStalling, 4, &Self::slow_down_process},
      {"fault.fail_disk_operations", kStalling, 4, &Self::fail_disk_operations},
      {"fault.slow_down_disk", kStalling, 4, &Self::slow_down_disk},
      {"fault.stall_disk", kTolerated, 4, &Self::stall_disk},
      {"fault.stall_all_disks", kMultiple, 1, &Self::stall_all_disks},
      {"fault.fill_pool", kExclusive, 1, &Self::fill_pool},
      {"fault.fill_file_system", kExclusive, 2, &Self::fill_file_system},
      {"fault.crash_host", kTolerated, 5, &Self::crash_host},
      {"fault.isolate_machine", kTolerated, 8, &Self::isolate_machine},
      {"fault.block_link", kTolerated, 8, &Self::block_link},
      {"fault.split_network", kMultiple, 6, &Self::split_network},
      {"fault.reset_connections", kTolerated, 12, &Self::reset_connections},
      {"fault.flip_link_bits", kTolerated, 6, &Self::flip_link_bits},
      {"fault.hold_stream", kStalling, 12, &Self::hold_stream},
      {"fault.slow_down_link", kStalling, 4, &Self::slow_down_link},
      {"fault.limit_datagram_size", kStalling, 3, &Self::limit_datagram_size},
      {"fault.stop_database", kStalling, 3, &Self::stop_database},
      {"fault.move_slices", kTolerated, 20, &Self::move_slices},
      {"fault.interrupt_slice_change", kTolerated, 16, &Self::interrupt_slice_change},
      {"fault.drain_node", kTolerated, 3, &Self::drain_node},
      {"fault.remove_node", kMultiple, 6, &Self::remove_node},
      {"fault.stop_cluster", kStalling, 3, &Self::stop_cluster},
      {"fault.limit_volume", kStalling, 3, &Self::limit_volume},
      {"fault.shut_down_node", kTolerated, 6, &Self::shut_down_node},
      {"fault.shut_down_several_nodes", kMultiple, 3, &Self::shut_down_several_nodes},
      {"fault.interrupt_shutdown_destage", kMultiple, 6, &Self::interrupt_shutdown_destage},
      {"fault.replace_volume", kTolerated, 2, &Self::replace_volume},
      {"fault.fence_host", kTolerated, 3, &Self::fence_host},
      {"fault.take_snapshots", kTolerated, 1, &Self::take_snapshots},
      {"fault.shut_down_site", kExclusive, 4, &Self::shut_down_site},
      {"fault.run_planned_stop", kExclusive, 1, &Self::run_planned_stop},
      {"fault.roll_back_node", kExclusive, 3, &Self::roll_back_node},
      {"fault.roll_back_one_of_all_nodes", kExclusive, 3, &Self::roll_back_one_of_all_nodes},
      {"fault.roll_back_database", kExclusive, 1, &Self::roll_back_database},
      {"fault.corrupt_disk", kExclusive, 3, &Self::corrupt_disk},
      {"fault.corrupt_cache", kExclusive, 4, &Self::corrupt_cache},
  };
  return kinds;
}

const std::vector<FaultInjector::FaultKind>& FaultInjector::get_fault_kinds() const {
  return cluster_.get_environment().options.control.pool_replica_count == kMaxPoolReplicaCount
             ? get_three_replica_kinds()
             : get_common_kinds();
}

FaultInjector::FaultInjector(SimulatedCluster& cluster, RandomWorkload& workload)
    : cluster_(cluster),
      workload_(workload),
      network_(cluster.get_network()),
      random_(cluster.get_world().get_random()),
      noisy_network_(network_.get_options()),
      noisy_database_(cluster.get_environment().database.get_options()) {
  const double enable_probability = random_.draw_value({0.15, 0.4, 1.0});
  const auto is_single = [](const FaultKind* kind) {
    return kind->severity != Severity::kMultiple;
  };
  while (std::ranges::none_of(weighted_kinds_, is_single)) {
    for (const FaultKind& kind : get_fault_kinds()) {
      if (!random_.draw_chance(enable_probability)) continue;
      weighted_kinds_.insert(weighted_kinds_.end(), kind.weight * random_.draw_between(1, 3),
                             &kind);
    }
  }
  noisy_network_.long_delay_probability = random_.draw_value({0.0, 0.0, 0.001, 0.01});
  noisy_network_.max_long_delay = random_.draw_value<Duration>({10ms, 3 * kFailureTimeout});
  noisy_network_.reset_on_close_probability = random_.draw_value({0.0, 0.5});
  noisy_network_.max_retransmission_delay = random_.draw_value<Duration>({1ms, kFailureTimeout});
  noisy_database_.timeout_probability = random_.draw_value({0.0, 0.0, 0.02, 0.2});
  noisy_database_.max_delay = random_.draw_value<Duration>({1ms, 20ms});
  if (random_.draw_chance(0.5))
    schedule_constant_changes(random_.draw_value<Duration>({20ms, 100ms}));
}

// Background noise causes wrong evictions and unknown outcomes, and changes slices.
void FaultInjector::set_noise(bool is_enabled) {
  are_slices_changing_ = is_enabled;
  network_.get_options() = noisy_network_;
  DatabaseOptions& database = cluster_.get_environment().database.get_options();
  database = noisy_database_;
  if (is_enabled) return;
  network_.get_options().long_delay_probability = 0;
  network_.get_options().max_retransmission_delay = 1ms;
  database.timeout_probability = 0;
  database.max_delay = 1ms;
}

void FaultInjector::run_single_faults(int fault_count) {
  std::erase_if(weighted_kinds_,
                [](const FaultKind* kind) { return kind->severity == Severity::kMultiple; });
  // Two copies need pool nodes in two failure domains, also after the failure of any one node.
  const ClusterOptions& options = cluster_.get_environment().options;
  const bool has_spare_pool_node = options.pool_count >= (options.domain_count == 2 ? 4U : 3U);
  const bool requires_progress = has_spare_pool_node && random_.draw_chance(0.7);
  if (requires_progress) {
    // A delay beyond the failure timeout would be a second fault.
    noisy_network_.max_long_delay = kFailureTimeout / 10;
    noisy_network_.max_retransmission_delay = 1ms;
  }
  for (; fault_count > 0; --fault_count) {
    set_noise(true);
    wait_for_trigger();
    const FaultKind& kind = *random_.draw_element(weighted_kinds_);
    const Undo undo = inject_fault(kind);
    cluster_.run_for(random_.draw_duration(1ms, 4 * kFailureTimeout));
    if (kind.severity == Severity::kTolerated && requires_progress) {
      set_noise(false);
      cluster_.wait_for_requests();
    }
    spdlog::info("end of {}", kind.name);
    if (undo) undo();
    set_noise(false);
    cluster_.wait_for_redundancy();
    if (requires_progress) {
      // An eviction that this fault has caused may not be committed yet, and would overlap the
      // next.
      cluster_.run_for(kFailureTimeout);
      cluster_.wait_for_redundancy();
    }
    if (!summarize_health(*cluster_.get_map()).lost_volumes.empty()) {
      throw SimulationFailure(fmt::format("data loss after the single {}", kind.name));
    }
  }
}

void FaultInjector::run_overlapping_faults(int fault_count) {
  const size_t max_active_count = random_.draw_between(1U, 5U);
  const Duration max_duration = random_.draw_value<Duration>({30ms, 300ms, 1s});
  for (; fault_count > 0; --fault_count) {
    set_noise(true);
    wait_for_trigger();
    if (active_faults_.size() >= max_active_count) {
      const Timestamp end_time =
          std::ranges::min(active_faults_, {}, &ActiveFault::end_time).end_time;
      cluster_.run_for(std::max(Duration(0), end_time - cluster_.get_world().get_time()));
      end_faults(end_time);
      wait_for_trigger();
    }
    const FaultKind& kind = *random_.draw_element(weighted_kinds_);
    if (Undo undo = inject_fault(kind)) {
      const Duration duration = random_.draw_duration(max_duration / 100, max_duration);
      active_faults_.push_back(
          {cluster_.get_world().get_time() + duration, kind.name, std::move(undo)});
    }
  }
  cluster_.run_for(random_.draw_duration(1ms, max_duration));
}

FaultInjector::Undo FaultInjector::inject_fault(const FaultKind& kind) {
  if (kind.severity == Severity::kExclusive) {
    // Afterward no delayed message or eviction can make a second copy unreachable, so one copy may
    // be rolled back silently without leaving the promises.
    recover_cluster();
    cluster_.wait_for_quiescence();
  }
  spdlog::info("inject {}", kind.name);
  record_probe(kind.name);
  return (this->*kind.inject)();
}

void FaultInjector::end_faults(Timestamp time) {
  std::erase_if(active_faults_, [&](const ActiveFault& fault) {
    if (fault.end_time > time) return false;
    spdlog::info("end of {}", fault.name);
    fault.undo();
    return true;
  });
}

// Faults follow a map change, a rare branch or a burst of requests more often than chance would
// have it, because that is where the protocol is between two states.
void FaultInjector::wait_for_trigger() {
  const Duration timeout = random_.draw_duration(2ms, 3 * kFailureTimeout);
  const uint64_t trigger = random_.draw_below(3);
  workload_.submit_burst();
  if (trigger == 0) {
    const MapVersion version = cluster_.get_map()->version + random_.draw_between(1U, 3U);
    cluster_.run_until([&] { return cluster_.get_map()->version >= version; }, timeout);
  } else if (trigger == 1 && !test_hooks.probe_counts.empty()) {
    const uint64_t& count = random_.draw_element(test_hooks.probe_counts).second;
    cluster_.run_until([&count, initial_count = count] { return count != initial_count; }, timeout);
  } else {
    cluster_.run_for(timeout);
  }
  end_faults(cluster_.get_world().get_time());
  workload_.submit_burst();
  cluster_.run_for(random_.draw_duration(5us, 3ms));
}

void FaultInjector::recover_cluster() {
  end_faults(Timestamp::max());
  set_noise(false);
  network_.heal();
  cluster_.start_all();
  workload_.set_clones_paused(true);  // The lost volumes must not be purged during their recovery.
  cluster_.poll_until("the admin requests complete", [&] {
    return pending_admin_request_count_ == 0 && !workload_.is_replacing_volume();
  });
  cluster_.wait_for_redundancy();
  cluster_.refresh_host_maps();
  restore_lost_volumes();
  workload_.set_clones_paused(false);
}

void FaultInjector::restore_lost_volumes() {
  const std::vector<VolumeId> lost_volumes = summarize_health(*cluster_.get_map()).lost_volumes;
  if (lost_volumes.empty()) return;
  workload_.submit_burst();
  cluster_.run_for(5ms);
  for (const VolumeId id : lost_volumes) {
    const Volume volume = *cluster_.get_map()->find_volume(id);
    cluster_.restore_volume(volume);
  }
}

const FaultInjector::FaultKind& FaultInjector::draw_tolerated_kind() {
  for (;;) {
    const FaultKind& kind = random_.draw_element(get_fault_kinds());
    if (kind.severity == Severity::kTolerated) return kind;
  }
}

SimulatedNode& FaultInjector::draw_node(std::optional<NodeRole> role) {
  SimulatedNode& node = draw_any_node(role);
  faulty_hosts_.insert(node.get_host());
  return node;
}

SimulatedNode& FaultInjector::draw_any_node(std::optional<NodeRole> role) {
  for (;;) {
    SimulatedNode& node = random_.draw_element(cluster_.get_nodes());
    if (!role || node.is_controller() == (role == NodeRole::kController)) return node;
  }
}

std::string FaultInjector::draw_host() {
  return random_.draw_chance(0.2) ? random_.draw_element(cluster_.get_hosts()).get_name()
                                  : draw_node().get_host();
}

Process* FaultInjector::draw_process() {
  SimulatedNode& node = draw_node();
  return node.is_running() ? &node.get_process() : nullptr;
}

}  // namespace symblock::simulation
