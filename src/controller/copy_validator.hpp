// Ends a recovery whose dirty blocks do not fit in the pool. A destage would let the pool keep the
// higher version of each block. Instead, the home compares the versions itself.
#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "controller/home_context.hpp"

namespace symblock {

class CopyValidator {
 public:
  explicit CopyValidator(HomeContext& home) : home_(home) {}

  // Call it while the slice is recovering.
  void advance_validation();

 private:
  using BlockVersion = std::pair<BlockAddress, WriteVersion>;
  enum class ValidationState : uint8_t { kIdle, kComparing, kFailed, kProposed };

  // Whether a full pool has refused a write, two replicas serve, and the copy has no deletion or
  // part of a write across slices.
  [[nodiscard]] bool can_start() const;
  void start_attempt();
  // Returns false unless `records`, from kPoolRecover, are all completion records.
  [[nodiscard]] bool add_completions(ByteSpan records);
  void request_version(const BlockVersion& block);
  // Returns false if the pool has replaced a block of an uncommitted record.
  [[nodiscard]] bool compare_version(const BlockVersion& block, ByteSpan reply);
  // Returns a callback that fails the attempt unless `handle_body` accepts the reply.
  PoolClient::Callback bind_reply(std::function<bool(ByteSpan)> handle_body);
  void record_request(bool is_sent);

  HomeContext& home_;
  ValidationState state_ = ValidationState::kIdle;
  MapVersion pool_epoch_ = 0;  // Of the attempt.
  std::vector<BlockVersion> unchecked_blocks_;
  size_t in_flight_count_ = 0;
  Timestamp retry_time_{};
};

}  // namespace symblock
