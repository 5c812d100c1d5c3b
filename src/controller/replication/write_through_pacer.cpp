#include "controller/replication/write_through_pacer.hpp"

#include <utility>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

namespace symblock {
namespace {

constexpr Duration kPoolSendInterval = std::chrono::milliseconds(2);

}  // namespace

WriteThroughPacer::WriteThroughPacer(ShardContext& context)
    : context_(context), alarm_(context.reactor.create_alarm([this] { wake_homes(); })) {}

WriteThroughPacer::~WriteThroughPacer() = default;

bool WriteThroughPacer::try_send(SliceHome& home) {
  if (home.has_mirror() || !home.slice.syncing || !is_rule_enabled("pace_write_through")) {
    return true;
  }
  const Timestamp now = context_.reactor.get_time();
  // A host with one request at a time never waits.
  if (now >= send_time_ + kPoolSendInterval ||
      (waiting_homes_.empty() && context_.pool.is_idle())) {
    send_time_ = now;
  }
  if (now == send_time_) return true;
  if (waiting_homes_.empty()) alarm_->set_deadline(send_time_ + kPoolSendInterval);
  if (waiting_homes_.empty() || waiting_homes_.back() != &home) waiting_homes_.emplace_back(&home);
  return false;
}

void WriteThroughPacer::wake_homes() {
  send_time_ = context_.reactor.get_time();
  for (const HomePointer& home : std::exchange(waiting_homes_, {})) home->schedule_run();
}

}  // namespace symblock
