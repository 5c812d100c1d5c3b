// A front end's writer, such as an NBD connection, whose probes a script answers.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "client/writer.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {

// It is silent by default, as if its client had ended or were unreachable.
class ScriptedWriter final : private Writer::Handler {
 public:
  // The writer has no evidence, so its first write is challenged.
  ScriptedWriter(Scenario& scenario, size_t host_index)
      : scenario_(scenario),
        host_(scenario.get_host(host_index)),
        writer_(host_.get_client(), *this) {}

  [[nodiscard]] RequestPointer make_write(uint64_t block = kBlock, uint64_t block_count = 1,
                                          RequestType type = RequestType::kWrite) {
    RequestPointer request =
        make_request(type, scenario_.volume, block * kBlockSize, block_count * kBlockSize);
    request->writer = &writer_;
    request->has_ended_writer = has_ended_;
    requests_.push_back(request);
    return request;
  }
  RequestPointer submit(const RequestPointer& request) {
    host_.submit(request);
    return request;
  }
  RequestPointer submit_write(uint64_t block = kBlock, uint64_t block_count = 1) {
    return submit(make_write(block, block_count));
  }
  // Returns once the home holds `request`.
  RequestPointer submit_held_write(const RequestPointer& request) {
    submit(request);
    wait_for_challenge();
    return request;
  }

  void wait_for_challenge() {
    scenario_.wait_until("a challenge", [this] { return writer_.needs_probe(); });
  }
  // Answers the challenges that have arrived.
  void confirm() {
    host_.post_task([this] {
      writer_.start_probe();
      writer_.confirm_probe();
    });
  }
  // Gets the current time of every shard as evidence.
  void renew_evidence() {
    host_.post_task([this] { host_.get_client().connect_all(); });
    scenario_.run_for(kShortDelay);
    confirm();
    scenario_.run_for(1ms);
  }
  // From now on, each probe succeeds after the delay that `get_delay` returns.
  void answer_probes(std::function<Duration()> get_delay) { get_delay_ = std::move(get_delay); }
  void end() {
    get_delay_ = nullptr;
    has_ended_ = true;
    for (const RequestPointer& request : requests_) request->has_ended_writer = true;
    host_.post_task([this] { writer_.end(); });
  }

 private:
  void handle_challenge() override {
    if (!get_delay_ || is_probing_) return;
    is_probing_ = true;
    writer_.start_probe();
    scenario_.get_world().schedule(get_delay_(), [this] {
      host_.post_task([this] {
        is_probing_ = false;
        if (!get_delay_) return;
        writer_.confirm_probe();
        if (writer_.needs_probe()) handle_challenge();
      });
    });
  }

  Scenario& scenario_;
  SimulatedHost& host_;
  Writer writer_;
  std::function<Duration()> get_delay_;
  std::vector<RequestPointer> requests_;
  bool is_probing_ = false;
  bool has_ended_ = false;
};

// Returns the trap that holds the writer's answer to its challenge in the network.
inline FrameTrap& delay_confirmation(Scenario& scenario, ScriptedWriter& writer) {
  FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kWriteConfirmation));
  writer.confirm();
  scenario.wait_for_trap(trap);
  return trap;
}

// Whether `read` of one block has returned the data of `write`, or the zeros of a trim.
inline bool has_data_of(const HostRequest& read, const HostRequest& write) {
  if (read.offset < write.offset || read.offset >= write.offset + write.length) return false;
  if (write.type == RequestType::kTrim) return read.data == ByteVector(kBlockSize);
  return std::ranges::equal(read.data,
                            ByteSpan(write.data).subspan(read.offset - write.offset, kBlockSize));
}

// Fails unless host 1 reads the data of `write` in `block`.
inline void check_newest_write(Scenario& scenario, const RequestPointer& write,
                               uint64_t block = kBlock) {
  const RequestPointer read = scenario.submit(1, RequestType::kRead, block);
  scenario.wait_for(read);
  if (!has_data_of(*read, *write)) {
    throw SimulationFailure(fmt::format("an ended writer has replaced block {}", block));
  }
}

}  // namespace symblock::simulation
