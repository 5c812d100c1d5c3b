#include "client/writer.hpp"

#include "unit/client/client_fixture.hpp"

namespace symblock {
namespace {

class WriterTest : public ClientFixture, protected Writer::Handler {
 protected:
  WriterTest() {
    start_client();
    writer.emplace(*client, static_cast<Writer::Handler&>(*this));
  }

  void handle_challenge() override { FAIL(); }

  void renew_evidence() {
    writer->start_probe();
    writer->confirm_probe();
  }

  // Returns the write's evidence.
  ShardTime send_write() {
    TestRequest& request = make_request(RequestType::kWrite, 0, kBlockSize);
    request.writer = &*writer;
    EXPECT_TRUE(client->submit(request));
    EXPECT_EQ(wait_for_completion(request), 0);
    return cluster.requests.back().header.shard_time;
  }

  std::optional<Writer> writer;
};

TEST_F(WriterTest, OnlyAConfirmedProbeRenewsTheEvidence) {
  cluster.shard_time = 1;
  EXPECT_EQ(send_write(), 0U);
  writer->start_probe();
  cluster.shard_time = 2;
  EXPECT_EQ(send_write(), 0U);
  writer->confirm_probe();
  EXPECT_EQ(send_write(), 1U);
}

TEST_F(WriterTest, TimeOfAnUnknownMapVersionIsNoEvidence) {
  cluster.shard_time = 1;
  send_write();
  renew_evidence();
  cluster.is_announcing = false;
  cluster.create_volume("other", kVolumeSize);
  cluster.shard_time = 2;
  send_write();
  ASSERT_LT(client->get_map_version(), cluster.get_map()->version);
  renew_evidence();
  EXPECT_EQ(send_write(), 1U);
  world.run_for(std::chrono::seconds(1));
  renew_evidence();
  EXPECT_EQ(send_write(), 2U);
}

}  // namespace
}  // namespace symblock
