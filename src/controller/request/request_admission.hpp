// A shard's requesters: the validation of their requests, their credits, and the replies to them.
#pragma once

#include <tsl/robin_map.h>

#include <vector>

#include "base/prefetch_entry.hpp"
#include "controller/request/request.hpp"
#include "wire/messenger.hpp"

namespace symblock {

struct ShardContext;

class RequestAdmission {
 public:
  explicit RequestAdmission(ShardContext& context) : context_(context) {}

  void prefetch_requester(ChannelId channel_id) const { prefetch_entry(requesters_, channel_id); }
  [[nodiscard]] ReplyTarget make_reply_target(const Channel& channel,
                                              const IoRequest& header) const;
  // Returns false if the request violates the protocol.
  bool charge_credits(Channel& channel, const ReplyTarget& reply, const IoRequest& header);
  [[nodiscard]] static IoStatus validate_request(const Request& request);
  // Adds the credits to `reply`. Returns the `body_size` bytes after it for the caller to fill, or
  // null if the requester is gone.
  std::byte* send_reply(const ReplyTarget& target, IoReply reply, size_t body_size);

  void handle_close(Channel& channel);
  void announce_map_to_hosts();
  void finish_batch() {
    if (!unnotified_hosts_.empty()) send_map_notices();
  }
  void handle_tick();

  // The requester must be connected.
  [[nodiscard]] Channel& get_channel(const ReplyTarget& target) const {
    return *requesters_.at(target.channel_id).channel;
  }
  [[nodiscard]] size_t get_held_bytes(const Channel& channel) const;
  // Whether the unanswered requests of a host's connection leave less than half of its credit.
  [[nodiscard]] bool is_connection_half_full(const ReplyTarget& target) const {
    const auto entry = requesters_.find(target.channel_id);
    return entry != requesters_.end() && entry->second.cost > kMaxConnectionCost / 2;
  }
  [[nodiscard]] bool is_connected(const ReplyTarget& target) const {
    return requesters_.contains(target.channel_id);
  }

 private:
  struct Requester {
    Channel* channel = nullptr;
    uint32_t request_count = 0;
    uint32_t cost = 0;
    bool is_host = false;
    bool needs_map_notice = false;
    uint32_t connection_credit = kInitialCredit;  // In the last reply.
    uint32_t old_request_count =
        0;  // The unanswered ones that had arrived by cutoff_microseconds_.
  };

  void add_credits(Requester& requester, const ReplyTarget& target, IoReply& reply);
  void record_host_reply(Requester& requester, const ReplyTarget& target, IoStatus status);
  void count_stalled_requests();
  void send_map_notices();

  ShardContext& context_;
  tsl::robin_map<ChannelId, Requester, IntegerHash> requesters_;
  std::vector<ChannelId> unnotified_hosts_;
  int64_t cutoff_microseconds_ = 0;
  Timestamp next_stall_check_time_{};
};

}  // namespace symblock
