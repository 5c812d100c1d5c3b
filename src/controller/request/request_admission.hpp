// A shard's requesters. It validates each request, checks its grant, and only then charges it to
// the credits and the memory budget, until its reply.
#pragma once

#include <tsl/robin_map.h>

#include <memory>
#include <vector>

#include "base/log_limiter.hpp"
#include "base/prefetch_entry.hpp"
#include "controller/request/memory_budget.hpp"
#include "wire/messenger.hpp"

namespace symblock {

struct ShardContext;

struct Requester {
  std::unique_ptr<MemoryAccount> account;
  uint32_t request_count = 0;
  uint32_t cost = 0;
  bool is_host = false;
  bool needs_map_notice = false;
  uint32_t connection_credit = kInitialCredit;  // In the last reply.
  uint32_t old_request_count = 0;  // The unanswered ones that had arrived by the cutoff.
};

// Valid while the request's message is handled.
struct RequestArrival {
  Requester* requester = nullptr;  // Null if the request violates the protocol.
  ReplyTarget reply;
  bool has_memory = false;  // From a reservation, or from the start of its frame.
};

class RequestAdmission final : private MemoryBudgetHandler {
 public:
  explicit RequestAdmission(ShardContext& context);

  void prefetch_requester(ChannelId channel_id) const { prefetch_entry(requesters_, channel_id); }
  void prefetch_account(ChannelId channel_id) const {
    const auto entry = requesters_.find(channel_id);
    if (entry != requesters_.end()) prefetch_object(entry->second.account.get());
  }
  // See MessageHandler::accept_large_request. Answers a request that it does not accept.
  bool accept_large_request(Channel& channel, const FrameHeader& frame, const IoRequest& header);
  // For each request and ping. Until it is charged, its reply affects no other request.
  RequestArrival receive_request(Channel& channel, const Message& message, const IoRequest& header);
  // Validates and charges `request`, and sets its `reply`. Returns false if the caller must release
  // it, because it is answered or waits as a ticket.
  bool admit_request(Request& request, RequestArrival& arrival);
  // Likewise, without the validation. Updates `arrival.reply`.
  bool charge_request(const IoRequest& header, RequestArrival& arrival, bool is_part = false);
  // Returns false for a violation of the protocol.
  bool cancel_reservation(Channel& channel, ByteSpan body);
  // Charges an admitted request to `memory_class` from now on. With kNone it counts nothing.
  void set_memory_class(ReplyTarget& target, MemoryClass memory_class);
  // Adds the credits to `reply`. Returns the `body_size` bytes after it for the caller to fill, or
  // null if the requester is gone.
  std::byte* send_reply(const ReplyTarget& target, IoReply reply, size_t body_size);

  void handle_close(Channel& channel);
  void announce_map_to_hosts();
  void finish_batch();
  void handle_tick();

  // The requester must be connected.
  [[nodiscard]] Channel& get_channel(const ReplyTarget& target) const {
    return requesters_.at(target.channel_id).account->channel;
  }
  // Whether a part that has to wait must get kRetry instead. Parts that wait for a lock then leave
  // memory for the largest one of its holder.
  [[nodiscard]] bool must_return_part(const Request& part) const {
    return part.reply.memory_class == static_cast<uint32_t>(MemoryClass::kPart) &&
           budget_.is_half_full(MemoryClass::kPart, kExtentSize) &&
           is_rule_enabled("return_waiting_parts");
  }
  // Whether the unanswered requests of a host's connection leave less than half of its credit.
  [[nodiscard]] bool is_connection_half_full(const ReplyTarget& target) const {
    const auto entry = requesters_.find(target.channel_id);
    return entry != requesters_.end() && entry->second.cost > kMaxConnectionCost / 2;
  }
  [[nodiscard]] bool is_connected(const ReplyTarget& target) const {
    return requesters_.contains(target.channel_id);
  }

 private:
  void answer_ticket(const Ticket& ticket, IoStatus status) override;
  void close_stalled_channel(Channel& channel) override;
  void for_each_waiting_request(const std::function<void(Request&)>& visit) override;
  void return_request(Request& request) override;
  void release_blocked_writes() override;

  Requester& get_or_add_requester(Channel& channel);
  [[nodiscard]] ReplyTarget make_reply_target(const Channel& channel,
                                              const IoRequest& header) const;
  [[nodiscard]] bool has_write_grant(const Channel& channel, const FrameHeader& frame,
                                     const IoRequest& header) const;
  [[nodiscard]] IoStatus check_request(const Request& request) const;
  void charge_credits(Requester& requester, const ReplyTarget& reply, const IoRequest& header);
  void send_reservation(const ReplyTarget& target, const Reservation& reservation);
  void add_credits(Requester& requester, const ReplyTarget& target, IoReply& reply);
  void record_host_reply(Requester& requester, const ReplyTarget& target, IoStatus status);
  void count_stalled_requests();
  void send_map_notices();

  ShardContext& context_;
  MemoryBudget budget_;
  tsl::robin_map<ChannelId, Requester, IntegerHash> requesters_;
  std::vector<ChannelId> unnotified_hosts_;
  LogLimiter log_limiter_;
  int64_t cutoff_microseconds_ = 0;
  Timestamp next_stall_check_time_{};
};

}  // namespace symblock
