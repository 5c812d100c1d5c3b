#include "controller/destage_scheduler.hpp"

#include <algorithm>

#include "controller/shard_context.hpp"
#include "controller/slice_home.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxInFlightBlockCount = 2048;
// Without pressure, a small limit keeps destage from delaying host requests.
constexpr size_t kMaxBackgroundBlockCount = 256;
constexpr double kPressureHysteresis = 0.02;

}  // namespace

DestageScheduler::DestageScheduler(ShardContext& context)
    : context_(context), age_cursor_time_(context.reactor.get_time()) {}

DestageScheduler::~DestageScheduler() = default;

void DestageScheduler::enqueue(SliceHome& home, bool is_urgent) {
  queue_.insert(is_urgent ? queue_.begin() : queue_.end(), &home);
}

void DestageScheduler::handle_batch_end(size_t block_count) {
  in_flight_block_count_ -= block_count;
  should_check_pressure_ = true;
}

void DestageScheduler::handle_tick() {
  should_check_pressure_ = true;
  start_age_passes();
}

// A cursor crosses the key space once per max_dirty_age, and each slice that it reaches destages
// all of its dirty blocks. That bounds their age and spreads the work evenly over time.
void DestageScheduler::start_age_passes() {
  const Timestamp now = context_.reactor.get_time();
  const Duration elapsed = now - std::exchange(age_cursor_time_, now);
  const Duration period = context_.options.max_dirty_age;
  const RoutingKey distance =
      elapsed >= period ? UINT64_MAX : UINT64_MAX / period.count() * elapsed.count();
  const auto& homes = context_.slices.get_homes();
  const size_t first_index =
      std::ranges::lower_bound(homes, age_cursor_, {}, &SliceHome::get_first_key) - homes.begin();
  for (size_t count = 0; count < homes.size(); ++count) {
    SliceHome& home = *homes[(first_index + count) % homes.size()];
    if (home.get_first_key() - age_cursor_ >= distance) break;
    home.start_age_pass();
  }
  age_cursor_ += distance;
}

void DestageScheduler::run() {
  const auto& arena = context_.cache.arena;
  const double threshold =
      context_.options.destage_threshold - (is_under_pressure_ ? kPressureHysteresis : 0);
  const bool was_under_pressure =
      std::exchange(is_under_pressure_, static_cast<double>(arena.get_used_count()) >
                                            threshold * static_cast<double>(arena.get_capacity()));
  if (is_under_pressure_ && !was_under_pressure) should_check_pressure_ = true;

  while (in_flight_block_count_ < kMaxInFlightBlockCount) {
    if (queue_.empty() && !(should_check_pressure_ && start_pressure_pass())) break;
    const HomePointer home = queue_.front();
    if (in_flight_block_count_ >= kMaxBackgroundBlockCount && !home->is_closed() &&
        !home->is_destage_pressing()) {
      // Only the homes with a pressing need are behind this one, or none.
      const auto pressing = std::ranges::find_if(queue_, [](const HomePointer& other) {
        return other->is_closed() || other->is_destage_pressing();
      });
      if (pressing == queue_.end()) {
        if (should_check_pressure_ && start_pressure_pass()) continue;
        break;
      }
      std::iter_swap(queue_.begin(), pressing);
      continue;
    }
    queue_.pop_front();
    if (!home->is_closed()) in_flight_block_count_ += home->send_destage_batch();
  }
}

// Takes the homes in turn, and from each the quarter of its dirty blocks that was written longest
// ago, so blocks that are being rewritten stay in the cache.
bool DestageScheduler::start_pressure_pass() {
  const auto& homes = context_.slices.get_homes();
  for (size_t count = 0; count < homes.size(); ++count) {
    SliceHome& home = *homes[next_pressure_index_++ % homes.size()];
    const size_t block_count = std::min<size_t>(home.get_dirty_count() / 4 + 1, kBlocksPerExtent);
    if (home.is_destage_pressing() && home.start_destage_pass(block_count)) return true;
  }
  should_check_pressure_ = false;
  return false;
}

}  // namespace symblock
