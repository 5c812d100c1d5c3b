// The messages and steps of a flush do not grow with the slices, the unmirrored homes, the backlog
// or the other volumes, and a repair does not depend on the number of batches.
#include <gtest/gtest.h>

#include <algorithm>

#include "base/test_hooks.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

constexpr uint32_t kFlushCostControllerCount = 4;

enum class FlushCondition : uint8_t { kBacklog, kUnmirrored, kTakeover };

struct FlushLoad {
  FlushCondition condition{};
  uint32_t slice_count = 16;
  uint32_t volume_count = 16;
  std::string_view disabled_rule;
};

struct FlushCost {
  double message_count = 0;  // Per flush, between nodes, without those that carry its blocks.
  double step_count = 0;     // Per flush.
  // How often each controller has visited each slice, per map version.
  double slice_visit_count = 0;
};

std::vector<Volume> create_marked_volumes(Scenario& scenario, uint32_t volume_count) {
  std::vector<Volume> volumes;
  std::vector<VolumeId> ids;
  for (uint32_t index = 0; index < volume_count; ++index) {
    volumes.push_back(scenario.create_volume(fmt::format("flushed-{}", index), kExtentSize,
                                             WritePolicy::kWriteBack));
    ids.push_back(volumes.back().id);
  }
  SimulatedNode& node = scenario.get_home();
  scenario.wait_until("the node has the volumes",
                      [&] { return node.get_map()->find_volume(ids.back()) != nullptr; });
  node.get_control_port().report_written_volumes(ids);
  scenario.poll_until("the volumes are marked", [&] {
    return std::ranges::none_of(
        ids, [&](VolumeId id) { return needs_mark(*scenario.get_map()->find_volume(id)); });
  });
  scenario.refresh_host_maps();
  for (const Volume& volume : volumes) scenario.open_volume(scenario.get_host(0), volume);
  return volumes;
}

void submit_to_volumes(Scenario& scenario, const std::vector<Volume>& volumes, RequestType type,
                       std::vector<RequestPointer>& requests) {
  for (const Volume& volume : volumes) {
    requests.push_back(make_request(type, volume, 0, type == RequestType::kFlush ? 0 : kBlockSize));
    scenario.get_host(0).submit(requests.back());
  }
}

// Leaves the slices of one controller without a mirror.
void start_stalled_repair(Scenario& scenario) {
  SimulatedNode& victim = scenario.get_home();
  for (uint32_t index = 0; index < kFlushCostControllerCount; ++index) {
    scenario.get_nodes()[index].set_proposals_held(true);
  }
  scenario.destroy_node(victim);
  scenario.wait_for_eviction(victim);
  scenario.run_for(kFailureTimeout);
  scenario.refresh_host_maps();
  const MapPointer map = scenario.get_map();
  size_t unmirrored_count = 0;
  for (const Slice& slice : map->get_slices()) unmirrored_count += slice.mirror ? 0 : 1;
  Scenario::require(unmirrored_count >= map->base_slices.size() / 4, "many unmirrored slices");
}

void run_flushes(Scenario& scenario, const FlushLoad& load, const std::vector<Volume>& volumes,
                 std::vector<RequestPointer>& flushes) {
  if (load.condition == FlushCondition::kBacklog) {
    // The replies to the volumes' batches arrive one by one, while the other flushes wait.
    for (SimulatedNode& node : scenario.get_nodes()) {
      scenario.get_network().set_link_speed(node.get_host(), {}, 20'000'000);
    }
  }
  const bool is_takeover = load.condition == FlushCondition::kTakeover;
  if (is_takeover) scenario.destroy_node(scenario.get_home());
  // In a takeover, the first flushes cross the eviction, and the later ones meet the repair.
  for (int count = 0; count < (is_takeover ? 4 : 1); ++count) {
    submit_to_volumes(scenario, volumes, RequestType::kFlush, flushes);
    scenario.wait_for_requests();
  }
}

FlushCost measure_flush_cost(const FlushLoad& load) {
  FlushCost cost;
  const auto script = [&](Scenario& scenario) {
    const std::vector<Volume> volumes = create_marked_volumes(scenario, load.volume_count);
    std::vector<RequestPointer> writes;
    submit_to_volumes(scenario, volumes, RequestType::kWrite, writes);
    scenario.wait_for_requests();
    if (load.condition == FlushCondition::kUnmirrored) start_stalled_repair(scenario);

    const auto message_count = std::make_shared<size_t>();
    scenario.add_trap([message_count, load](const Frame& frame) {
      const MessageType type = frame.header.type;
      // Copies and activations send barriers too.
      if (type == MessageType::kShardFlush || type == MessageType::kShardFlushReply ||
          type == MessageType::kPoolPing ||
          (type == MessageType::kMirrorBarrier && load.condition != FlushCondition::kTakeover)) {
        ++*message_count;
      }
      return false;
    });
    test_hooks.probe_counts.clear();
    const MapVersion first_version = scenario.get_map()->version;
    std::vector<RequestPointer> flushes;
    run_flushes(scenario, load, volumes, flushes);
    for (const RequestPointer& flush : flushes) scenario.wait_for(flush);

    const auto divide = [](uint64_t count, uint64_t divisor) {
      return static_cast<double>(count) / static_cast<double>(divisor);
    };
    const uint64_t version_count = scenario.get_map()->version - first_version + 1;
    cost = {divide(*message_count, flushes.size()),
            divide(test_hooks.probe_counts["controller.flush_step"], flushes.size()),
            divide(test_hooks.probe_counts["controller.flush_slice_planned"],
                   version_count * load.slice_count * kFlushCostControllerCount)};
    scenario.lose_all_caches();
  };
  ClusterOptions options = make_scenario_options();
  options.controller_count = kFlushCostControllerCount;
  options.control.base_slice_count = load.slice_count;
  options.shard_cache_size = size_t{8} << 20;
  EXPECT_EQ(run_script(script, options, 1, load.disabled_rule), "");
  fmt::print("{} slices, {} volumes: {:.2f} messages, {:.1f} steps, {:.2f} visits per slice\n",
             load.slice_count, load.volume_count, cost.message_count, cost.step_count,
             cost.slice_visit_count);
  return cost;
}

class FlushCostTest : public testing::TestWithParam<FlushCondition> {};

TEST_P(FlushCostTest, DoesNotGrowWithSlicesOrVolumes) {
  // A request, a step at the receiver and a reply for each controller, and a request for each of 3
  // pool nodes. The rest is for the volume's one dirty block, and for slices that change meanwhile.
  constexpr double kMaxStepCount = 2 * (3 * kFlushCostControllerCount + 3);
  // In a takeover, chance decides whether a flush crosses another map version, and is repeated.
  const double tolerance = GetParam() == FlushCondition::kTakeover ? 2 : 1.25;
  const FlushCost base = measure_flush_cost({GetParam()});
  const FlushCost with_slices = measure_flush_cost({GetParam(), 512});
  const FlushCost with_volumes = measure_flush_cost({GetParam(), 16, 256});
  for (const FlushCost& cost : {base, with_slices, with_volumes}) {
    EXPECT_GT(cost.step_count, kFlushCostControllerCount);
    EXPECT_LE(cost.step_count, std::min(kMaxStepCount, tolerance * base.step_count));
    EXPECT_LE(cost.message_count, (tolerance + 0.25) * base.message_count);
    EXPECT_LE(cost.slice_visit_count, 2);
  }
  EXPECT_LE(with_volumes.message_count, base.message_count);
}

INSTANTIATE_TEST_SUITE_P(
    Flush, FlushCostTest,
    testing::Values(FlushCondition::kBacklog, FlushCondition::kUnmirrored,
                    FlushCondition::kTakeover),
    [](const testing::TestParamInfo<FlushCondition>& parameter) {
      return (std::array{"Backlog", "Unmirrored", "Takeover"}).at(parameter.index);
    });

TEST(FlushCost, FlushesShareMessagesAndPlans) {
  const FlushLoad load{FlushCondition::kUnmirrored, 64, 256};
  const auto measure_without = [&](std::string_view rule) {
    return measure_flush_cost({load.condition, load.slice_count, load.volume_count, rule});
  };
  EXPECT_LT(measure_flush_cost(load).message_count, 2);
  EXPECT_GE(measure_without("share_flush_messages").message_count,
            2 * (kFlushCostControllerCount - 2));  // Without the coordinator and the victim.
  EXPECT_GE(measure_without("share_flush_plans").slice_visit_count,
            load.volume_count / kFlushCostControllerCount);
}

// Returns the copies that have started in a repair, over the batches that have started any.
double measure_copies_per_batch(std::string_view disabled_rule) {
  double copy_count = 0;
  const auto script = [&](Scenario& scenario) {
    test_hooks.probe_counts.clear();
    start_stalled_repair(scenario);
    scenario.end_faults();
    copy_count = static_cast<double>(test_hooks.probe_counts["controller.copy_completed"]) /
                 static_cast<double>(test_hooks.probe_counts["controller.copies_started"]);
  };
  ClusterOptions options = make_scenario_options();
  options.controller_count = kFlushCostControllerCount;
  options.control.base_slice_count = 512;
  options.shard_cache_size = size_t{8} << 20;
  EXPECT_EQ(run_script(script, options, 1, disabled_rule), "");
  return copy_count;
}

// Returns how often ticks and map versions visit a home, per slice, while 1 s passes in which the
// copies of a repair wait for their map version.
double measure_polls_of_waiting_homes(std::string_view disabled_rule) {
  constexpr uint32_t kSliceCount = 512;
  double poll_count = 0;
  const auto script = [&](Scenario& scenario) {
    start_stalled_repair(scenario);
    test_hooks.probe_counts.clear();
    scenario.run_for(std::chrono::seconds(1));
    poll_count =
        static_cast<double>(test_hooks.probe_counts["controller.home_polled"]) / kSliceCount;
    scenario.end_faults();
  };
  ClusterOptions options = make_scenario_options();
  options.controller_count = kFlushCostControllerCount;
  options.control.base_slice_count = kSliceCount;
  options.shard_cache_size = size_t{8} << 20;
  EXPECT_EQ(run_script(script, options, 1, disabled_rule), "");
  return poll_count;
}

TEST(RepairCost, TicksDoNotVisitHomesThatWaitForTheirMirrors) {
  EXPECT_LE(measure_polls_of_waiting_homes({}), 1);
  EXPECT_GE(measure_polls_of_waiting_homes("skip_homes_awaiting_copy"), 20);
}

TEST(RepairCost, BatchStartsTheCopiesOfManySmallSlices) {
  EXPECT_GE(measure_copies_per_batch({}), 8);
  EXPECT_LE(measure_copies_per_batch("start_several_copies"), 1);
}

}  // namespace
}  // namespace symblock::simulation
