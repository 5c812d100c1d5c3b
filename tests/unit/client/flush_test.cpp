#include "unit/client/client_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;
using enum RequestType;
using FlushTest = ClientFixture;

TEST_F(FlushTest, FlushIsOneRequestThatCompletesWithItsReply) {
  cluster.choose_status = fake::hold_request;
  const TestRequest& flush = submit(kFlush, 0, 0);
  EXPECT_EQ(wait_for_completion(flush, 5s), -1);
  ASSERT_EQ(cluster.requests.size(), 1U);
  EXPECT_EQ(cluster.requests[0].header.operation, IoOperation::kFlush);
  EXPECT_EQ(cluster.requests[0].header.volume_id, volume.id);
  cluster.answer_all();
  EXPECT_EQ(wait_for_completion(flush), 0);
}

TEST_F(FlushTest, FlushOfLostDataFails) {
  cluster.choose_status = [](const auto& /*request*/) { return IoStatus::kDataLost; };
  EXPECT_EQ(wait_for_completion(submit(kFlush, 0, 0)), EIO);
}

TEST_F(FlushTest, FlushWithARangeIsRefused) {
  start_client();
  const Result<void> result = client->submit(make_request(kFlush, 0, kBlockSize));
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("length 4096"));
}

TEST_F(FlushTest, FlushIsSentAgainAfterATakeover) {
  cluster.choose_status = fake::hold_request;
  const TestRequest& flush = submit(kFlush, 0, 0);
  ASSERT_TRUE(wait_for_request_count(1));
  cluster.choose_status = nullptr;
  cluster.get_process(1).kill();
  cluster.set_home(2);
  EXPECT_EQ(wait_for_completion(flush), 0);
  ASSERT_EQ(cluster.requests.size(), 2U);
  EXPECT_NE(cluster.requests.back().node, 1U);
}

TEST_F(FlushTest, FlushStaysWithItsCoordinatorWhileSlicesMove) {
  cluster.choose_status = fake::hold_request;
  const TestRequest& flush = submit(kFlush, 0, 0);
  ASSERT_TRUE(wait_for_request_count(1));
  cluster.set_home(2);
  EXPECT_EQ(wait_for_completion(flush, 5s), -1);
  EXPECT_EQ(cluster.requests.size(), 1U);
  cluster.answer_all();
  EXPECT_EQ(wait_for_completion(flush), 0);
}

TEST_F(FlushTest, SlowFlushThroughAForwarderCompletes) {
  cluster.get_process(1).kill();
  cluster.choose_status = [this](const fake::ReceivedRequest& request) {
    world.schedule(20s, [this, &held = cluster.requests.back()] { cluster.answer(held); });
    return fake::hold_request(request);
  };
  EXPECT_EQ(wait_for_completion(submit(kFlush, 0, 0), 200s), 0);
}

TEST_F(FlushTest, FuaCoversEveryOperationOfALongTrimAndItsRetries) {
  start_client({.min_listed_length = UINT64_MAX});
  cluster.choose_status = [this](const auto& /*request*/) {
    return cluster.requests.size() == 1 ? IoStatus::kRetry : IoStatus::kOk;
  };
  TestRequest& trim = make_request(kTrim, kSectorSize, 2 * uint64_t{kMaxRequestSize});
  trim.is_fua = true;
  ASSERT_TRUE(client->submit(trim));
  ASSERT_EQ(wait_for_completion(trim), 0);
  EXPECT_GT(cluster.requests.size(), trim.length / kExtentSize);
  for (const fake::ReceivedRequest& request : cluster.requests) {
    EXPECT_NE(request.header.flags & kIoFua, 0) << request.header.offset;
  }
}

}  // namespace
}  // namespace symblock
