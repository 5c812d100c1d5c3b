// Ends a recovery that cannot destage, because the pool is full or has only one replica. A destage
// would let the pool keep the higher version of each block. Instead, the home compares the
// versions.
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

  [[nodiscard]] bool can_start() const;
  void start_attempt();
  // Returns false if `records`, from kPoolRecover, have a lock or an intent that the copy lacks.
  [[nodiscard]] bool add_completions(ByteSpan records);
  void request_version(const BlockVersion& block);
  // Returns false if the pool has replaced a block that the copy cannot drop.
  [[nodiscard]] bool compare_version(const BlockVersion& block, ByteSpan reply);
  // Whether the copy has `block` or a newer version of it, committed or logged.
  [[nodiscard]] bool is_version_known(const BlockVersion& block) const;
  // Returns a callback that fails the attempt unless `handle_body` accepts the reply.
  PoolClient::Callback bind_reply(std::function<bool(ByteSpan)> handle_body);
  void record_request(bool is_sent);

  HomeContext& home_;
  ValidationState state_ = ValidationState::kIdle;
  MapVersion pool_epoch_ = 0;  // Of the attempt.
  bool has_conflict_ = false;  // The pool had something at pool_epoch_ that only a destage merges.
  std::vector<BlockVersion> unchecked_blocks_;
  size_t in_flight_count_ = 0;
  Timestamp retry_time_{};
};

}  // namespace symblock
