#include "frontend/write_order.hpp"

#include <ranges>

#include "base/test_hooks.hpp"

namespace symblock {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(1);
// A wait for a barrier leaves a client this long for each further piece of its input.
constexpr Duration kMinClientTime = std::chrono::milliseconds(100);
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
void WriteOrder::Registry::start_barrier(VolumeId volume_id, MapVersion attach_version,
                                         const Barrier& barrier) {
  for (const Peer& peer : select_peers(peers_, volume_id)) {
    if (peer.attach_version >= attach_version) continue;
    post_to_peer(peer, [=](WriteOrder& order) { order.hold_barrier(barrier); });
  }
}

void WriteOrder::Registry::announce_writes(VolumeId volume_id, const Peer* source,
                                           const std::vector<WriteRange>& ranges,
                                           const Barrier& barrier) {
  for (const Peer& peer : select_peers(peers_, volume_id)) {
    if (&peer == source) continue;
    post_to_peer(peer, [=](WriteOrder& order) { order.handle_announcement_(ranges, barrier); });
  }
}

void WriteOrder::Registry::handle_remote_request(const BarrierMessage& request,
                                                 const Barrier& barrier) {
  const std::scoped_lock lock(mutex_);
  if (request.sequence == 0)
    return start_barrier(request.volume_id, request.attach_version, barrier);
  announce_writes(request.volume_id, nullptr, request.ranges, barrier);
}

void WriteOrder::Registry::add_session(SessionId id) {
  const std::scoped_lock lock(mutex_);
  session_ids_.insert(id);
}

void WriteOrder::Registry::remove_session(SessionId id) {
  const std::scoped_lock lock(mutex_);
  session_ids_.erase(id);
}

bool WriteOrder::Registry::has_session(SessionId id) {
  const std::scoped_lock lock(mutex_);
  return session_ids_.contains(id);
}

std::shared_ptr<WriteOrder> WriteOrder::create(Registry& registry, Reactor& reactor,
                                               const Attachment& attachment,
                                               InputMeasure measure_input) {
  auto order = std::make_shared<WriteOrder>(registry, reactor, std::move(measure_input));
  if (!attachment.is_writable) return order;
  const std::scoped_lock lock(registry.mutex_);
  for (const Peer& peer : select_peers(registry.peers_, attachment.volume_id)) {
    ++*peer.sibling_count;
    ++order->sibling_count_;
  }
  if (order->has_siblings() && is_rule_enabled("nbd.order_new_connection")) {
    const Barrier barrier = std::make_shared<char>();
    registry.start_barrier(attachment.volume_id, attachment.since_version, barrier);
    order->await_barrier(barrier);
  }
  order->registration_ = registry.peers_.emplace(
      attachment.volume_id,
      Peer{&reactor, order, attachment.since_version, &order->sibling_count_});
  return order;
}

WriteOrder::~WriteOrder() {
  if (!registration_) return;
  const std::scoped_lock lock(registry_.mutex_);
  for (const Peer& peer : select_peers(registry_.peers_, (*registration_)->first)) {
    --*peer.sibling_count;
  }
  registry_.peers_.erase(*registration_);
}

void WriteOrder::announce_writes(const std::vector<WriteRange>& ranges, const Barrier& barrier) {
  if (!registration_) return;
  const std::scoped_lock lock(registry_.mutex_);
  const auto& [volume_id, peer] = **registration_;
  registry_.announce_writes(volume_id, &peer, ranges, barrier);
}

void WriteOrder::hold_barrier(Barrier barrier) {
  const uint64_t end_position = input_state_ == InputState::kEnded ? 0 : measure_input_();
  held_barriers_.push_back({std::move(barrier), end_position, reactor_.get_time()});
  advance_barrier(held_barriers_.back());
  start_timer();
}

void WriteOrder::advance_barrier(HeldBarrier& held) {
  if (held.release_epoch) return;
  if (input_state_ != InputState::kEnded &&
      std::max({command_position_, revoked_position_, overtaken_position_}) < held.end_position) {
    const Timestamp now = reactor_.get_time();
    const Duration elapsed_time = now - std::exchange(held.check_time, now);
    // The wait for a barrier counts too, or the stalls of several connections would add up.
    if (input_state_ != InputState::kAwaitsServer) held.stall_time += elapsed_time;
    if (input_state_ == InputState::kAwaitsClient) held.client_time += elapsed_time;
    const uint64_t input_position = measure_input_();
    const bool has_new_input = std::exchange(held.input_position, input_position) != input_position;
    if (input_state_ == InputState::kAwaitsBarrier || has_new_input) {
      held.stall_time = std::min(held.stall_time, kClientStallTimeout - kMinClientTime);
    }
    if (std::max(held.stall_time, held.client_time) < kClientStallTimeout) return;
    record_probe("nbd.input_overtaken");
    overtaken_position_ = held.end_position;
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

}  // namespace symblock
