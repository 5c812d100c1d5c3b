// Queries for the blocks that differ between two snapshots.
#include <gtest/gtest.h>

#include <cerrno>

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

// Covers kBlock and kNextBlock. It bypasses the history, which knows only allocation queries.
class ChangeQuery final : private CompletionHandler {
 public:
  ChangeQuery(Scenario& scenario, const SnapshotHandle& base, const SnapshotHandle& target)
      : scenario_(scenario),
        request_{.type = RequestType::kQueryAllocation,
                 .volume = {.id = target.volume.id,
                            .size = target.volume.size,
                            .cut_version = target.cut_version,
                            .base_cut_version = base.cut_version},
                 .offset = kBlock * kBlockSize,
                 .length = uint64_t{2} * kBlockSize,
                 .buffer = &bitmap_,
                 .handler = this} {
    scenario.run_admin_request(target.make_command(AdminOperation::kFlushSnapshots));
    SimulatedHost& host = scenario.get_host(0);
    host.post_task([this, &host] { SYMBLOCK_CHECK(host.get_client().submit(request_)); });
  }

  // Returns the bitmap, or a negative errno value.
  int wait_for_result() {
    scenario_.wait_until("the query completes", [this] { return error_.has_value(); });
    return *error_ != 0 ? -*error_ : std::to_integer<int>(bitmap_);
  }

 private:
  void handle_completion(BlockRequest& /*request*/, int error) override { error_ = error; }

  Scenario& scenario_;
  std::byte bitmap_{};
  BlockRequest request_;
  std::optional<int> error_;
};

// Runs `script` with and without a listing before each query.
void run_change_scenario(const std::function<void(Scenario&)>& script) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  run_scenario({}, script, options);
  options.client.min_listed_length = 1;
  run_scenario({}, script, options);
}

TEST(SnapshotChanges, HaveWritesAndTrimsBetweenTheTwoCutsOnly) {
  run_change_scenario([](Scenario& scenario) {
    scenario.write(0, kBlock, 2);
    const SnapshotHandle first = scenario.create_snapshot(scenario.volume);
    scenario.write(0);
    const SnapshotHandle second = scenario.create_snapshot(scenario.volume);
    scenario.trim(0, kNextBlock);
    const SnapshotHandle third = scenario.create_snapshot(scenario.volume);
    scenario.write(0, kBlock, 2);
    EXPECT_EQ(ChangeQuery(scenario, first, second).wait_for_result(), 0b01);
    EXPECT_EQ(ChangeQuery(scenario, second, third).wait_for_result(), 0b10);
    EXPECT_EQ(ChangeQuery(scenario, first, third).wait_for_result(), 0b11);
    EXPECT_EQ(ChangeQuery(scenario, third, first).wait_for_result(), -EINVAL);
    scenario.finish_scenario();
  });
}

TEST(SnapshotChanges, FailIfTheBaseIsDeletedBeforeThePoolAnswers) {
  run_change_scenario([](Scenario& scenario) {
    const SnapshotHandle base = scenario.create_snapshot(scenario.volume);
    scenario.write(0);
    const SnapshotHandle target = scenario.create_snapshot(scenario.volume);
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kPoolRead));
    ChangeQuery query(scenario, base, target);
    scenario.wait_for_trap(trap);
    scenario.delete_snapshot(base);
    scenario.run_for(kShortDelay);
    scenario.release_trap(trap);
    EXPECT_EQ(query.wait_for_result(), -ENODEV);
  });
}

TEST(SnapshotChanges, FailIfThePoolHasLostTheRangeSinceTheBase) {
  run_change_scenario([](Scenario& scenario) {
    scenario.write(0);
    const SnapshotHandle base = scenario.create_snapshot(scenario.volume);
    scenario.read_back(base);
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (!node.is_controller()) scenario.destroy_node(node);
    }
    scenario.end_faults();
    scenario.restore_volume(scenario.volume);
    const SnapshotHandle target = scenario.create_snapshot(scenario.volume);
    EXPECT_EQ(ChangeQuery(scenario, base, target).wait_for_result(), -EIO);
  });
}

}  // namespace
}  // namespace symblock::simulation
