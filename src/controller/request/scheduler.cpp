#include "controller/request/scheduler.hpp"

#include <algorithm>
#include <utility>

#include "base/test_hooks.hpp"

namespace symblock {
namespace {

// While space is low, bulk writes get this fraction of the destage rate, and a minimum rate. The
// rest of the cache then stays free for small writes.
constexpr size_t kDestagedBlocksPerToken = 2;
// Applies if the cache still fills, because small writes need more than the other part.
constexpr size_t kCriticalBlocksPerToken = 16;
constexpr int64_t kWriteTokensPerTick = 8;
constexpr int64_t kMaxWriteTokenCount = 256;

// Copied blocks in flight (journal/takeover-stall.md).
constexpr int64_t kMoveBlockLimit = 256;
constexpr int64_t kRepairBlockLimit = 1024;
// The limit falls to the minimum as the hosts' input delay approaches kMaxInputDelay.
constexpr int64_t kMinCopyBlockLimit = 32;
constexpr Duration kMaxInputDelay = std::chrono::milliseconds(70);
// Overload must not keep data at one copy for long.
constexpr uint32_t kMinRepairBlockLimit = 128;

// Destaged blocks in flight, by DestagePriority (journal/destage.md). Flushes are counted
// separately, so neither they nor other destage wait for the other's replies.
constexpr std::array<size_t, 4> kDestageBlockLimits{128, 256, 2048, 2560};

// A part is never throttled, because its write holds locks.
bool is_host_write(const Request& request) { return !request.is_read_only() && !request.is_part(); }

}  // namespace

// A throttled volume may fall below the rate of a heavy one, and then still has waiting writes.
bool Scheduler::is_filling_cache(const Request& request) const {
  const VolumeId volume_id = request.header.volume_id;
  return (credits_.is_heavy(volume_id) || host_writes_.has_volume(volume_id)) &&
         needs_write_tokens(request);
}

bool Scheduler::try_defer_bulk(Request& request) {
  const IoOperation operation = request.header.operation;
  if (operation != IoOperation::kRead && operation != IoOperation::kWrite) return false;
  FairQueue<Request>& queue = is_host_write(request) ? host_writes_ : reads_and_parts_;
  if (batch_block_count_ < get_bulk_limit() && queue.empty() && find_ready_queue() == nullptr &&
      !is_throttled(request)) {
    charge_request(request);
    return false;
  }
  record_probe("controller.bulk_request_deferred");
  request.retain_payload();
  queue.push(request, credits_.get_weight(request.header.volume_id));
  return true;
}

// A part that its coordinator has abandoned would otherwise take its lock after the unlock.
bool Scheduler::try_defer_unlock(Request& request) {
  const auto has_same_intent = [&](const Request& other) {
    return other.is_part() && other.get_intent_id() == request.get_intent_id();
  };
  if (!reads_and_parts_.has_matching_item(request.header.volume_id, has_same_intent) ||
      !is_rule_enabled("unlock_follows_deferred_parts")) {
    return false;
  }
  request.retain_payload();
  reads_and_parts_.push(request, credits_.get_weight(request.header.volume_id));
  return true;
}

bool Scheduler::needs_write_tokens(const Request& request) const {
  return is_host_write(request) && handler_.is_space_low(request) &&
         is_rule_enabled("throttle_bulk_writes");
}

bool Scheduler::is_throttled(const Request& request) const {
  return (write_token_count_ <= 0 && needs_write_tokens(request)) ||
         (is_host_write(request) && handler_.is_mirror_busy(request));
}

void Scheduler::charge_request(const Request& request) {
  batch_block_count_ += request.block_count;
  was_last_request_write_ = is_host_write(request);
  if (needs_write_tokens(request)) write_token_count_ -= request.block_count;
}

FairQueue<Request>* Scheduler::find_ready_queue() {
  std::array queues{&host_writes_, &reads_and_parts_};
  if (was_last_request_write_) std::swap(queues[0], queues[1]);
  for (FairQueue<Request>* queue : queues) {
    if (!queue->empty() && !is_throttled(queue->front())) return queue;
  }
  return nullptr;
}

bool Scheduler::finish_batch() {
  FairQueue<Request>* queue = find_ready_queue();
  for (; queue != nullptr && batch_block_count_ < get_bulk_limit(); queue = find_ready_queue()) {
    Request& request = queue->pop();
    charge_request(request);
    handler_.start_request(request);
  }
  batch_block_count_ = 0;
  return queue != nullptr;
}

void Scheduler::handle_tick() {
  credits_.handle_tick();
  if (small_work_tick_count_ != 0) --small_work_tick_count_;
  add_write_tokens(kWriteTokensPerTick);
}

void Scheduler::record_destage(size_t block_count, bool is_space_critical) {
  const size_t divisor = is_space_critical ? kCriticalBlocksPerToken : kDestagedBlocksPerToken;
  add_write_tokens(static_cast<int64_t>(block_count / divisor));
}

void Scheduler::add_write_tokens(int64_t block_count) {
  write_token_count_ = std::min(write_token_count_ + block_count, kMaxWriteTokenCount);
}

// A link with a short queue is exempt, so that a failed mirror does not stop the others.
bool Scheduler::can_send_bulk_record(size_t link_block_count) const {
  return std::min(link_block_count, get_in_flight_count(WorkClass::kBulk)) < get_bulk_limit();
}

bool Scheduler::can_send_copy() const {
  return get_in_flight_count(WorkClass::kRepair) < get_copy_limit(is_repairing());
}

bool Scheduler::can_send_destage(DestagePriority priority) const {
  const WorkClass work_class =
      priority == DestagePriority::kFlush ? WorkClass::kFlush : WorkClass::kDestage;
  return get_in_flight_count(work_class) < kDestageBlockLimits[static_cast<size_t>(priority)];
}

void Scheduler::start_repair() {
  if (!repair_start_time_) repair_start_time_ = reactor_.get_time();
}

std::optional<Duration> Scheduler::get_repair_time() const {
  if (!repair_start_time_) return std::nullopt;
  return reactor_.get_time() - *repair_start_time_;
}

uint32_t Scheduler::scale_to_load(int64_t limit) const {
  const Duration slack = kMaxInputDelay - reactor_.get_input_delay();
  return static_cast<uint32_t>(std::max(limit * slack / kMaxInputDelay, kMinCopyBlockLimit));
}

uint32_t Scheduler::get_copy_receive_limit() const { return scale_to_load(2 * kRepairBlockLimit); }

uint32_t Scheduler::get_copy_limit(bool is_repair) const {
  return is_repair ? std::max(scale_to_load(kRepairBlockLimit), kMinRepairBlockLimit)
                   : scale_to_load(kMoveBlockLimit);
}

size_t Scheduler::get_fetch_limit(bool is_repair, size_t source_count) const {
  return std::min<size_t>(get_copy_limit(is_repair), get_copy_receive_limit() / source_count + 1);
}

}  // namespace symblock
