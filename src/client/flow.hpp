// The host's end of a flow: the reads, or the writes and flushes, of one volume on one connection.
#pragma once

#include <tsl/robin_map.h>

#include <algorithm>
#include <cstdint>

#include "base/hash.hpp"
#include "base/intrusive_list.hpp"
#include "base/object_pool.hpp"
#include "client/operation.hpp"

namespace symblock {

struct Flow {
  uint64_t key = 0;  // In its FlowTable.
  uint32_t outstanding_cost = 0;
  uint32_t credit = 0;
  uint64_t credit_expiry_tick = 0;
  ListHook ready_hook;
  uint32_t turn_cost = 0;    // Of the requests that it has sent in its current turn.
  uint32_t flush_count = 0;  // In flight.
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

// The flows of one connection. With many volumes, most requests add a flow and erase it again.
class FlowTable {
 public:
  explicit FlowTable(ObjectPool<Flow>& pool) : pool_(pool) {}

  Flow& get_or_add_flow(VolumeId volume_id, bool has_reads) {
    const uint64_t key = uint64_t{volume_id} << 1 | (has_reads ? 1U : 0U);
    if (has_inline_flow_ && inline_flow_.key == key) return inline_flow_;
    if (!has_inline_flow_ && (flows_.empty() || !flows_.contains(key))) {
      has_inline_flow_ = true;
      return inline_flow_ = {.key = key};
    }
    Flow*& flow = flows_[key];
    if (flow == nullptr) {
      flow = &pool_.acquire();
      *flow = {.key = key};
    }
    return *flow;
  }
  void for_each_flow(const auto& visit) {
    if (has_inline_flow_) visit(inline_flow_);
    if (flows_.empty()) return;
    for (const auto& [key, flow] : flows_) visit(*flow);
  }

  // An erased flow must have no waiting operation.
  void erase_flow(Flow& flow) {
    if (&flow != &inline_flow_) flows_.erase(flow.key);
    release_flow(flow);
  }
  void erase_flows(const auto& is_erased) {
    if (has_inline_flow_ && is_erased(inline_flow_)) release_flow(inline_flow_);
    for (auto entry = flows_.begin(); entry != flows_.end();) {
      if (is_erased(*entry->second)) {
        release_flow(*entry->second);
        entry = flows_.erase(entry);
      } else {
        ++entry;
      }
    }
  }

 private:
  void release_flow(Flow& flow) {
    flow.ready_hook.unlink();
    if (&flow == &inline_flow_) {
      has_inline_flow_ = false;
    } else {
      pool_.release(flow);
    }
  }

  // Most connections have one request at a time, whose flow then costs no further cache miss.
  bool has_inline_flow_ = false;
  Flow inline_flow_;
  ObjectPool<Flow>& pool_;
  tsl::robin_map<uint64_t, Flow*, IntegerHash> flows_;
};

}  // namespace symblock
