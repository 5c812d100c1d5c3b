// Long trims and allocation queries, which skip the extents that hold no data.
#include <gtest/gtest.h>

#include <cerrno>

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

constexpr uint64_t kLongBlockCount = kMaxRequestSize / kBlockSize + kBlocksPerExtent;

ClusterOptions make_listing_options() {
  ClusterOptions options = make_scenario_options();
  options.client.min_listed_length = 1;
  return options;
}

uint64_t count_host_operations(Scenario& scenario) {
  uint64_t count = 0;
  for (SimulatedNode& node : scenario.get_nodes()) {
    if (node.is_controller()) count += node.get_metrics().front().host_operation_count;
  }
  return count;
}

TEST(ExtentListing, LongTrimSendsOneRequestPerExtentWithData) {
  run_on_both_transports({}, [](Scenario& scenario) {
    scenario.write(0);
    scenario.flush(0);
    scenario.write(0, 7 * kBlocksPerExtent);
    const uint64_t previous_count = count_host_operations(scenario);
    scenario.wait_for(scenario.submit(1, kTrim, 0, kLongBlockCount));
    Scenario::require(count_host_operations(scenario) == previous_count + 2, "2 trims");
    scenario.finish_scenario();
  });
}

TEST(ExtentListing, MessagesPerTrimDoNotGrowWithTheBacklog) {
  const auto count_messages_per_trim = [](size_t volume_count) {
    const auto message_count = std::make_shared<size_t>();
    const auto script = [&](Scenario& scenario) {
      std::vector<Volume> volumes;
      volumes.reserve(volume_count);
      for (size_t index = 0; index < volume_count; ++index) {
        volumes.push_back(scenario.create_volume(fmt::format("trimmed-{}", index),
                                                 kLongBlockCount * kBlockSize,
                                                 WritePolicy::kWriteBack));
      }
      scenario.refresh_host_maps();
      for (const Volume& volume : volumes) scenario.open_volume(scenario.get_host(0), volume);
      scenario.write(0);
      const uint64_t previous_count = count_host_operations(scenario);
      FrameTrap& trap = scenario.add_trap([message_count](const Frame& frame) {
        const MessageType type = frame.header.type;
        if (type == MessageType::kShardListExtents || type == MessageType::kPoolListExtents) {
          ++*message_count;
        }
        return false;
      });
      for (const Volume& volume : volumes) {
        scenario.get_host(0).submit(make_request(kTrim, volume, 0, volume.size));
      }
      scenario.wait_for_requests();
      scenario.release_trap(trap);
      Scenario::require(count_host_operations(scenario) == previous_count, "no trim of an extent");
    };
    EXPECT_EQ(run_script(script, make_scenario_options(), 1), "");
    return *message_count / volume_count;
  };
  const size_t message_count = count_messages_per_trim(8);
  EXPECT_GT(message_count, 0);
  EXPECT_EQ(count_messages_per_trim(256), message_count);
}

TEST(ExtentListing, ListsABlockThatIsDestagedAfterThePoolHasAnswered) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    FrameTrap& trap = scenario.add_trap(
        match_frames(MessageType::kPoolListExtents, scenario.get_home().get_host(),
                     scenario.get_spare_node(NodeRole::kPool).get_host()));
    const RequestPointer query = scenario.submit(1, kQueryAllocation);
    scenario.wait_for_trap(trap);
    scenario.run_for(2ms);
    scenario.flush(0);
    scenario.release_trap(trap);
    scenario.wait_for(query);
    scenario.finish_scenario();
  };
  ClusterOptions options = make_listing_options();
  options.control.base_slice_count = 128;  // Each home's shard then asks every pool node.
  run_scenario("list_cache_before_pool", script, options);
}

TEST(ExtentListing, ListsABlockWhoseTrimHasReachedOneReplica) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    scenario.flush(0);
    const std::string home = scenario.get_home().get_host();
    FrameTrap& trim_trap = scenario.add_trap(
        match_frames(MessageType::kPoolWrite, home, scenario.get_replica(1).get_host()));
    scenario.submit(0, kTrim);
    scenario.wait_for_trap(trim_trap);
    scenario.run_for(kShortDelay);
    scenario.submit(1, kQueryAllocation);
    scenario.run_for(kShortDelay);
    scenario.read(2);
    scenario.release_trap(trim_trap);
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_listing_options());
}

TEST(ExtentListing, ListsASliceThatMovesToAShardThatHasAnswered) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0, kNextBlock);
    const Slice slice = scenario.get_slice(kNextBlock);
    FrameTrap& trap = scenario.add_trap(
        match_frames(MessageType::kShardListExtents, {}, scenario.get_home(kNextBlock).get_host()));
    const RequestPointer query = scenario.submit(1, kQueryAllocation, kBlock, 2);
    scenario.wait_for_trap(trap);
    scenario.run_for(kShortDelay);
    scenario.propose([key = slice.first_key](MapEditor& editor) {
      Slice& swapped = editor.edit_slice(key);
      std::swap(swapped.home, swapped.mirror);
      return Result<void>();
    });
    scenario.run_for(3 * kShortDelay);
    scenario.release_trap(trap);
    scenario.wait_for(query);
    scenario.finish_scenario();
  };
  run_scenario("listing_checks_epochs", script, make_listing_options());
}

TEST(ExtentListing, LongTrimOfALostRangeFails) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.write(0);
    scenario.empty_caches();
    for (const size_t index : {0, 1}) scenario.destroy_node(scenario.get_replica(index));
    scenario.start_all();
    scenario.wait_for_quiescence();
    scenario.wait_for(scenario.submit(1, kTrim, 0, kLongBlockCount), EIO);
  });
}

TEST(ExtentListing, LongTrimsRemoveEveryBlockThroughCrashes) {
  run_scenario({}, [](Scenario& scenario) {
    Random& random = scenario.get_world().get_random();
    for (int round = 0; round < 6; ++round) {
      for (int index = 0; index < 8; ++index) {
        scenario.write(0, random.draw_below(kLongBlockCount), 2);
        if (random.draw_chance(0.2)) scenario.flush(0);
      }
      scenario.submit(1, kTrim, 0, kLongBlockCount);
      scenario.run_for(random.draw_duration(10us, 2ms));
      random.draw_element(scenario.get_nodes()).kill();
      scenario.end_faults();
      scenario.read_back(scenario.volume);
    }
    scenario.check_history();
  });
}

}  // namespace
}  // namespace symblock::simulation
