// Reads that wait for a shard's disk take turns by volume.
#include "unit/pool/pool_fixture.hpp"

namespace symblock::pool {
namespace {

using namespace std::chrono_literals;

using ReadOrderTest = PoolFixture;

TEST_F(ReadOrderTest, BacklogOfOneVolumeDelaysNoReadOfAnother) {
  constexpr VolumeId kOtherVolume = TestHome::kVolume + 1;
  write_blocks(0, 1, 1);
  const NodeId node = home->list_in_sync_nodes(0).front();
  const ClusterMap& map = *cluster->get_map();
  uint64_t other_block = 0;
  while (map.get_base_index(get_routing_key(kOtherVolume, other_block)) !=
         map.get_base_index(get_routing_key(TestHome::kVolume, 0))) {
    other_block += kBlocksPerExtent;
  }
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

}  // namespace
}  // namespace symblock::pool
