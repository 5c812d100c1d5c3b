// Random faults and operator actions. Each seed enables a subset of the kinds, with its own
// weights.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "simulation/cluster/random_workload.hpp"

namespace symblock::simulation {

class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, RandomWorkload& workload);

  // Injects one fault at a time, and requires that I/O completes while it lasts.
  void run_single_faults(int fault_count);
  // Injects faults that overlap each other and the recovery from them.
  void run_overlapping_faults(int fault_count);
  // Injects one tolerated fault at a time. I/O must complete while it lasts, and no node of another
  // machine may be evicted or drained.
  void run_isolated_faults(int fault_count);
  // Combines each shutdown and power-off of all nodes with one fault. No data may be lost.
  void run_shutdowns(int shutdown_count);
  // Writes a volume of `utilization` times the pool's capacity, which stays until the end.
  void prefill_pool(double utilization);
  // Ends every fault, waits for full redundancy, and restores the volumes that lost data.
  void recover_cluster();
  // After a planned stop, cutting the power of every machine loses nothing.
  void stop_and_power_cycle();

 private:
  static constexpr Duration kMaxRestartDelay = 6 * kFailureTimeout;

  using Undo = std::function<void()>;

  enum class Severity : uint8_t {
    kTolerated,  // I/O completes while it lasts.
    kStalling,   // One fault, which may stall I/O while it lasts.
    kMultiple,   // Several nodes fail at once.
    kExclusive,  // Starts and ends with a healthy cluster, and waits in between.
  };
  struct FaultKind {
    std::string_view name;
    Severity severity;
    int weight;
    Undo (FaultInjector::*inject)();
  };
  struct ActiveFault {
    Timestamp end_time;
    std::string_view name;
    Undo undo;
  };
  static const std::vector<FaultKind>& get_common_kinds();
  [[nodiscard]] const std::vector<FaultKind>& get_fault_kinds() const;

  // fault_injector.cpp
  Undo inject_fault(const FaultKind& kind);
  void end_faults(Timestamp time);
  void wait_for_trigger();
  void set_noise(bool is_enabled);
  void restore_lost_volumes();
  const FaultKind& draw_tolerated_kind();
  // Draws a fault's victim, and adds its machine to faulty_hosts_.
  SimulatedNode& draw_node(std::optional<NodeRole> role = {});
  SimulatedNode& draw_any_node(std::optional<NodeRole> role);
  std::string draw_host();
  Process* draw_process();

  // single_faults.cpp
  void check_healthy_nodes(const ClusterMap& previous, const ClusterMap& map);
  [[nodiscard]] bool has_two_healthy_pool_domains() const;
  void require_progress();

  // shutdown_faults.cpp
  void shut_down_all_nodes(double signal_probability);
  // For shutdowns that must destage.
  void cut_power_without_images();
  void shut_down_without_pool();
  void shut_down_degraded_cluster();
  void restart_without_one_machine();

  // process_faults.cpp
  Undo crash_controller();
  Undo crash_pool_node();
  Undo erase_cache();
  Undo erase_disk();
  Undo cut_machine_power();
  Undo crash_all_controllers();
  Undo crash_slice_holders();
  Undo crash_pool_replicas();
  Undo cut_site_power();
  Undo pause_process();
  Undo pause_reactor();
  Undo slow_down_process();
  Undo fail_disk_operations();
  Undo slow_down_disk();
  Undo crash_host();
  Undo pause_host();
  Undo crash_node(SimulatedNode& node, bool erases_storage);
  static Undo pause_reactors(const std::vector<std::shared_ptr<SimulatedReactor>>& reactors);
  Undo change_disk_options(const DiskOptions& options);
  void restart_nodes_gradually(std::string_view absent_host = {});

  // three_replica_faults.cpp
  static const std::vector<FaultKind>& get_three_replica_kinds();
  Undo crash_two_replicas();
  Undo change_replica_count();
  Undo destroy_two_disks();
  Undo cut_power_and_lose_machine();
  void require_progress_of_clear_volumes();
  void require_no_pool_loss(MapVersion loss_version, std::string_view fault_name);

  // cache_losses.cpp
  Undo lose_slice_caches();
  Undo lose_all_caches();
  Undo accept_losses();
  void wait_for_durable_response();
  void restart_and_accept_losses();

  // rollback_faults.cpp
  Undo roll_back_slice_holders();
  Undo roll_back_pool_replicas();
  Undo roll_back_or_erase_holders(const std::vector<ShardId>& holders);
  void roll_back_with_evidence(SimulatedNode& node, const SimulatedNode::StorageSnapshot& snapshot);
  std::vector<SequenceNumber> list_recorded_sequence_numbers(const SimulatedNode& node);

  // disk_faults.cpp
  Undo stall_disk();
  Undo stall_all_disks();
  Undo fill_pool();
  Undo fill_file_system();
  Undo stall_disks(const std::vector<SimulatedNode*>& nodes);
  Volume write_filler_volume(uint64_t size);
  void run_with_full_pool(const Undo& free_space);

  // network_faults.cpp
  Undo flip_link_bits();
  Undo isolate_machine();
  Undo block_link();
  Undo split_network();
  Undo reset_connections();
  Undo hold_stream();
  Undo slow_down_link();
  Undo limit_datagram_size();
  Undo stop_database();
  Undo reset_host_connections(const std::string& host);
  Undo block_links(const std::vector<std::string>& sources,
                   const std::vector<std::string>& destinations);

  // slice_changes.cpp
  Undo move_slices();
  Undo interrupt_slice_change();
  void change_slice(const std::set<RoutingKey>& keys);
  void schedule_constant_changes(Duration max_interval);

  // cache_damage.cpp
  Undo corrupt_cache();

  // operator_actions.cpp
  Undo drain_node();
  Undo remove_node();
  Undo stop_cluster();
  Undo limit_volume();
  Undo shut_down_node();
  Undo shut_down_several_nodes();
  Undo shut_down_site();
  Undo interrupt_shutdown_destage();
  Undo replace_volume();
  Undo fence_host();
  Undo run_planned_stop();
  Undo roll_back_node();
  Undo roll_back_one_of_all_nodes();
  Undo roll_back_database();
  Undo corrupt_disk();
  Undo take_snapshots();
  SimulatedNode::StorageSnapshot obtain_old_snapshot(const SimulatedNode& node);
  Undo submit_with_inverse(AdminRequest request, AdminRequest inverse);
  void submit_in_background(AdminRequest request, std::function<void(bool)> callback = {});

  SimulatedCluster& cluster_;
  RandomWorkload& workload_;
  Network& network_;
  Random& random_;
  std::vector<const FaultKind*> weighted_kinds_;
  std::vector<ActiveFault> active_faults_;
  std::set<std::string> faulty_hosts_;
  std::string isolated_host_;  // The faulty machine, if all its links are or were broken.
  NetworkOptions noisy_network_;
  DatabaseOptions noisy_database_;
  const double resize_probability_ = random_.draw_value({0.0, 0.5, 0.5, 0.9});
  bool are_slices_changing_ = false;
  bool has_unrecorded_rollback_ = false;  // Of a cache. Two such caches could agree.
  size_t pending_admin_request_count_ = 0;
  std::map<std::string, SimulatedNode::StorageSnapshot> storage_snapshots_;  // By node name.
  MemoryDatabase::Contents database_snapshot_;
};

}  // namespace symblock::simulation
