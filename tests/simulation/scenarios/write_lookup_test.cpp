// A lookup finds a closed session's write exactly if that write has taken effect.
#include <gtest/gtest.h>

#include "client/write_receipt.hpp"
#include "map/attachments.hpp"
#include "simulation/scenarios/scripted_writer.hpp"

namespace symblock::simulation {
namespace {

// The history does not list it, because it changes no block.
struct Lookup final : BlockRequest, CompletionHandler {
  void handle_completion(BlockRequest& /*request*/, int error) override { result = error; }

  std::optional<int> result;
};

void retain_session(Scenario& scenario, SessionId session_id, AttachmentId id) {
  const Attachment attachment{.id = id,
                              .volume_id = scenario.volume.id,
                              .export_name = scenario.volume.name,
                              .is_writable = true,
                              .retentions = {{}}};
  scenario.propose([=](MapEditor& editor) {
    return update_attachments(editor, session_id, {.opened = {attachment}});
  });
  scenario.wait_until("the attachment",
                      [&] { return scenario.get_map()->find_attachment(id) != nullptr; });
}

// Host 0 crashes `delay` after it has submitted the write. Returns whether that was applied.
bool check_lookup(Scenario& scenario, uint64_t block_count, Duration delay, bool crashes_home) {
  scenario.write(0, kBlock, block_count);
  const SessionId session_id = scenario.get_host(0).get_client().get_session_id();
  retain_session(scenario, session_id, session_id);
  WriteReceipt receipt{};
  const RequestPointer write = make_request(RequestType::kWrite, scenario.volume,
                                            kBlock * kBlockSize, block_count * kBlockSize);
  write->receipt = &receipt;
  scenario.get_host(0).submit(write);
  scenario.wait_until("a request ID", [&] { return receipt.state != WriteReceipt::kUnapplied; });
  const uint64_t request_id = receipt.state;
  scenario.run_for(delay);
  if (crashes_home) scenario.get_home().kill();
  scenario.restart_host(0);
  scenario.wait_until("the session's close",
                      [&] { return scenario.get_map()->find_session(session_id) == nullptr; });
  SimulatedHost& host = scenario.get_host(0);
  scenario.wait_until("the next session", [&] { return host.is_ready(); });

  Lookup lookup;
  static_cast<BlockRequest&>(lookup) = {.type = RequestType::kWrite,
                                        .volume = write->volume,
                                        .offset = write->offset,
                                        .length = write->length,
                                        .buffer = write->buffer,
                                        .handler = &lookup,
                                        .lookup_session_id = session_id,
                                        .lookup_request_id = request_id};
  host.post_task([&] { SYMBLOCK_CHECK(host.get_client().submit(lookup).has_value()); });
  scenario.wait_until("the lookup's result", [&] { return lookup.result.has_value(); });
  scenario.end_faults();
  for (uint64_t block = kBlock; block < kBlock + block_count; ++block) {
    const RequestPointer read = scenario.submit(1, RequestType::kRead, block);
    scenario.wait_for(read);
    if (lookup.result != (has_data_of(*read, *write) ? 0 : ENOENT)) {
      throw SimulationFailure(
          fmt::format("the lookup's result {} contradicts block {}", *lookup.result, block));
    }
  }
  return lookup.result == 0;
}

TEST(WriteLookup, AgreesWithTheBlocksAfterACrashAtAnyStep) {
  run_on_both_transports("map.retain_sessions", [](Scenario& scenario) {
    std::set<bool> outcomes;
    for (const uint64_t block_count : {1, 2}) {
      for (Duration delay = 20us; delay < 3ms; delay *= 2) {
        for (const bool crashes_home : {false, true}) {
          outcomes.insert(check_lookup(scenario, block_count, delay, crashes_home));
        }
      }
    }
    Scenario::require(outcomes.size() == 2, "an applied and an unapplied write");
    scenario.finish_scenario();
  });
}

}  // namespace
}  // namespace symblock::simulation
