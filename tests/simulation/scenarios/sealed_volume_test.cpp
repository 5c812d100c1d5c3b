// The seal that a deletion sets before it checks that a volume is empty.
#include <gtest/gtest.h>

#include <cerrno>

#include "control/seal_expiry.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum AdminOperation;
using PendingReply = std::shared_ptr<std::optional<Result<AdminReply>>>;

PendingReply submit_step(Scenario& scenario, AdminOperation operation,
                         MapVersion seal_version = 0) {
  auto reply = std::make_shared<PendingReply::element_type>();
  scenario.submit_admin_request({.operation = operation,
                                 .names = {scenario.volume.name},
                                 .ids = {scenario.volume.id},
                                 .seal_version = seal_version},
                                [reply](const Result<AdminReply>& result) { *reply = result; });
  return reply;
}

Result<AdminReply> wait_for_reply(Scenario& scenario, const PendingReply& reply) {
  scenario.wait_until("the request is answered", [&] { return reply->has_value(); });
  return reply->value();
}

MapVersion seal_volume(Scenario& scenario) {
  return static_cast<MapVersion>(
      wait_for_reply(scenario, submit_step(scenario, kSealVolumes)).value().first_id);
}

TEST(SealedVolume, WritesWaitUntilTheSealExpiresAndALateDeletionIsRefused) {
  run_scenario("", [](Scenario& scenario) {
    const MapVersion seal_version = seal_volume(scenario);
    const RequestPointer write = scenario.submit_fua_write(0);
    const RequestPointer spanning_write = scenario.submit(1, RequestType::kWrite, kBlock, 2);
    scenario.read(2);
    scenario.run_for(kSealTimeout - 1s);
    Scenario::require(!write->is_complete && !spanning_write->is_complete, "the writes wait");
    scenario.wait_for(write);
    scenario.wait_for(spanning_write);
    const auto reply =
        wait_for_reply(scenario, submit_step(scenario, kDeleteSealedVolumes, seal_version));
    Scenario::require(!reply && reply.error().code == ECANCELED, "the deletion is refused");
    scenario.finish_scenario();
  });
}

TEST(SealedVolume, SealWaitsForAnUnfinishedWrite) {
  run_scenario("", [](Scenario& scenario) {
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kMirrorRecord));
    const RequestPointer write = scenario.submit(0, RequestType::kWrite);
    scenario.wait_for_trap(trap);
    const PendingReply seal = submit_step(scenario, kSealVolumes);
    scenario.run_for(200ms);
    Scenario::require(!seal->has_value(), "the seal waits");
    scenario.release_trap(trap);
    const auto seal_version =
        static_cast<MapVersion>(wait_for_reply(scenario, seal).value().first_id);
    wait_for_reply(scenario, submit_step(scenario, kUnsealVolumes, seal_version)).value();
    scenario.wait_for(write);
    scenario.finish_scenario();
  });
}

TEST(SealedVolume, OlderCommandNeitherUnsealsNorDeletes) {
  run_scenario("", [](Scenario& scenario) {
    const MapVersion old_version = seal_volume(scenario);
    const MapVersion new_version = seal_volume(scenario);
    wait_for_reply(scenario, submit_step(scenario, kUnsealVolumes, old_version)).value();
    for (const MapVersion version : {old_version, new_version}) {
      const auto reply =
          wait_for_reply(scenario, submit_step(scenario, kDeleteSealedVolumes, version));
      Scenario::require(reply.has_value() == (version == new_version),
                        "only the newest seal permits the deletion");
    }
  });
}

}  // namespace
}  // namespace symblock::simulation
