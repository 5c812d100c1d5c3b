// Host 0 has a host's credential. The other hosts, which take over its volume, are administrators.
#include <gtest/gtest.h>

#include <cerrno>

#include "controller/replication/peer_messages.hpp"
#include "map/map_check.hpp"
#include "simulation/scenarios/hot_range.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;
using enum AdminOperation;

constexpr const char* kHostName = "host-1";

AdminRequest make_host_request(const Scenario& scenario, AdminOperation operation,
                               GrantMode mode = GrantMode::kExclusive) {
  return {.operation = operation,
          .names = {scenario.volume.name},
          .host_name = kHostName,
          .grant_mode = mode};
}

void change_host(Scenario& scenario, AdminOperation operation,
                 GrantMode mode = GrantMode::kExclusive) {
  scenario.run_admin_request(make_host_request(scenario, operation, mode));
}

void restart_with_key(Scenario& scenario, AdminOperation key_operation) {
  const uint64_t key_version =
      scenario.run_admin_request(make_host_request(scenario, key_operation)).first_id;
  scenario.get_host(0).set_credential(
      derive_host_credential(kNodeCredential, kHostName, key_version));
  scenario.restart_host(0);
  scenario.open_volume(scenario.get_host(0), scenario.volume);
}

void attach_host(Scenario& scenario) {
  restart_with_key(scenario, kCreateHost);
  change_host(scenario, kGrantVolumes);
  scenario.refresh_host_maps();
  scenario.write(0);
}

// The history records the request as a close of the host's session: no write follows its return.
std::shared_ptr<bool> start_fence(Scenario& scenario, AdminOperation operation) {
  PromiseChecker& checker = scenario.get_checker();
  const size_t index = checker.begin_session_close(scenario.get_host(0).get_session_id());
  auto has_returned = std::make_shared<bool>();
  scenario.submit_admin_request(make_host_request(scenario, operation, GrantMode::kReadOnly),
                                [&checker, index, has_returned](const Result<AdminReply>& reply) {
                                  if (reply) checker.end_session_close(index);
                                  *has_returned = reply.has_value();
                                });
  return has_returned;
}

void wait_for_fence(Scenario& scenario, const std::shared_ptr<bool>& has_returned) {
  scenario.wait_until("the fence returns", [&] { return *has_returned; });
}

// Any host may read the volume back, so host 0 becomes an administrator again.
void finish_scenario(Scenario& scenario) {
  scenario.get_host(0).set_credential(derive_administrator_credential(kNodeCredential));
  scenario.restart_host(0);
  scenario.finish_scenario();
}

// Leaves a write of the paused host 0 on its way to a forwarding controller.
FrameTrap& delay_forwarded_write(Scenario& scenario) {
  const std::string home = scenario.get_home().get_host();
  scenario.get_network().block(kHostName, home);
  FrameTrap& trap = scenario.add_trap([home](const Frame& frame) {
    return match_frames(MessageType::kIoRequest, kHostName)(frame) &&
           *frame.stream.destination_host != home &&
           load_value<IoRequest>(frame.body.data()).operation == IoOperation::kWrite;
  });
  scenario.submit(0, kWrite);
  scenario.wait_for_trap(trap);
  scenario.get_host(0).get_process().set_paused(true);
  return trap;
}

void expect_denial(Scenario& scenario, RequestType type) {
  const RequestPointer request = scenario.submit(0, type);
  request->may_be_denied = true;
  scenario.wait_for(request, EACCES);
}

// Returns the error code of an admin request that host 0 sends.
int send_as_host(Scenario& scenario, const AdminRequest& request) {
  const auto code = std::make_shared<std::optional<int>>();
  scenario.get_host(0).get_admin_client().submit(
      request, AdminClient::kNoTimeout,
      [code](const Result<AdminReply>& reply) { *code = reply ? 0 : reply.error().code; });
  scenario.wait_until("the host's request is answered", [&] { return code->has_value(); });
  return **code;
}

TEST(Grants, RevocationAppliesToCombinedRequests) {
  for (const RequestType type : {kRead, kWrite}) {
    const auto script = [&](Scenario& scenario) {
      attach_host(scenario);
      make_range_hot(scenario, type);
      change_host(scenario, kRevokeVolumes);
      scenario.wait_for(scenario.submit(2, type));
      const RequestPointer request = scenario.submit(0, type);
      request->may_be_denied = true;
      scenario.run_for(2ms);
      send_leaders_until_complete(scenario, type, request);
      Scenario::require(request->error == EACCES, "a denial");
      finish_scenario(scenario);
    };
    const ClusterOptions options = make_hot_range_options(2);
    EXPECT_EQ(run_script(script, options, 1), "");
    missing_rule = "check_before_charge";
    EXPECT_EQ(run_script(script, options, 1), "");
    EXPECT_EQ(run_script(script, options, 1, "check_followers"), "script: expected a denial");
    missing_rule = {};
  }
}

TEST(Grants, DeniedWriteGetsNoMemory) {
  const auto script = [](Scenario& scenario) {
    attach_host(scenario);
    change_host(scenario, kRevokeVolumes);
    bool has_reservation = false;
    scenario.add_trap([&](const Frame& frame) {
      has_reservation |= frame.header.type == MessageType::kIoReply &&
                         load_value<IoReply>(frame.body.data()).status == IoStatus::kReserved;
      return false;
    });
    const RequestPointer request = scenario.submit(0, kWrite, 0, 8 * uint64_t{kBlocksPerExtent});
    request->may_be_denied = true;
    scenario.wait_for(request, EACCES);
    Scenario::require(!has_reservation, "no reservation");
  };
  EXPECT_EQ(run_script(script, make_scenario_options(), 1), "");
  EXPECT_EQ(run_script(script, make_scenario_options(), 1, "check_before_charge"),
            "script: expected no reservation");
}

// Each of these operations takes write access away. kGrantVolumes makes the grant read-only.
class Fencing : public testing::TestWithParam<AdminOperation> {};

TEST_P(Fencing, WaitsForAWriteThatSpansSlices) {
  run_on_both_transports("control.close_barrier", [](Scenario& scenario) {
    attach_host(scenario);
    FrameTrap& trap = scenario.add_trap(
        match_frames(MessageType::kPartRequest, {}, scenario.get_home(kNextBlock).get_host()));
    scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_for_trap(trap);
    scenario.get_host(0).get_process().set_paused(true);
    const auto has_returned = start_fence(scenario, GetParam());
    scenario.run_for(3 * kShortDelay);
    scenario.submit(1, kWrite, kNextBlock);
    scenario.run_for(kShortDelay);
    scenario.release_trap(trap);
    wait_for_fence(scenario, has_returned);
    finish_scenario(scenario);
  });
}

TEST_P(Fencing, WaitsForAnIntentThatAPromotedMirrorResumes) {
  run_on_both_transports({}, [](Scenario& scenario) {
    attach_host(scenario);
    FrameTrap& trap = scenario.add_trap(
        match_frames(MessageType::kPartRequest, {}, scenario.get_home(kNextBlock).get_host()));
    scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_for_trap(trap);
    scenario.get_host(0).get_process().set_paused(true);
    scenario.destroy_node(scenario.get_home());
    wait_for_fence(scenario, start_fence(scenario, GetParam()));
    scenario.write(1, kNextBlock);
    finish_scenario(scenario);
  });
}

TEST_P(Fencing, DelayedWriteIsRefusedByTheSlicesNextHome) {
  run_on_both_transports({}, [](Scenario& scenario) {
    attach_host(scenario);
    FrameTrap& trap = delay_forwarded_write(scenario);
    wait_for_fence(scenario, start_fence(scenario, GetParam()));
    scenario.write(1);
    scenario.start_copy(scenario.get_spare_node());
    scenario.wait_until("the copy is in sync", [&] { return !scenario.get_slice().syncing; });
    scenario.swap_slice();
    scenario.release_trap(trap);
    scenario.run_for(kShortDelay);
    finish_scenario(scenario);
  });
}

TEST_P(Fencing, HomeThatMissedItCannotAcknowledgeAWrite) {
  run_on_both_transports({}, [](Scenario& scenario) {
    attach_host(scenario);
    scenario.cut_off({kHostName, scenario.get_home().get_host()});
    wait_for_fence(scenario, start_fence(scenario, GetParam()));
    scenario.write(1);
    const RequestPointer write = scenario.submit(0, kWrite);
    write->may_be_denied = true;
    scenario.run_for(kShortDelay);
    scenario.get_network().heal();
    scenario.wait_until("the write fails", [&] { return write->is_complete; });
    Scenario::require(write->error == ESHUTDOWN || write->error == EACCES, "a refusal");
    finish_scenario(scenario);
  });
}

INSTANTIATE_TEST_SUITE_P(Operations, Fencing,
                         testing::Values(kFenceHost, kRevokeVolumes, kGrantVolumes, kRekeyHost,
                                         kDeleteHost));

TEST(Administrators, DeletionRefusesADelayedWrite) {
  run_on_both_transports("close_administrator_sessions", [](Scenario& scenario) {
    AdminRequest request{
        .operation = kCreateAdministrator, .name = "operator", .admin_role = AdminRole::kOperator};
    const auto id = static_cast<AdministratorId>(scenario.run_admin_request(request).first_id);
    scenario.get_host(0).set_credential(derive_administrator_credential(kNodeCredential, id));
    scenario.restart_host(0);
    scenario.open_volume(scenario.get_host(0), scenario.volume);
    scenario.write(0);
    FrameTrap& trap =
        scenario.add_trap([home = scenario.get_home().get_host()](const Frame& frame) {
          return match_frames(MessageType::kIoRequest, {}, home)(frame) &&
                 !match_frames(MessageType::kIoRequest, kHostName)(frame) &&
                 load_value<IoRequest>(frame.body.data()).operation == IoOperation::kWrite;
        });
    scenario.get_network().block(kHostName, scenario.get_home().get_host());
    scenario.submit(0, kWrite);
    scenario.wait_for_trap(trap);
    scenario.get_host(0).get_process().set_paused(true);

    PromiseChecker& checker = scenario.get_checker();
    const size_t index = checker.begin_session_close(scenario.get_host(0).get_session_id());
    request.operation = kDeleteAdministrator;
    scenario.run_admin_request(request);
    checker.end_session_close(index);
    scenario.write(1);
    scenario.release_trap(trap);
    scenario.run_for(kShortDelay);
    finish_scenario(scenario);
  });
}

TEST(HostAccess, WriteFromBeforeARevocationIsRefusedAfterANewGrant) {
  run_on_both_transports("refuse_before_grant", [](Scenario& scenario) {
    attach_host(scenario);
    FrameTrap& trap = delay_forwarded_write(scenario);
    wait_for_fence(scenario, start_fence(scenario, kRevokeVolumes));
    scenario.write(1);
    change_host(scenario, kGrantVolumes);
    scenario.run_for(kShortDelay);
    scenario.release_trap(trap);
    scenario.run_for(kShortDelay);
    finish_scenario(scenario);
  });
}

TEST(HostAccess, NewGrantDoesNotEndTheWaitOfARevocation) {
  for (const AdminOperation operation : {kRevokeVolumes, kGrantVolumes}) {
    run_on_both_transports({}, [operation](Scenario& scenario) {
      attach_host(scenario);
      FrameTrap& trap = scenario.add_trap(
          match_frames(MessageType::kPartRequest, {}, scenario.get_home(kNextBlock).get_host()));
      scenario.submit(0, kWrite, kBlock, 2);
      scenario.wait_for_trap(trap);
      scenario.get_host(0).get_process().set_paused(true);
      const auto has_returned = start_fence(scenario, operation);
      scenario.run_for(kShortDelay);
      change_host(scenario, kGrantVolumes);
      scenario.run_for(3 * kShortDelay);
      Scenario::require(!*has_returned, "that the revocation waits for the write");
      scenario.release_trap(trap);
      wait_for_fence(scenario, has_returned);
      finish_scenario(scenario);
    });
  }
}

TEST(HostAccess, RepeatedWriteFromBeforeARevocationFailsAfterANewGrant) {
  for (const AdminOperation operation : {kRevokeVolumes, kGrantVolumes}) {
    run_on_both_transports({}, [operation](Scenario& scenario) {
      attach_host(scenario);
      FrameTrap& trap = delay_forwarded_write(scenario);
      const RequestPointer write = scenario.get_host(0).get_pending_requests().back();
      write->may_be_denied = true;
      wait_for_fence(scenario, start_fence(scenario, operation));
      scenario.write(1);
      change_host(scenario, kGrantVolumes);
      scenario.run_for(kShortDelay);
      scenario.release_trap(trap);
      scenario.get_host(0).get_process().set_paused(false);
      scenario.wait_for(write, EACCES);
      finish_scenario(scenario);
    });
  }
}

TEST(HostAccess, FencedHostOpensNoSessionUntilItIsUnfenced) {
  run_on_both_transports({}, [](Scenario& scenario) {
    attach_host(scenario);
    wait_for_fence(scenario, start_fence(scenario, kFenceHost));
    scenario.wait_for(scenario.submit(0, kWrite), ESHUTDOWN);
    Scenario::require(
        send_as_host(scenario, {.operation = kOpenSessions, .name = "other", .count = 1}) == EACCES,
        "that no session opens");
    Scenario::require(send_as_host(scenario, make_host_request(scenario, kUnfenceHost)) == EPERM,
                      "that the host cannot unfence itself");
    change_host(scenario, kUnfenceHost);
    scenario.restart_host(0);
    scenario.open_volume(scenario.get_host(0), scenario.volume);
    scenario.write(0);
    finish_scenario(scenario);
  });
}

TEST(HostAccess, GrantsApplyToDirectAndForwardedRequests) {
  for (const bool is_forwarded : {false, true}) {
    run_on_both_transports({}, [is_forwarded](Scenario& scenario) {
      scenario.write(1);
      restart_with_key(scenario, kCreateHost);
      if (is_forwarded) scenario.get_network().block(kHostName, scenario.get_home().get_host());
      for (const RequestType type : {kRead, kQueryAllocation, kWrite, kTrim}) {
        expect_denial(scenario, type);
      }
      change_host(scenario, kGrantVolumes, GrantMode::kReadOnly);
      scenario.refresh_host_maps();
      scenario.read(0);
      for (const RequestType type : {kWrite, kTrim}) expect_denial(scenario, type);
      change_host(scenario, kGrantVolumes);
      scenario.refresh_host_maps();
      scenario.write(0);
      finish_scenario(scenario);
    });
  }
}

TEST(HostAccess, HostChangesOnlyItsOwnSessionsAndWithinItsLimits) {
  run_on_both_transports({}, [](Scenario& scenario) {
    attach_host(scenario);
    const SimulatedHost& other_host = scenario.get_host(1);
    send_as_host(scenario, {.operation = kCloseSessions,
                            .name = other_host.get_name(),
                            .ids = {other_host.get_session_id()}});
    scenario.write(1);
    for (const AdminOperation operation : {kDeleteVolumes, kGrantVolumes, kStopCluster}) {
      Scenario::require(send_as_host(scenario, make_host_request(scenario, operation)) == EPERM,
                        "that an administrator's operation is refused");
    }
    Scenario::require(send_as_host(scenario, {.operation = kOpenSessions,
                                              .name = "many",
                                              .count = kMaxHostSessionCount}) == ENOSPC,
                      "the limit on sessions");

    const auto refused_count = std::make_shared<int>();
    for (int index = 0; index < 600; ++index) {
      scenario.get_host(0).get_admin_client().submit(
          {.operation = kCloseSessions}, AdminClient::kNoTimeout,
          [refused_count](const Result<AdminReply>& reply) {
            if (!reply && reply.error().code == EBUSY) ++*refused_count;
          });
    }
    scenario.wait_until("a flood of changes is refused", [&] { return *refused_count != 0; });
    finish_scenario(scenario);
  });
}

}  // namespace
}  // namespace symblock::simulation
