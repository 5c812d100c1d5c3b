// Answers the OverwriteConfirmer of another replica, and copies the overwrites that block its
// writes.
#pragma once

#include "pool/catch_up.hpp"

namespace symblock::pool {

class OverwriteCompleter {
 public:
  OverwriteCompleter(PullResources& resources, CatchUp& catch_up)
      : resources_(resources), context_(resources.context), catch_up_(catch_up) {}

  // Returns false for a malformed request.
  bool handle_request(const RequestOrigin& origin, ByteSpan body);

 private:
  Task<> confirm_overwrites(RequestOrigin origin, ConfirmRequest request,
                            std::vector<StoredBlock> blocks);
  [[nodiscard]] bool has_replaced(const StoredBlock& block) const;
  // Makes this replica copy the writes of origin.sender. Returns true if it will not be in sync
  // before that, so that no undo can return to one of its current versions.
  bool request_copy(const RequestOrigin& origin, uint32_t base_index);
  Task<> copy_writes(PullOptions options, ShardId source);

  PullResources& resources_;
  ShardContext& context_;
  CatchUp& catch_up_;
  std::set<std::pair<uint32_t, ShardId>> running_pulls_;  // Their base indexes and sources.
};

}  // namespace symblock::pool
