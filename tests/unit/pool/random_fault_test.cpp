// One home writes, trims and reads while pool nodes fail. Every read must match a model.
#include <gtest/gtest.h>

#include "pool_fault_injector.hpp"
#include "test_home.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kExtentCount = 8;
constexpr uint32_t kUsedBlockCount = 160;  // Of each extent.

class RandomFaultRun {
 public:
  explicit RandomFaultRun(uint64_t seed) : cluster_(draw_fault_options(seed)) {}

  void run_operations() {
    for (int step = 0; step < 300 && !testing::Test::HasFailure(); ++step) {
      const uint64_t extent = random_.draw_below(kExtentCount);
      const uint64_t choice = random_.draw_below(100);
      if (choice < 62) {
        write_extent(extent);
      } else if (choice < 68) {
        interrupt_write(extent);
      } else if (choice < 88) {
        EXPECT_EQ(read_extent(extent), model_[extent]);
      } else {
        faults_.inject_fault();
      }
    }
    ASSERT_TRUE(faults_.wait_until_recovered());
    for (uint64_t extent = 0; extent < kExtentCount; ++extent) {
      for (int count = 0; count < 4; ++count) EXPECT_EQ(read_extent(extent), model_[extent]);
    }
  }

 private:
  TestWrite draw_write(uint64_t extent, BlockVersions& versions) {
    TestWrite write{.version_floor = random_.draw_chance(0.2) ? version_ : 0};
    for (int count = random_.draw_between(1, 3); count > 0; --count) {
      const auto size = random_.draw_logarithmic(1U, kUsedBlockCount);
      const auto first = random_.draw_between(0U, kUsedBlockCount - size);
      const bool is_trim = random_.draw_chance(0.15);
      const auto make_record = is_trim ? TestHome::make_trim : TestHome::make_put;
      write.records.push_back(make_record(extent * kBlocksPerExtent + first, size, ++version_));
      std::fill_n(versions.begin() + first, size, is_trim ? 0 : version_);
    }
    write.records.back().session_id = home_.get_session();
    write.records.back().request_id = version_;
    write.records.back().watermark = version_;
    return write;
  }

  void write_extent(uint64_t extent) {
    const TestWrite write = draw_write(extent, model_[extent]);
    EXPECT_EQ(home_.write_all(extent * kBlocksPerExtent, write), PoolStatus::kOk);
  }

  // The home sends a write to some replicas and fails. Its successor must see all of it or none.
  void interrupt_write(uint64_t extent) {
    const uint64_t block = extent * kBlocksPerExtent;
    BlockVersions versions = model_[extent];
    const TestWrite write = draw_write(extent, versions);
    for (const NodeId node : home_.list_active_nodes(block)) {
      if (random_.draw_chance(0.5)) home_.send_write(node, block, write);
    }
    world_.run_for(random_.draw_duration(10us, 20ms));
    if (random_.draw_chance(0.5)) faults_.inject_fault();
    world_.run_for(random_.draw_duration(10us, 20ms));
    home_.take_over();
    const bool is_completed =
        std::ranges::any_of(home_.recover_all(block), [&](const RecordHeader& record) {
          return record.request_id == write.records.back().request_id;
        });
    if (is_completed) model_[extent] = versions;
    EXPECT_EQ(read_extent(extent), model_[extent]);
  }

  BlockVersions read_extent(uint64_t extent) {
    const uint64_t block = extent * kBlocksPerExtent;
    for (int attempt = 0; attempt < 5000; ++attempt, world_.run_for(2ms)) {
      const std::vector<NodeId> nodes = home_.list_in_sync_nodes(block);
      if (nodes.empty()) continue;
      const TestRead read = home_.read_from(random_.draw_element(nodes), block, kUsedBlockCount);
      EXPECT_NE(read.status, PoolStatus::kCorrupt);
      if (read.status == PoolStatus::kOk) return read.versions;
    }
    return {};
  }

  PoolCluster cluster_;
  simulation::World& world_ = cluster_.get_world();
  simulation::Random& random_ = world_.get_random();
  TestHome home_{cluster_};
  std::vector<BlockVersions> model_{kExtentCount, BlockVersions(kUsedBlockCount)};
  PoolFaultInjector faults_{cluster_};
  WriteVersion version_ = 0;
};

TEST(PoolRandomFaults, ReadsMatchTheModel) {
  for_each_pool_seed(20, [](uint64_t seed) { RandomFaultRun(seed).run_operations(); });
}

}  // namespace
}  // namespace symblock
