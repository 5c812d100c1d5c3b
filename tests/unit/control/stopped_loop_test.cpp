#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "unit/control/control_cluster.hpp"

namespace symblock {
namespace {

class StoppedLoopTest : public testing::Test, public ControlCluster {
 protected:
  StoppedLoopTest() {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>(
        "test", std::make_shared<spdlog::sinks::ostream_sink_st>(log_text_)));
  }
  ~StoppedLoopTest() override { spdlog::set_default_logger(previous_logger_); }

  [[nodiscard]] std::string get_log_text() const { return log_text_.str(); }

 private:
  std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
  std::ostringstream log_text_;
};

TEST_F(StoppedLoopTest, RemovedNodeReportsNoProtocolViolation) {
  start_cluster();
  ASSERT_TRUE(run_request({.operation = AdminOperation::kDrainNode, .name = "c1"}));
  // The heartbeats of c3 are then in transit when c1 stops.
  network.set_link_speed("c3", 150ms, 0);
  world.run_for(2s);
  ASSERT_TRUE(run_request({.operation = AdminOperation::kRemoveNode, .name = "c1"}));
  ASSERT_TRUE(wait_until([&] { return nodes["c1"]->fatal_error.has_value(); }));
  world.run_for(1s);
  EXPECT_THAT(get_log_text(), testing::HasSubstr("c1"));
  EXPECT_THAT(get_log_text(), testing::Not(testing::HasSubstr("malformed")));
}

}  // namespace
}  // namespace symblock
