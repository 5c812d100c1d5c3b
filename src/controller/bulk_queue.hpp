// Spreads large requests over event loop batches, so that small ones do not wait behind them.
#pragma once

#include <cstdint>

#include "controller/request.hpp"

namespace symblock {

// A read or a write of more blocks than this is a bulk request.
inline constexpr uint32_t kMaxSmallBlockCount = 16;
// A batch starts no more bulk requests after this many of their blocks, and a mirror link takes no
// bulk record while this many blocks of others are unacknowledged.
inline constexpr uint32_t kBulkBlockLimit = 256;

class BulkQueue {
 public:
  // Returns true if `request` must wait for a later batch. The queue then holds it.
  bool try_defer(Request& request) {
    const IoOperation operation = request.header.operation;
    if (request.block_count <= kMaxSmallBlockCount ||
        (operation != IoOperation::kRead && operation != IoOperation::kWrite)) {
      return false;
    }
    if (requests_.empty() && try_charge(request)) return false;
    request.retain_payload();
    requests_.push_back(request);
    return true;
  }

  // Ends a batch: calls `start(Request&)` for the requests that still fit in it. Returns whether
  // others remain.
  bool finish_batch(auto&& start) {
    while (!requests_.empty() && try_charge(requests_.front())) {
      Request& request = requests_.front();
      requests_.pop_front();
      start(request);
    }
    batch_block_count_ = 0;
    return !requests_.empty();
  }

 private:
  bool try_charge(const Request& request) {
    if (batch_block_count_ >= kBulkBlockLimit) return false;
    batch_block_count_ += request.block_count;
    return true;
  }

  RequestQueue requests_;
  uint32_t batch_block_count_ = 0;
};

}  // namespace symblock
