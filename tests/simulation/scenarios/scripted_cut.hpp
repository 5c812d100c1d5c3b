// Takes one snapshot of a scenario's volume step by step, and keeps chosen nodes behind in the map.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "map/cut_transitions.hpp"
#include "map/snapshot_transitions.hpp"
#include "simulation/scenarios/delayed_write.hpp"

namespace symblock::simulation {

// No held stream evicts a node, aborts a cut or makes a host repeat a request.
inline ClusterOptions make_cut_options() {
  ClusterOptions options = make_slow_write_options();
  options.controller_count = 5;
  options.control.base_slice_count = 16;
  options.control.is_timeout_adaptive = false;
  options.control.failure_timeout = options.controller.failure_timeout = 4s;
  options.pool.failure_timeout = 4s;
  return options;
}

class ScriptedCut {
 public:
  explicit ScriptedCut(Scenario& scenario) : scenario_(scenario) {}

  // Uses new volumes until the slices of kBlock and kNextBlock have four different controllers, and
  // the planner is at most the mirror of kNextBlock.
  void separate_slices() {
    const auto is_separate = [this] {
      const Slice first = scenario_.get_slice();
      const Slice second = scenario_.get_slice(kNextBlock);
      const NodeId planner = scenario_.get_map()->list_up_nodes(NodeRole::kController).front()->id;
      return !has_copy_on_node(first, planner) && second.home->shard.node != planner &&
             !has_copy_on_node(first, second.home->shard.node) &&
             !has_copy_on_node(first, second.mirror->shard.node);
    };
    while (!is_separate()) scenario_.use_new_volume(WritePolicy::kWriteBack);
    for (size_t host_index = 0; host_index < 2; ++host_index) {
      scenario_.write(host_index);
      scenario_.write(host_index, kNextBlock);
    }
  }

  // Commits empty map versions until the next one would choose such an arbiter.
  void choose_arbiter(const std::function<bool(const SimulatedNode&)>& is_suitable) {
    while (true) {
      MapEditor editor(scenario_.get_map());
      SYMBLOCK_CHECK(create_snapshots(editor, "", {{scenario_.volume.name + "@probe"}}, 0));
      begin_cut(editor);
      arbiter_ = &scenario_.get_node(list_cut_snapshots(editor.get_map()).front()->arbiter);
      if (is_suitable(*arbiter_)) return;
      scenario_.run_admin_request({.operation = AdminOperation::kResumeBalancer});
      scenario_.run_for(kShortDelay);
    }
  }
  void choose_arbiter(const SimulatedNode& arbiter) {
    choose_arbiter([&](const SimulatedNode& node) { return &node == &arbiter; });
  }
  // Requires choose_arbiter.
  SimulatedNode& get_arbiter() { return *arbiter_; }

  // Returns at the commit of the prepare_version, which no node knows yet.
  void submit() {
    scenario_.submit_snapshot_creation(
        {scenario_.volume}, fmt::format("at-{}", scenario_.get_map()->version),
        [snapshots = snapshots_](const auto& result) { *snapshots = result; });
    id_ = scenario_.get_map()->settings.next_snapshot_id;
    wait_for_state(SnapshotState::kPreparing);
    Scenario::require(
        arbiter_ == nullptr || &scenario_.get_node(get_snapshot().arbiter) == arbiter_,
        "the chosen arbiter");
  }
  [[nodiscard]] Snapshot get_snapshot() const { return *scenario_.get_map()->find_snapshot(id_); }
  [[nodiscard]] bool has_reached(SnapshotState state) const {
    const Snapshot* snapshot = scenario_.get_map()->find_snapshot(id_);
    return snapshot != nullptr && snapshot->state >= state;
  }
  void wait_for_state(SnapshotState state) {
    scenario_.wait_until("the snapshot has its next state", [&] { return has_reached(state); });
  }
  // Gives a cut that does not wait for the script the time to reach `state`.
  bool try_to_reach(SnapshotState state) {
    return scenario_.run_until([&] { return has_reached(state); }, 2500ms);
  }

  // The planner gets no report until `resume`. Returns once every controller has the newest map.
  void suspend() {
    report_trap_ = &scenario_.add_trap(match_frames(MessageType::kMetricsReply));
    const MapVersion version = scenario_.get_map()->version;
    scenario_.poll_until("every controller has the step", [&] {
      return std::ranges::all_of(scenario_.get_nodes(), [&](const SimulatedNode& node) {
        return !node.is_controller() || node.get_map()->version >= version;
      });
    });
    scenario_.run_for(kShortDelay);
  }
  void resume() { scenario_.release_trap(*report_trap_); }

  // The node adopts no further map version until the faults end.
  void freeze_map(const SimulatedNode& node) {
    scenario_.add_trap(match_frames(MessageType::kMapUpdate, {}, node.get_host()));
    scenario_.get_network().block(MemoryDatabase::kHost, node.get_host());
    scenario_.get_network().block(node.get_host(), MemoryDatabase::kHost);
  }

  [[nodiscard]] bool is_answered() const { return snapshots_->has_value(); }
  SnapshotHandle wait_for_answer() {
    scenario_.wait_until("the snapshot is created", [this] { return is_answered(); });
    if ((*snapshots_)->empty()) throw SimulationFailure("the creation of a snapshot failed");
    return (*snapshots_)->front();
  }
  // Ends all faults, and checks the snapshot and the volume.
  void finish() {
    scenario_.end_faults();
    scenario_.wait_for_requests();
    scenario_.read_back(wait_for_answer());
    scenario_.finish_scenario();
  }

 private:
  using Answer = std::optional<std::vector<SnapshotHandle>>;

  Scenario& scenario_;
  SnapshotId id_ = 0;
  SimulatedNode* arbiter_ = nullptr;
  FrameTrap* report_trap_ = nullptr;
  std::shared_ptr<Answer> snapshots_ = std::make_shared<Answer>();
};

}  // namespace symblock::simulation
