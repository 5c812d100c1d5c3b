#include "nbd/write_order.hpp"

#include <utility>

#include "base/test_hooks.hpp"

namespace symblock::nbd {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(1);
// The writes of the current epoch have finished two epochs later. Two more cover a connection that
// has stopped reading: it starts its queued writes as soon as it can, and only then learns that its
// client is gone.
constexpr uint64_t kHeldEpochCount = 4;

}  // namespace

void WriteOrder::post_to_peers(const auto& task) {
  const auto [first, last] = registry_.peers_.equal_range(registration_->first);
  for (auto peer = first; peer != last; ++peer) {
    if (peer == registration_) continue;
    peer->second.reactor->post([task, weak_order = peer->second.order] {
      if (const auto order = weak_order.lock()) task(*order);
    });
  }
}

std::shared_ptr<WriteOrder> WriteOrder::create(Registry& registry, Reactor& reactor,
                                               VolumeId volume_id) {
  auto order = std::make_shared<WriteOrder>(registry, reactor);
  // Under one lock, so that a connection waits only for older ones and no wait is circular.
  const std::scoped_lock lock(registry.mutex_);
  order->registration_ = registry.peers_.emplace(volume_id, Peer{&reactor, order});
  std::weak_ptr<void> awaited;
  if (is_rule_enabled("nbd.order_new_connection")) {
    const Barrier barrier = std::make_shared<char>();
    order->post_to_peers([barrier](WriteOrder& peer) { peer.hold_barrier(barrier); });
    awaited = barrier;
  }
  order->await_barrier(std::move(awaited));
  return order;
}

WriteOrder::~WriteOrder() {
  const std::scoped_lock lock(registry_.mutex_);
  registry_.peers_.erase(registration_);
}

void WriteOrder::set_input_pending(bool is_pending) {
  if (is_pending == pending_input_epoch_.has_value()) return;
  if (is_pending) {
    pending_input_epoch_ = start_write();
  } else {
    finish_write(*std::exchange(pending_input_epoch_, std::nullopt));
  }
}

void WriteOrder::handle_close() {
  set_input_pending(false);
  if (current_write_count_ + previous_write_count_ == 0) return;
  if (!is_rule_enabled("nbd.order_closed_connection")) return;
  record_probe("nbd.closed_with_unfinished_writes");
  const Barrier barrier = std::make_shared<char>();
  hold_barrier(barrier);
  const std::scoped_lock lock(registry_.mutex_);
  post_to_peers(
      [awaited = std::weak_ptr<void>(barrier)](WriteOrder& peer) { peer.await_barrier(awaited); });
}

void WriteOrder::hold_barrier(Barrier barrier) {
  held_barriers_.push_back({std::move(barrier), epoch_ + kHeldEpochCount});
  start_timer();
}

void WriteOrder::await_barrier(std::weak_ptr<void> barrier) {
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
  std::erase_if(held_barriers_,
                [this](const HeldBarrier& held) { return held.release_epoch <= epoch_; });
  std::erase_if(awaited_barriers_, [](const auto& barrier) { return barrier.expired(); });
  if (held_barriers_.empty() && awaited_barriers_.empty()) timer_.reset();
}

}  // namespace symblock::nbd
