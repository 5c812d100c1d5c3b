#include "controller/home/held_writes.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

namespace symblock {
namespace {

bool contains_bytes(const IoRequest& outer, const IoRequest& inner) {
  return outer.offset <= inner.offset && inner.offset + inner.length <= outer.offset + outer.length;
}

}  // namespace

void HeldWriteDeleter::operator()(HeldWrite* write) const { delete write; }

HeldWrite::HeldWrite(HeldWrites& writes, Request& request, const BlockRange& range)
    : writes_(writes), request_(request), range_(range), neighbors_(range.block_count) {}

HeldWrite::~HeldWrite() { writes_.remove_write(*this); }

HeldWrites::~HeldWrites() {
  RequestQueue requests;
  close(requests);
}

void HeldWrites::close(RequestQueue& requests) {
  is_closed_ = true;
  // In arrival order, which the next home keeps.
  const auto release_position = [&](Request& request) {
    const bool was_suspended = is_suspended(request);
    request.hold = nullptr;
    if (!was_suspended) return;
    request.reservation = nullptr;
    requests.push_back(request);
  };
  for_each_write(release_position);
  for_each_part(release_position);
}

bool HeldWrites::has_overlap(const BlockRange& range) const {
  if (empty()) return false;
  for (uint64_t block = range.first_block; block < range.get_end_block(); ++block) {
    if (last_writes_.contains({range.volume_id, block})) return true;
  }
  return false;
}

HeldWrite& HeldWrites::add_request(Request& request, const BlockRange& range) {
  SYMBLOCK_CHECK(!request.hold && range.block_count <= kBlocksPerExtent);
  ++home_.shard.metrics.held_write_count;
  request.hold.reset(new HeldWrite(*this, request, range));
  HeldWrite& write = *request.hold;
  (request.is_part() ? parts_ : writes_).push_back(write);
  for (uint64_t block = range.first_block; block < range.get_end_block(); ++block) {
    HeldWrite* previous = std::exchange(last_writes_[{range.volume_id, block}], &write);
    if (previous == nullptr) continue;
    write.get_neighbors(block).previous = previous;
    previous->get_neighbors(block).next = &write;
    ++write.queued_block_count_;
  }
  return write;
}

void HeldWrites::add_write(Request& request, bool needs_challenge) {
  HeldWrite& write = add_request(request, request.get_range());
  if (!needs_challenge) return;
  write.challenge_.emplace(home_.shard, request,
                           [this, &write](PendingChallenge::State) { wake_write(write); });
}

void HeldWrites::add_lock_request(Request& request, const BlockRange& range) {
  record_probe("controller.lock_request_held");
  add_request(request, range).takes_lock_ = true;
}

void HeldWrites::remove_write(HeldWrite& write) {
  Counter& held_count = home_.shard.metrics.held_write_count;
  held_count = held_count - 1;
  if (write.is_suspended_) write.request_.queue_hook.unlink();
  for (uint64_t block = write.range_.first_block; block < write.range_.get_end_block(); ++block) {
    const auto [previous, next] = write.get_neighbors(block);
    if (previous != nullptr) previous->get_neighbors(block).next = next;
    if (next != nullptr) {
      next->get_neighbors(block).previous = previous;
      if (previous == nullptr && --next->queued_block_count_ == 0) wake_write(*next);
    } else if (previous != nullptr) {
      last_writes_[{write.range_.volume_id, block}] = previous;
    } else {
      last_writes_.erase({write.range_.volume_id, block});
    }
  }
}

std::optional<HeldWrites::RequestList> HeldWrites::list_covered_requests(const Request& request) {
  HeldWrite& write = *request.hold;
  if (write.is_unanswered() || write.has_failed()) return std::nullopt;
  RequestList requests;
  if (write.queued_block_count_ == 0) return requests;
  if (write.takes_lock_ || !is_rule_enabled("cover_held_writes")) return std::nullopt;
  for (uint64_t block = write.range_.first_block; block < write.range_.get_end_block(); ++block) {
    for (HeldWrite* other = write.get_neighbors(block).previous; other != nullptr;
         other = other->get_neighbors(block).previous) {
      if (block != std::max(other->range_.first_block, write.range_.first_block)) continue;
      if (other->takes_lock_ || !other->is_suspended_ || requests.size() == kMaxCoveredCount ||
          (!contains_bytes(request.header, other->request_.header) &&
           is_rule_enabled("cover_only_contained_writes"))) {
        return std::nullopt;
      }
      requests.push_back(&other->request_);
    }
  }
  return requests;
}

void HeldWrites::suspend_request(Request& request) {
  HeldWrite& write = *request.hold;
  request.retain_payload();
  write.is_suspended_ = true;
  waiting_requests_.push_back(request);
  if (write.has_failed()) wake_write(write);
}

void HeldWrites::wake_write(HeldWrite& write) {
  if (!write.is_suspended_ || write.is_unanswered() || is_closed_) return;
  write.request_.queue_hook.unlink();
  ready_requests_.push_back(write.request_);
  home_.schedule_run();
}

Request* HeldWrites::take_ready_request() {
  if (ready_requests_.empty()) return nullptr;
  Request& request = ready_requests_.front();
  ready_requests_.pop_front();
  request.hold->is_suspended_ = false;
  return &request;
}

}  // namespace symblock
