#include "nbd/write_order.hpp"

#include <ranges>

#include "base/test_hooks.hpp"

namespace symblock::nbd {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(1);
constexpr Duration kRevocationTimeout = std::chrono::seconds(3);
// The writes of the current epoch have finished two epochs later.
constexpr uint64_t kHeldEpochCount = 2;

auto select_peers(const auto& table, VolumeId volume_id) {
  const auto [first, last] = table.equal_range(volume_id);
  return std::ranges::subrange(first, last) | std::views::values;
}

// Runs `task(WriteOrder&)` on the peer's thread.
void post_to_peer(const auto& peer, const auto& task) {
  peer.reactor->post([task, weak_order = peer.order] {
    if (const auto order = weak_order.lock()) task(*order);
  });
}

}  // namespace

// A handshake ends after its attach_version is committed, so a connection cannot replace one with
// the same or a higher version.
AwaitedBarrier WriteOrder::Registry::start_barrier(VolumeId volume_id, MapVersion attach_version,
                                                   bool may_deadlock) {
  const Barrier barrier = std::make_shared<char>();
  for (const Peer& peer : select_peers(peers_, volume_id)) {
    if (attach_version != 0 && peer.attach_version >= attach_version) continue;
    post_to_peer(peer, [=](WriteOrder& order) { order.hold_barrier(barrier, may_deadlock); });
  }
  return barrier;
}

// A circular wait needs a connection without a version, and enters its server from another one.
AwaitedBarrier WriteOrder::Registry::start_remote_barrier(VolumeId volume_id,
                                                          MapVersion attach_version) {
  const std::scoped_lock lock(mutex_);
  const auto is_unordered = [](const Peer& peer) { return peer.attach_version == 0; };
  return start_barrier(
      volume_id, attach_version,
      attach_version == 0 || std::ranges::any_of(select_peers(peers_, volume_id), is_unordered));
}

std::shared_ptr<WriteOrder> WriteOrder::create(Registry& registry, Reactor& reactor,
                                               VolumeId volume_id, MapVersion attach_version,
                                               InputMeasure measure_input) {
  auto order = std::make_shared<WriteOrder>(registry, reactor, std::move(measure_input));
  // Under one lock, so that no wait within the server is circular.
  const std::scoped_lock lock(registry.mutex_);
  if (is_rule_enabled("nbd.order_new_connection")) {
    order->await_barrier(registry.start_barrier(volume_id, attach_version, /*may_deadlock=*/false));
  }
  order->registration_ = registry.peers_.emplace(volume_id, Peer{&reactor, order, attach_version});
  return order;
}

WriteOrder::~WriteOrder() {
  const std::scoped_lock lock(registry_.mutex_);
  registry_.peers_.erase(registration_);
}

void WriteOrder::handle_close() {
  input_state_ = InputState::kEnded;
  if (current_write_count_ + previous_write_count_ == 0) return;
  if (!is_rule_enabled("nbd.order_closed_connection")) return;
  record_probe("nbd.closed_with_unfinished_writes");
  const Barrier barrier = std::make_shared<char>();
  hold_barrier(barrier, /*may_deadlock=*/false);
  const std::scoped_lock lock(registry_.mutex_);
  for (const Peer& peer : select_peers(registry_.peers_, registration_->first)) {
    post_to_peer(peer, [awaited = AwaitedBarrier(barrier)](WriteOrder& order) {
      order.await_barrier(awaited);
    });
  }
}

void WriteOrder::hold_barrier(Barrier barrier, bool may_deadlock) {
  const uint64_t end_position = input_state_ == InputState::kEnded ? 0 : measure_input_();
  held_barriers_.push_back({std::move(barrier), end_position, may_deadlock});
  advance_barrier(held_barriers_.back());
  start_timer();
}

void WriteOrder::advance_barrier(HeldBarrier& held) {
  if (held.release_epoch) return;
  if (input_state_ != InputState::kEnded &&
      std::max(command_position_, revoked_position_) < held.end_position) {
    if (input_state_ == InputState::kAwaitsClient || (held.may_deadlock && has_held_write())) {
      held.stall_time += kTickInterval;
    }
    if (held.stall_time < kRevocationTimeout) return;
    record_probe("nbd.input_revoked");
    revoke_input(held.end_position);
  }
  held.release_epoch = epoch_ + kHeldEpochCount;
}

void WriteOrder::await_barrier(AwaitedBarrier barrier) {
  if (barrier.expired()) return;
  awaited_barriers_.push_back(std::move(barrier));
  start_timer();
}

void WriteOrder::start_timer() {
  if (timer_ == nullptr) timer_ = reactor_.add_timer(kTickInterval, [this] { handle_tick(); });
}

void WriteOrder::handle_tick() {
  if (previous_write_count_ == 0) {
    previous_write_count_ = std::exchange(current_write_count_, 0);
    ++epoch_;
  }
  for (HeldBarrier& held : held_barriers_) advance_barrier(held);
  std::erase_if(held_barriers_,
                [this](const HeldBarrier& held) { return held.release_epoch == epoch_; });
  std::erase_if(awaited_barriers_, [](const auto& barrier) { return barrier.expired(); });
  if (held_barriers_.empty() && awaited_barriers_.empty()) timer_.reset();
}

}  // namespace symblock::nbd
