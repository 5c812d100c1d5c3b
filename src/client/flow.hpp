// The host's end of a flow: the reads, or the writes and flushes, of one volume on one connection.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/intrusive_list.hpp"
#include "client/operation.hpp"

namespace symblock {

struct Flow {
  using Key = std::pair<VolumeId, bool>;

  Key key;  // In its link.
  uint32_t outstanding_cost = 0;
  uint32_t credit = 0;
  uint64_t credit_expiry_tick = 0;
  ListHook ready_hook;
  // The last request had kIoNeedsCredit. A flow stops only after it has told the shard.
  bool needs_credit = false;
  OperationList waiting;  // Oldest first.

  [[nodiscard]] bool can_send() const {
    return !waiting.empty() &&
           (!needs_credit || outstanding_cost < credit || outstanding_cost == 0);
  }

  [[nodiscard]] uint16_t get_flags() const {
    return (needs_credit ? kIoNeedsCredit : 0) | (waiting.empty() ? 0 : kIoHasBacklog);
  }

  void enqueue_operation(ClientOperation& operation) {
    auto position = waiting.end();
    if (!waiting.empty() && is_older(operation, waiting.back())) {
      // A retry. Only other retries are older, so the search is short.
      position = std::ranges::find_if_not(
          waiting, [&](const ClientOperation& other) { return is_older(other, operation); });
    }
    waiting.insert(position, operation);
  }
};

}  // namespace symblock
