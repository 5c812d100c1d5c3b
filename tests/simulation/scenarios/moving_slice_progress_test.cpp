// Slow requests complete while their slices keep moving, and the moves complete beside any writes.
#include <gtest/gtest.h>

#include "base/test_hooks.hpp"
#include "map/move_transitions.hpp"
#include "simulation/scenarios/scripted_writer.hpp"

namespace symblock::simulation {
namespace {

constexpr std::string_view kMoveWaitRule = "move_awaits_oldest_requests";
constexpr uint64_t kLargeBlockCount = uint64_t{4} * kBlocksPerExtent;

// A swap, a new mirror, and a new mirror that then becomes the home.
enum class MoveKind : uint8_t { kSwap, kCopy, kCopyAndSwap };

ClusterOptions make_moving_slice_options() {
  ClusterOptions options = make_scenario_options();
  options.shard_cache_size = size_t{64} << 20;
  return options;
}

// Proposes the transition of `slice move`, and returns its target.
Placement request_move(Scenario& scenario, MoveKind kind, uint64_t block = kBlock) {
  const Slice slice = scenario.get_slice(block);
  Placement target{slice.mirror->shard, slice.home->shard};
  // Repeated moves visit all controllers.
  auto nodes = scenario.get_map()->list_up_nodes(NodeRole::kController);
  std::ranges::rotate(nodes, std::ranges::find(nodes, slice.home->shard.node, &Node::id));
  for (const Node* node : nodes) {
    if (kind == MoveKind::kSwap || has_copy_on_node(slice, node->id)) continue;
    target.home = {node->id, 0};
  }
  if (kind == MoveKind::kCopy) std::swap(target.home, target.mirror);
  SimulatedNode& proposer = scenario.get_home(block);
  scenario.wait_until("the proposer has the newest map",
                      [&] { return proposer.get_map()->version == scenario.get_map()->version; });
  proposer.get_control_port().propose(
      [=](MapEditor& editor) { return start_move(editor, slice.first_key, target); });
  return target;
}

// Returns the move's duration.
Duration run_move(Scenario& scenario, MoveKind kind, uint64_t block = kBlock) {
  const Timestamp start_time = scenario.get_world().get_time();
  const Placement target = request_move(scenario, kind, block);
  scenario.wait_until("the slice has moved",
                      [&] { return get_placement(scenario.get_slice(block)) == target; });
  return scenario.get_world().get_time() - start_time;
}

void move_until_complete(Scenario& scenario, const RequestPointer& request, MoveKind kind,
                         uint64_t block = kBlock) {
  for (int count = 0; count < 40 && !request->is_complete; ++count) run_move(scenario, kind, block);
  if (!request->is_complete)
    throw SimulationFailure("timeout: the request is pending after 40 moves");
  scenario.finish_scenario();
}

void set_disk_latency(Scenario& scenario, Duration latency) {
  for (SimulatedNode& node : scenario.get_nodes()) {
    if (!node.is_controller()) node.get_disks().front().get_options() = {latency, latency};
  }
}

void run_moving_slice(std::string_view rule, const std::function<void(Scenario&)>& script,
                      Duration move_interval = ControllerOptions().min_move_interval) {
  ClusterOptions options = make_moving_slice_options();
  options.controller.min_move_interval = move_interval;
  EXPECT_EQ(run_script(script, options, 1), "");
  // A growing interval would let the request complete without `rule`.
  missing_rule = "double_move_interval";
  run_scenario(rule, script, options, RuleKind::kLiveness);
  missing_rule = {};
}

// The tests of kMoveWaitRule use it, so that their writes take several intervals.
constexpr Duration kShortMoveInterval = 40ms;

// Each home must load the snapshot's block from the pool, which takes several intervals.
void run_slow_read(std::string_view rule, bool reads_clone) {
  ClusterOptions options = make_moving_slice_options();
  options.controller.min_move_interval = kShortMoveInterval;
  const auto script = [&](Scenario& scenario) {
    scenario.write(0);
    const SnapshotHandle snapshot = scenario.create_snapshot(scenario.volume);
    scenario.write(0);
    Volume clone = scenario.create_clone(snapshot);
    const auto shares_slice = [&] {
      return scenario.get_map()->get_slice(get_routing_key(clone.id, kBlock)).first_key ==
             scenario.get_slice().first_key;
    };
    while (shares_slice()) clone = scenario.create_clone(snapshot);
    scenario.refresh_host_maps();
    set_disk_latency(scenario, 8 * kShortMoveInterval);
    run_move(scenario, MoveKind::kCopyAndSwap);
    const RequestPointer read =
        reads_clone ? make_request(RequestType::kRead, clone, kBlock * kBlockSize, kBlockSize)
                    : snapshot.make_request(RequestType::kRead, kBlock * kBlockSize, kBlockSize);
    scenario.get_hosts().front().submit(read);
    move_until_complete(scenario, read, MoveKind::kSwap);
  };
  run_scenario(rule, script, options, RuleKind::kLiveness);
}

TEST(RequestedSwap, LetsASlowReadComplete) { run_slow_read("count_read_restarts", false); }

TEST(RequestedSwap, LetsAClonesSlowReadOfItsParentComplete) {
  run_slow_read("count_inherited_restarts", true);
}

TEST(RequestedSwap, LetsASpanningWriteComplete) {
  run_moving_slice("map.home_reports_swap", [](Scenario& scenario) {
    set_disk_latency(scenario, 20ms);
    move_until_complete(scenario, scenario.submit_fua_write(0, kBlock, kLargeBlockCount),
                        MoveKind::kSwap);
  });
}

TEST(RequestedSwap, LetsAWriteCompleteWhoseConfirmationTakes7Seconds) {
  const auto script = [](bool is_slice_moving, Scenario& scenario) {
    ScriptedWriter writer(scenario, 0);
    writer.answer_probes([] { return 7s; });
    const RequestPointer write = writer.submit_write();
    const Timestamp deadline = scenario.get_world().get_time() + 120s;
    while (!write->is_complete && scenario.get_world().get_time() < deadline) {
      if (is_slice_moving) run_move(scenario, MoveKind::kSwap);
      scenario.run_for(100ms);
    }
    Scenario::require(write->is_complete, "the write within 120 s");
  };
  ClusterOptions options = make_moving_slice_options();
  options.controller.min_move_interval = ControllerOptions().min_move_interval;
  EXPECT_EQ(run_script(std::bind_front(script, false), options, 1), "");
  run_scenario({}, std::bind_front(script, true), options);
  // A growing interval also suffices for this write.
  missing_rule = "double_move_interval";
  EXPECT_EQ(run_script(std::bind_front(script, true), options, 1), "");
  EXPECT_EQ(run_script(std::bind_front(script, true), options, 1, "double_move_wait"),
            "script: expected the write within 120 s");
  missing_rule = {};
}

TEST(RequestedSwap, LetsAFlushCompleteThatTakes7Seconds) {
  run_moving_slice("double_move_wait", [](Scenario& scenario) {
    scenario.write(0);
    set_disk_latency(scenario, 7s);
    move_until_complete(scenario, scenario.submit_flush(0), MoveKind::kSwap);
  });
}

// The round trip is four times the interval, so the write reaches only shards that the slice has
// left.
TEST(MoveInterval, GrowsUntilADistantHostsWriteCompletes) {
  uint64_t block_count = 1;
  const auto script = [&](Scenario& scenario) {
    scenario.write(0);
    scenario.get_network().set_link_speed(scenario.get_host(0).get_name(), 200ms, 0);
    const RequestPointer write = scenario.submit(0, RequestType::kWrite, kBlock, block_count);
    const Timestamp deadline = scenario.get_world().get_time() + 30s;
    Placement target;
    const auto has_moved = [&] { return get_placement(scenario.get_slice()) == target; };
    while (!write->is_complete && scenario.get_world().get_time() < deadline) {
      target = request_move(scenario, MoveKind::kCopyAndSwap);
      scenario.wait_until("the move or the write ends",
                          [&] { return has_moved() || write->is_complete; });
    }
    Scenario::require(write->is_complete, "the write within 30 s");
    scenario.run_for(200ms);
    Scenario::require(has_moved(), "the move within 200 ms after the write");
    scenario.finish_scenario();
  };
  ClusterOptions options = make_moving_slice_options();
  options.controller_count = 6;
  options.controller.min_move_interval = 100ms;
  options.client = {};
  run_scenario({}, script, options);
  for (const std::string_view rule : {"double_move_interval", "forward_restart_count"}) {
    EXPECT_EQ(run_script(script, options, 1, rule), "script: expected the write within 30 s")
        << rule;
  }
  block_count = kLargeBlockCount;
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_EQ(run_script(script, options, 1, "clear_restart_count"),
            "script: expected the move within 200 ms after the write");
}

class MovingSlice : public testing::TestWithParam<MoveKind> {};

TEST_P(MovingSlice, SlowSpanningWriteCompletes) {
  for (const uint64_t moved_block : {kBlock, kNextBlock}) {
    const auto script = [&](Scenario& scenario) {
      set_disk_latency(scenario, 100ms);
      move_until_complete(scenario, scenario.submit_fua_write(0, kBlock, kLargeBlockCount),
                          GetParam(), moved_block);
    };
    run_moving_slice(kMoveWaitRule, script, kShortMoveInterval);
  }
}

TEST_P(MovingSlice, HeldWriteOfASlowWriterCompletes) {
  const auto script = [](Scenario& scenario) {
    ScriptedWriter writer(scenario, 0);
    writer.answer_probes([] { return 200ms; });
    move_until_complete(scenario, writer.submit_write(), GetParam());
  };
  run_moving_slice(kMoveWaitRule, script, kShortMoveInterval);
}

// A new copy refuses the writes that were sent with an earlier map.
TEST_P(MovingSlice, WriteOfADistantHostCompletes) {
  run_moving_slice(
      GetParam() == MoveKind::kSwap ? "" : "delay_repeated_move", [](Scenario& scenario) {
        scenario.write(0);
        scenario.get_network().set_link_speed(scenario.get_host(0).get_name(), 100ms, 0);
        run_move(scenario, GetParam());
        move_until_complete(scenario, scenario.submit(0, RequestType::kWrite), GetParam());
      });
}

TEST_P(MovingSlice, SlowFlushCompletes) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    set_disk_latency(scenario, 100ms);
    run_move(scenario, GetParam());
    move_until_complete(scenario, scenario.submit_flush(0), GetParam());
  };
  run_moving_slice(kMoveWaitRule, script, kShortMoveInterval);
}

TEST_P(MovingSlice, MovesBesideAStreamOfSpanningWrites) {
  run_moving_slice(
      {},
      [](Scenario& scenario) {
        std::vector<RequestPointer> writes(16);
        const auto is_writing = std::make_shared<bool>(true);
        std::function<void()> submit_writes = [&] {
          for (size_t index = 0; index < writes.size(); ++index) {
            if (writes[index] && !writes[index]->is_complete) continue;
            writes[index] = scenario.submit(index % 2, RequestType::kWrite, kBlock - index % 4, 8);
          }
          scenario.get_world().schedule(200us, [&, is_writing] {
            if (*is_writing) submit_writes();
          });
        };
        submit_writes();
        for (int count = 0; count < 6; ++count) run_move(scenario, GetParam());
        *is_writing = false;
        Scenario::require(test_hooks.probe_counts["controller.move_wait_timed_out"] == 0,
                          "no move that waits until its timeout");
        scenario.finish_scenario();
      },
      kShortMoveInterval);
}

// The write waits for as long as only one pool node is up.
RequestPointer start_stuck_write(Scenario& scenario) {
  for (SimulatedNode* node : {&scenario.get_replica(0), &scenario.get_replica(1)}) {
    node->cut_power();
    scenario.wait_for_eviction(*node);
    scenario.run_for(1s);
  }
  RequestPointer write = scenario.submit_fua_write(0, kBlock, 2);
  scenario.run_for(kShortDelay);
  return write;
}

TEST_P(MovingSlice, MovesBesideAStuckWrite) {
  run_moving_slice("limit_move_wait", [](Scenario& scenario) {
    const RequestPointer write = start_stuck_write(scenario);
    for (int count = 0; count < 2; ++count) {
      Scenario::require(run_move(scenario, GetParam()) < 6500ms, "a move within 6.5 s");
    }
    Scenario::require(!write->is_complete, "a write that is still pending");
    scenario.finish_scenario();
  });
}

TEST(RequestedSwap, DelaysNoTakeover) {
  run_moving_slice({}, [](Scenario& scenario) {
    run_move(scenario, MoveKind::kSwap);
    start_stuck_write(scenario);
    request_move(scenario, MoveKind::kSwap);
    scenario.wait_until("the swap is requested",
                        [&] { return is_swap_requested(scenario.get_slice()); });
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& mirror = scenario.get_mirror();
    home.cut_power();
    scenario.wait_for_eviction(home);
    Scenario::require(&scenario.get_home() == &mirror, "a takeover with the eviction");
    scenario.finish_scenario();
  });
}

TEST(RequestedSwap, DelaysNoDrain) {
  ClusterOptions options = make_moving_slice_options();
  options.control.planner = ClusterOptions().control.planner;
  const auto script = [](Scenario& scenario) {
    scenario.run_admin_request({.operation = AdminOperation::kPauseBalancer});
    scenario.wait_for_quiescence();
    run_move(scenario, MoveKind::kSwap);
    start_stuck_write(scenario);
    request_move(scenario, MoveKind::kSwap);
    scenario.wait_until("the swap is requested",
                        [&] { return is_swap_requested(scenario.get_slice()); });
    const Node node = *scenario.get_map()->find_node(scenario.get_home().get_name());
    scenario.run_admin_request({.operation = AdminOperation::kDrainNode, .name = node.name});
    scenario.wait_until("the slice has left the node",
                        [&] { return !has_copy_on_node(scenario.get_slice(), node.id); });
    Scenario::require(test_hooks.probe_counts["controller.move_wait_timed_out"] == 0,
                      "no move that waits until its timeout");
    scenario.finish_scenario();
  };
  run_scenario({}, script, options);
}

INSTANTIATE_TEST_SUITE_P(Moves, MovingSlice,
                         testing::Values(MoveKind::kSwap, MoveKind::kCopy, MoveKind::kCopyAndSwap));

}  // namespace
}  // namespace symblock::simulation
