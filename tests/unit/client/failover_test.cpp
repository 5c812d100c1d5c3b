#include "unit/client/client_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;
using enum RequestType;

class FailoverTest : public ClientFixture {
 protected:
  // Returns a write that controller 1 has received on a connection that has worked before.
  TestRequest& submit_held_write() {
    EXPECT_EQ(wait_for_completion(submit(kRead, 0, 512)), 0);
    cluster.requests.clear();
    cluster.choose_status = fake::hold_request;
    TestRequest& write = submit(kWrite, 0, kBlockSize);
    EXPECT_TRUE(wait_for_request_count(1));
    cluster.choose_status = nullptr;
    return write;
  }

  void expect_retry_at(NodeId node) const {
    ASSERT_EQ(cluster.requests.size(), 2U);
    EXPECT_EQ(cluster.requests[1].node, node);
    EXPECT_EQ(cluster.requests[1].header.request_id, cluster.requests[0].header.request_id);
    EXPECT_EQ(cluster.requests[1].payload, cluster.requests[0].payload);
  }

  // Shorter than the retry interval, so that no timer can be what triggers the retry.
  static constexpr Duration kImmediate = 10ms;
};

TEST_F(FailoverTest, NewHomeGetsTheSameRequestAtOnceAndTheLateReplyIsIgnored) {
  const TestRequest& write = submit_held_write();
  cluster.set_home(2);
  EXPECT_EQ(wait_for_completion(write, kImmediate), 0);
  expect_retry_at(2);
  cluster.answer(cluster.requests[0], IoStatus::kNoSpace);
  world.run_for(1s);
  EXPECT_EQ(write.error, 0);
}

TEST_F(FailoverTest, ClosedConnectionIsReplacedAtOnce) {
  const TestRequest& write = submit_held_write();
  cluster.close_connections(1);
  EXPECT_EQ(wait_for_completion(write, kImmediate), 0);
  expect_retry_at(1);
}

TEST_F(FailoverTest, RefusedConnectionSendsThroughAnotherControllerAtOnce) {
  const TestRequest& write = submit_held_write();
  cluster.get_process(1).kill();
  EXPECT_EQ(wait_for_completion(write, kImmediate), 0);
  EXPECT_NE(cluster.requests.back().node, 1U);
  EXPECT_EQ(client->get_metrics().indirect_count, 1U);
}

class ConnectedFailoverTest : public FailoverTest {
 protected:
  // As submit_held_write, for a host that also has a connection to controller 2.
  TestRequest& submit_write_and_kill_home() {
    for (const NodeId node : {2U, 1U}) {
      cluster.set_home(node);
      EXPECT_EQ(wait_for_completion(submit(kRead, 0, 512)), 0);
      world.run_for(kImmediate);
      EXPECT_EQ(wait_for_completion(submit(kRead, 0, 512)), 0);
    }
    TestRequest& write = submit_held_write();
    cluster.get_process(1).kill();
    return write;
  }
};

TEST_F(ConnectedFailoverTest, RefusedWriteGoesOnlyToTheNewHomeAtOnce) {
  const TestRequest& write = submit_write_and_kill_home();
  world.run_for(kImmediate);
  cluster.set_home(2);
  EXPECT_EQ(wait_for_completion(write, kImmediate), 0);
  expect_retry_at(2);
  EXPECT_EQ(client->get_metrics().indirect_count, 0U);
}

TEST_F(ConnectedFailoverTest, RefusedWriteIsForwardedAfter100MillisecondsWithoutAMap) {
  const TestRequest& write = submit_write_and_kill_home();
  EXPECT_EQ(wait_for_completion(write, 100ms + kImmediate), 0);
  EXPECT_EQ(wait_for_completion(submit(kRead, 0, 512), kImmediate), 0);
  EXPECT_EQ(client->get_metrics().indirect_count, 2U);
}

TEST_F(FailoverTest, SilentHomeIsBypassedUntilItRepliesAgain) {
  const TestRequest& write = submit_held_write();
  world.get_network().block("controller-1", "host");
  EXPECT_EQ(wait_for_completion(write, 500ms), 0);
  EXPECT_EQ(wait_for_completion(submit(kRead, 0, 512), kImmediate), 0);
  EXPECT_NE(cluster.requests.back().node, 1U);

  world.get_network().heal();
  world.run_for(100ms);
  EXPECT_EQ(wait_for_completion(submit(kRead, 0, 512)), 0);
  EXPECT_EQ(cluster.requests.back().node, 1U);
}

class StalledHostTest : public FailoverTest {
 protected:
  void complete_slow_write() {
    EXPECT_EQ(wait_for_completion(submit(kRead, 0, 512)), 0);
    world.get_network().set_link_speed("host", 300ms, 0);
    EXPECT_EQ(wait_for_completion(submit(kWrite, 0, kBlockSize)), 0);
    world.get_network().heal();
  }

  uint32_t get_next_timeout_count() {
    EXPECT_EQ(wait_for_completion(submit(kWrite, 0, kBlockSize)), 0);
    return cluster.requests.back().header.timeout_count;
  }
};

TEST_F(StalledHostTest, ChallengeTimeoutIsExtendedOnlyForAsLongAsTheStallLasted) {
  const Timestamp start_time = world.get_time();
  complete_slow_write();
  const Duration stall_time = world.get_time() - start_time;
  EXPECT_NE(get_next_timeout_count(), 0U);
  world.run_for(stall_time);
  EXPECT_EQ(get_next_timeout_count(), 0U);
}

TEST_F(StalledHostTest, IdleHostRestoresItsTimeoutAndThenStopsItsTimer) {
  complete_slow_write();
  world.run_for(60s);
  const uint64_t event_count = world.get_event_count();
  world.run_for(60s);
  EXPECT_EQ(world.get_event_count(), event_count);
  const TestRequest& write = submit_held_write();
  world.get_network().block("controller-1", "host");
  EXPECT_EQ(wait_for_completion(write, 500ms), 0);
}

TEST_F(FailoverTest, CongestedHostExtendsItsTimeoutAndThenRestoresIt) {
  EXPECT_EQ(wait_for_completion(submit(kRead, 0, 512)), 0);
  // A round trip is now longer than the initial timeout of 400 ms.
  world.get_network().set_link_speed("host", 300ms, 0);
  EXPECT_EQ(wait_for_completion(submit(kWrite, 0, kBlockSize)), 0);
  for (int index = 0; index < 10; ++index) {
    EXPECT_EQ(wait_for_completion(submit(kWrite, 0, kBlockSize)), 0);
  }
  const uint64_t retry_count = client->get_metrics().retry_count;
  for (int index = 0; index < 30; ++index) {
    EXPECT_EQ(wait_for_completion(submit(kWrite, 0, kBlockSize), 700ms), 0);
  }
  EXPECT_EQ(client->get_metrics().retry_count, retry_count);

  world.get_network().heal();
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(wait_for_completion(submit(kRead, 0, 512)), 0);
    world.run_for(500ms);
  }
  const TestRequest& write = submit_held_write();
  world.get_network().block("controller-1", "host");
  EXPECT_EQ(wait_for_completion(write, 500ms), 0);
}

TEST_F(FailoverTest, WaitInsideAShardDoesNotExtendTheTimeout) {
  const TestRequest& slow_write = submit_held_write();
  world.run_for(10s);
  cluster.answer_all();
  ASSERT_EQ(wait_for_completion(slow_write), 0);
  const TestRequest& write = submit_held_write();
  world.get_network().block("controller-1", "host");
  EXPECT_EQ(wait_for_completion(write, 500ms), 0);
}

TEST_F(FailoverTest, ForwarderThatNeverAnswersIsReplaced) {
  cluster.get_process(1).kill();
  cluster.choose_status = [&](const fake::ReceivedRequest& request) {
    return request.node == cluster.requests[0].node ? std::nullopt : std::optional(IoStatus::kOk);
  };
  EXPECT_EQ(wait_for_completion(submit(kWrite, 0, 512)), 0);
  EXPECT_EQ(cluster.requests.size(), 2U);
}

TEST_F(FailoverTest, BackPressureCausesNoRetryAndNoTimeout) {
  const TestRequest& write = submit_held_write();
  EXPECT_EQ(wait_for_completion(write, 100s), -1);
  EXPECT_EQ(cluster.requests.size(), 1U);
  cluster.answer_all();
  EXPECT_EQ(wait_for_completion(write), 0);
}

TEST_F(FailoverTest, HomeWithAStaleMapDoesNotHoldRequestsForever) {
  const TestRequest& write = submit_held_write();
  cluster.freeze_map(1);
  cluster.set_home(3);
  EXPECT_EQ(wait_for_completion(write, 1s), 0);
  expect_retry_at(3);
}

TEST_F(FailoverTest, RetryStatusBacksOffUntilTheMapAdvances) {
  cluster.choose_status = [](const auto& /*request*/) { return IoStatus::kRetry; };
  const TestRequest& write = submit(kWrite, 0, 512);
  world.run_for(3s);
  EXPECT_THAT(cluster.requests.size(), testing::AllOf(testing::Gt(5U), testing::Lt(20U)));
  cluster.choose_status = nullptr;
  cluster.set_home(1);
  EXPECT_EQ(wait_for_completion(write, kImmediate), 0);
}

TEST_F(FailoverTest, SliceWithoutAHomeWaitsAndPollsTheMap) {
  cluster.set_home(std::nullopt);
  cluster.is_announcing = false;
  const TestRequest& read = submit(kRead, 0, 512);
  EXPECT_EQ(wait_for_completion(read, 100s), -1);
  EXPECT_TRUE(cluster.requests.empty());
  cluster.set_home(2);
  EXPECT_EQ(wait_for_completion(read, 1s), 0);
}

TEST_F(FailoverTest, RequestsWaitWhileEveryControllerIsUnreachable) {
  const TestRequest& write = submit_held_write();
  world.get_network().set_isolated("host", true);
  EXPECT_EQ(wait_for_completion(write, 100s), -1);
  world.get_network().heal();
  EXPECT_EQ(wait_for_completion(write, 1s), 0);
}

TEST_F(FailoverTest, SupersededRequestKeepsItsCreditUntilItsReply) {
  start_client({.max_credit = kBlockSize});
  const TestRequest& write = submit_held_write();
  cluster.set_home(2);
  ASSERT_EQ(wait_for_completion(write), 0);
  cluster.set_home(1);
  world.run_for(100ms);
  const TestRequest& next_write = submit(kWrite, 0, 512);
  EXPECT_EQ(wait_for_completion(next_write, 1s), -1);
  cluster.answer(cluster.requests[0], IoStatus::kRetry);
  EXPECT_EQ(wait_for_completion(next_write), 0);
}

TEST_F(FailoverTest, ClosedSessionFailsSentWaitingAndNewRequests) {
  start_client({.max_credit = kBlockSize, .request_id_window = 2, .min_listed_length = UINT64_MAX});
  const TestRequest& sent = submit_held_write();
  const TestRequest& without_credit = submit(kWrite, 0, 512);
  const TestRequest& without_id = submit(kTrim, 0, kVolumeSize);
  cluster.edit_map([&](MapEditor& editor) { editor.erase_session(session_id); });
  EXPECT_EQ(wait_for_completion(sent), ESHUTDOWN);
  EXPECT_EQ(wait_for_completion(without_credit), ESHUTDOWN);
  EXPECT_EQ(wait_for_completion(without_id), ESHUTDOWN);
  EXPECT_EQ(client->submit(make_request(kRead, 0, 512)).error().code, ESHUTDOWN);
}

}  // namespace
}  // namespace symblock
