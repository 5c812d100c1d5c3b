#include "nbd/write_barriers.hpp"

#include <algorithm>
#include <utility>

#include "base/test_hooks.hpp"
#include "nbd/command.hpp"

namespace symblock::nbd {
namespace {

constexpr Duration kBarrierCheckInterval = std::chrono::milliseconds(1);
// A client that sends this many bytes per sibling_client_timeout is awaited for up to
// kMaxStallTimeoutCount of those.
constexpr uint64_t kMinProgressSize = 4096;
constexpr int kMaxStallTimeoutCount = 10;

bool is_write_before(const Request& request, uint64_t position) {
  return request.input_position < position && is_mutation(request.header.command);
}

bool has_absent_pool_node(const ClusterMap& map) {
  return std::ranges::any_of(std::views::values(*map.nodes), [](const Node& node) {
    return node.role == NodeRole::kPool && !node.is_up;
  });
}

}  // namespace

WriteBarriers::WriteBarriers(const SessionContext& context, ConnectionOrder::Member& member,
                             const RequestList& requests, Source& source)
    : context_(context), member_(member), requests_(requests), source_(source) {
  member.set_barrier_handler([this](MapVersion version) { add_barrier(version); });
}

bool WriteBarriers::has_overtaken_writes() const {
  if (overtaken_position_ == 0 || !is_rule_enabled("nbd.close_overtaken_connection")) return false;
  return source_.get_input_state().command_position < overtaken_position_ ||
         std::ranges::any_of(
             requests_,
             [this](const Request& request) {
               return is_write_before(request, overtaken_position_);
             });
}

void WriteBarriers::add_barrier(MapVersion version) {
  const InputState state = source_.get_input_state();
  // The writes that a superseded connection has not started will fail.
  const bool is_superseded = version == ConnectionOrder::kLastBarrierVersion;
  if (is_superseded) {
    source_.handle_supersession();
    for (Barrier& barrier : barriers_) {
      barrier.end_position = std::min(barrier.end_position, state.command_position);
    }
  }
  const Barrier barrier{
      version,
      state.has_ended || is_superseded ? state.command_position : source_.measure_input_end(),
      state.input_position};
  if (barriers_.empty() && classify_wait(barrier, state) == Wait::kNone) {
    return member_.finish_barrier(version);
  }
  barriers_.push_back(barrier);
  if (timer_ != nullptr) return;
  check_time_ = context_.reactor.get_time();
  timer_ = context_.reactor.add_timer(kBarrierCheckInterval, [this] { advance_barriers(); });
}

void WriteBarriers::advance_barriers() {
  const Timestamp now = context_.reactor.get_time();
  // A pause of this server is no stall of its client.
  const Duration elapsed_time =
      std::min(now - std::exchange(check_time_, now), context_.options.check_interval);
  const InputState state = source_.get_input_state();
  const Duration timeout = context_.options.sibling_client_timeout;
  for (Barrier& barrier : barriers_) {
    if (state.command_position < barrier.end_position &&
        state.input_position - barrier.progress_position >= kMinProgressSize) {
      barrier.progress_position = state.input_position;
      barrier.stall_time = {};
    }
    if (classify_wait(barrier, state) != Wait::kStall) continue;
    barrier.stall_time += elapsed_time;
    barrier.total_stall_time += elapsed_time;
    if (barrier.stall_time < timeout &&
        barrier.total_stall_time < kMaxStallTimeoutCount * timeout) {
      continue;
    }
    record_probe("nbd.input_overtaken");
    overtaken_position_ = std::max(overtaken_position_, barrier.end_position);
    // The probe in progress would confirm a challenge, and renew the evidence.
    if (state.is_probing) return source_.close_overtaken_connection();
  }
  while (!barriers_.empty() && classify_wait(barriers_.front(), state) == Wait::kNone) {
    member_.finish_barrier(barriers_.front().version);
    barriers_.pop_front();
  }
  if (barriers_.empty()) timer_.reset();
}

// An open connection's FUA write may wait for as long as a pool node is absent, which counts as a
// stall. Any other request ends with the cluster's fault, and is awaited.
WriteBarriers::Wait WriteBarriers::classify_wait(const Barrier& barrier,
                                                 const InputState& state) const {
  const bool may_fua_stall =
      !state.is_closed && !requests_.empty() && has_absent_pool_node(*context_.store.get_map());
  const auto is_running = [&](const Request& request) { return !may_fua_stall || !request.is_fua; };
  bool has_stalled_write = false;
  for (const Request& request : requests_) {
    if (!is_write_before(request, barrier.end_position)) continue;
    if (is_running(request)) return state.is_probe_late ? Wait::kStall : Wait::kServer;
    has_stalled_write |= request.input_position >= overtaken_position_;
  }
  if (has_stalled_write) return Wait::kStall;
  if (state.has_ended ||
      std::max(state.command_position, overtaken_position_) >= barrier.end_position) {
    return Wait::kNone;
  }
  if (state.needs_input || state.is_probe_late) return Wait::kStall;
  return state.is_write_held || std::ranges::any_of(requests_, is_running) ? Wait::kServer
                                                                           : Wait::kStall;
}

}  // namespace symblock::nbd
