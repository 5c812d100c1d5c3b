#include "control/fence_tracker.hpp"

#include "map/catalog_transitions.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

using enum AdminOperation;

// The sessions of the hosts "first" and "second" are closed.
class FenceTrackerTest : public testing::Test, public MapBuilder {
 protected:
  FenceTrackerTest() {
    admit_cluster(2);
    converge();
    commit([this](MapEditor& editor) {
      EXPECT_TRUE(create_host(editor, "first") && create_host(editor, "second"));
      first_id = open_sessions(editor, "first", 0, 1, "first").value();
      second_id = open_sessions(editor, "second", 0, 1, "second").value();
    });
    tracker.handle_map(store.get_map());
    commit([](MapEditor& editor) {
      close_sessions(editor, [](const Session& /*session*/) { return true; });
    });
    tracker.handle_map(store.get_map());
  }

  void report_writes(const std::vector<RevokedWrite>& writes) {
    std::vector<NodeMetrics> reports;
    for (const Node* node : get_map().list_up_nodes(NodeRole::kController)) {
      reports.push_back({.node = node->id, .fenced_map_version = get_map().version});
    }
    reports.front().revoked_writes = writes;
    tracker.add_reports(get_map(), reports, get_map().version);
  }

  [[nodiscard]] bool has_taken_effect(const AdminRequest& request) const {
    return tracker.has_taken_effect(request, get_map().version);
  }

  FenceTracker tracker;
  SessionId first_id = 0;
  SessionId second_id = 0;
};

TEST_F(FenceTrackerTest, RequestWaitsExactlyForTheWritesInItsScope) {
  EXPECT_FALSE(has_taken_effect({.operation = kFenceHost, .host_name = "second"}));
  report_writes({{first_id, 1}});
  EXPECT_FALSE(has_taken_effect({.operation = kFenceHost, .host_name = "first"}));
  EXPECT_TRUE(has_taken_effect({.operation = kFenceHost, .host_name = "second"}));
  EXPECT_FALSE(has_taken_effect({.operation = kCloseSessions, .ids = {first_id}}));
  EXPECT_TRUE(has_taken_effect({.operation = kCloseSessions, .ids = {second_id}}));
  EXPECT_FALSE(has_taken_effect({.operation = kCloseSessions}));
  report_writes({});
  EXPECT_TRUE(has_taken_effect({.operation = kCloseSessions}));
}

TEST_F(FenceTrackerTest, WriteOfAnUnknownSessionMayBeAnyHosts) {
  report_writes({{0, 1}});
  EXPECT_FALSE(has_taken_effect({.operation = kFenceHost, .host_name = "second"}));
  EXPECT_FALSE(has_taken_effect({.operation = kCloseSessions, .ids = {second_id}}));
}

}  // namespace
}  // namespace symblock
