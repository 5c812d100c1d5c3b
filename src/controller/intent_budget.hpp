// Limits a shard's intents to a share of its cache, because control blocks cannot be evicted.
#pragma once

#include <cstddef>

#include "controller/request.hpp"

namespace symblock {

class IntentBudget {
 public:
  explicit IntentBudget(size_t slot_count) : max_count_(slot_count / kSlotsPerIntent + 1) {}

  // Returns whether `request` may start an intent. The last free one is reserved for the oldest
  // request that was refused, or a busy home would take each that it frees.
  bool try_reserve(const Request& request) {
    const bool is_oldest = reserving_request_ == nullptr ||
                           !reserving_request_->is_older_than(request) ||
                           !is_rule_enabled("reserve_intent");
    if (count_ + (is_oldest ? 0 : 1) < max_count_) return true;
    if (is_oldest) reserving_request_ = &request;
    return false;
  }
  void cancel_reservation(const Request& request) {
    if (reserving_request_ == &request) reserving_request_ = nullptr;
  }

  // Resumed intents may exceed the limit.
  void add_intents(size_t count) { count_ += count; }
  void remove_intents(size_t count) { count_ -= count; }

 private:
  static constexpr size_t kSlotsPerIntent = 128;

  size_t max_count_;
  size_t count_ = 0;
  const Request* reserving_request_ = nullptr;
};

}  // namespace symblock
