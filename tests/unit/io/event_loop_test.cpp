#include <gmock/gmock.h>

#include <thread>

#include "io/polling_policy.hpp"
#include "io/reactor_thread.hpp"
#include "unit/io/reactor_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;
using EventLoopTest = ReactorFixture;

TEST_F(EventLoopTest, RefusesInvalidOptions) {
  const auto result = UringReactor::create({.receive_buffer_count = 1000});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("receive_buffer_count 1000"));
}

TEST_F(EventLoopTest, TimerRepeatsUntilItDestroysItself) {
  int call_count = 0;
  std::unique_ptr<Registration> timer;
  timer = reactor->add_timer(100us, [&] {
    if (++call_count == 3) timer.reset();
  });
  ASSERT_TRUE(run_until([&] { return !timer; }));
  run_for(2ms);
  EXPECT_EQ(call_count, 3);
}

TEST_F(EventLoopTest, TimerSkipsMissedIntervalsAndCanCancelAnother) {
  int call_count = 0;
  auto cancelled_timer = reactor->add_timer(5ms, [] { ADD_FAILURE(); });
  const auto timer = reactor->add_timer(1ns, [&] {
    ++call_count;
    cancelled_timer.reset();
  });
  cancelled_timer = reactor->add_timer(1ms, [] { ADD_FAILURE(); });
  std::this_thread::sleep_for(5ms);
  reactor->run_once(0ms);
  EXPECT_EQ(call_count, 1);
}

TEST_F(EventLoopTest, HookRunsAfterTheBatchAndMayDestroyItself) {
  std::string trace;
  std::unique_ptr<Registration> hook;
  reactor->post([&] {
    hook = reactor->add_batch_hook([&] {
      hook.reset();
      trace += "hook ";
    });
  });
  reactor->post([&] { trace += "task "; });
  run_for(2ms);
  EXPECT_EQ(trace, "task hook ");
}

TEST_F(EventLoopTest, RunsPostedTasksInOrderAndStopsAfterThem) {
  constexpr int kTaskCount = 20'000;
  int next_index = 0;
  const std::jthread thread([&] {
    for (int index = 0; index < kTaskCount; ++index) {
      reactor->post([&, index] { EXPECT_EQ(next_index++, index); });
      if (index % 1000 == 0) std::this_thread::sleep_for(1ms);
    }
    reactor->stop();
  });
  reactor->run_until_stopped();
  EXPECT_EQ(next_index, kTaskCount);
}

TEST(ReactorThreadTest, BlocksSignalsAndCountsBusyTime) {
  const auto thread = ReactorThread::start("a name beyond 15 bytes", {.receive_buffer_count = 4});
  sigset_t blocked_signals;
  (*thread)->run_and_wait([&] { pthread_sigmask(SIG_BLOCK, nullptr, &blocked_signals); });
  EXPECT_EQ(sigismember(&blocked_signals, SIGTERM), 1);
  (*thread)->run_and_wait([] {});
  EXPECT_GT((*thread)->get_reactor().get_busy_time(), 0ns);
}

class PollingPolicyTest : public testing::Test {
 protected:
  void record_events(int count, Duration interval) {
    for (int index = 0; index < count; ++index) {
      time += interval;
      policy.record_activity(time, time);
    }
  }
  [[nodiscard]] bool is_polling() const { return policy.get_poll_deadline(time) > time; }

  PollingPolicy policy{500us};
  Timestamp time = 1s;
};

TEST_F(PollingPolicyTest, PollsForALimitedTimeAfterFrequentEvents) {
  record_events(100, 100us);
  EXPECT_EQ(policy.get_poll_deadline(time), time + 500us);
  record_events(1, 1ms);
  EXPECT_TRUE(is_polling());
  record_events(20, 1ms);
  EXPECT_FALSE(is_polling());
}

TEST_F(PollingPolicyTest, DoesNotPollForBurstsOfHeartbeats) {
  for (int round = 0; round < 10; ++round) {
    record_events(1, 50ms);
    record_events(10, 20us);
    EXPECT_FALSE(is_polling());
  }
}

TEST_F(PollingPolicyTest, PollsForExpectedInputUnlessTheCoreIsContended) {
  record_events(1, 50ms);
  policy.expect_input(time);
  EXPECT_EQ(policy.get_poll_deadline(time), time + 20ms);
  record_events(1, 21ms);
  EXPECT_FALSE(is_polling());
  policy.record_contention(time, 5ms);
  policy.expect_input(time);
  EXPECT_FALSE(is_polling());
}

TEST_F(PollingPolicyTest, SuspendsPollingAfterRepeatedContention) {
  record_events(100, 100us);
  policy.record_contention(time, 500us);
  EXPECT_TRUE(is_polling());
  policy.record_contention(time, 1ms);
  record_events(100, 100us);
  EXPECT_FALSE(is_polling());
  record_events(1000, 100us);
  EXPECT_TRUE(is_polling());
}

}  // namespace
}  // namespace symblock
