// Reads that wait for a shard's disk take turns by volume.
#include "unit/pool/pool_fixture.hpp"

namespace symblock::pool {
namespace {

using namespace std::chrono_literals;

using ReadOrderTest = PoolFixture;

constexpr VolumeId kOtherVolume = TestHome::kVolume + 1;

// Returns a block of kOtherVolume in the base slice of TestHome::kVolume's first block.
uint64_t find_other_block(const ClusterMap& map) {
  uint64_t block = 0;
  while (map.get_base_index(get_routing_key(kOtherVolume, block)) !=
         map.get_base_index(get_routing_key(TestHome::kVolume, 0))) {
    block += kBlocksPerExtent;
  }
  return block;
}

TEST_F(ReadOrderTest, BacklogOfOneVolumeDelaysNoReadOfAnother) {
  write_blocks(0, 1, 1);
  const NodeId node = home->list_in_sync_nodes(0).front();
  const uint64_t other_block = find_other_block(*cluster->get_map());
  cluster->get_node(node).disk.get_options() = {5ms, 6ms};
  ByteVector body;
  append_value(body, PoolReadRequest{.volume_id = TestHome::kVolume, .block_count = 1});
  const Timestamp start_time = cluster->get_world().get_time();
  uint64_t last_tag = 0;
  for (int index = 0; index < 1000; ++index) {
    last_tag = home->send_request(node, MessageType::kPoolRead, body);
  }
  EXPECT_EQ(home->read_from(node, other_block, 1, kOtherVolume).status, PoolStatus::kOk);
  const Duration other_latency = cluster->get_world().get_time() - start_time;
  EXPECT_EQ(home->wait_for_reply(last_tag).status, PoolStatus::kOk);
  EXPECT_LT(10 * other_latency, cluster->get_world().get_time() - start_time);
}

TEST_F(ReadOrderTest, VolumeHasFewReadsInFlightWhileAnotherCommits) {
  write_blocks(0, 1, 1);
  const NodeId node = home->list_in_sync_nodes(0).front();
  constexpr Duration kDiskDelay = 4ms;
  cluster->get_node(node).disk.get_options() = {kDiskDelay, kDiskDelay};
  // Returns the number of successive disk accesses that 32 reads need after an urgent write.
  const auto count_rounds = [&](const RecordHeader& record) {
    const uint64_t write_tag = home->send_write(node, 0, {{record}, 0, kPoolWriteIsUrgent});
    EXPECT_EQ(home->wait_for_reply(write_tag).status, PoolStatus::kOk);
    ByteVector body;
    append_value(body, PoolReadRequest{.volume_id = TestHome::kVolume, .block_count = 1});
    const Timestamp start_time = cluster->get_world().get_time();
    std::array<uint64_t, 32> tags{};
    for (uint64_t& tag : tags) tag = home->send_request(node, MessageType::kPoolRead, body);
    for (const uint64_t tag : tags) EXPECT_EQ(home->wait_for_reply(tag).status, PoolStatus::kOk);
    return (cluster->get_world().get_time() - start_time) / kDiskDelay;
  };
  EXPECT_EQ(count_rounds(TestHome::make_put(1, 1, 2)), 1);
  RecordHeader other_record = TestHome::make_put(find_other_block(*cluster->get_map()), 1, 3);
  other_record.volume_id = kOtherVolume;
  EXPECT_EQ(count_rounds(other_record), 4);
  test_hooks.disabled_rule = "pool.reads_yield_to_commits";
  EXPECT_EQ(count_rounds(other_record), 1);
}

}  // namespace
}  // namespace symblock::pool
