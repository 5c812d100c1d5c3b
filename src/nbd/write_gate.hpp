// Keeps the writes of a connection that its client has closed from overwriting what the client then
// writes on a sibling: another connection to the volume, on any server. The close may be unread, or
// still in the network, so no rule depends on having seen it.
//
// 1. A connection announces the ranges of its writes to all siblings, and waits for their active
//    writes that overlap those.
// 2. The writes then become active. If a sibling announced an overlapping range, they start
//    only once the client's machine has shown that the connection was still open after that.
//
// An active write waits for no announcement, so no wait is circular.
#pragma once

#include <boost/icl/interval_set.hpp>

#include <deque>
#include <memory>

#include "frontend/barrier_requester.hpp"
#include "frontend/write_order.hpp"
#include "nbd/request.hpp"

namespace symblock::nbd {

class WriteGate {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void submit_request(Request& request) = 0;
    virtual void drop_request(Request& request) = 0;
    // Sends the client some output for its machine to acknowledge. Only a few probes fit between
    // two replies: it returns false if at most `reserved_count` are left.
    virtual bool send_probe(size_t reserved_count) = 0;
    // Closes the connection, whose next write may be an abandoned one.
    virtual void revoke_connection() = 0;
  };

  // `requests` are the connection's unfinished ones.
  WriteGate(Reactor& reactor, Connection& socket, const Attachment& attachment, WriteOrder& order,
            BarrierRequester& requester, RequestList& requests, Handler& handler);

  // Passes `request` to the handler, now or after announce_writes.
  void add_write(Request& request);
  // Call it after each batch of input. It does not call the handler.
  void announce_writes();
  // After NBD_CMD_DISC, the end of the input does not mean that the writes are abandoned.
  void handle_disconnect() { is_disconnecting_ = true; }
  [[nodiscard]] bool is_disconnecting() const { return is_disconnecting_; }
  // Whether writes wait, with their memory, until the rest of the ended input has been read.
  [[nodiscard]] bool is_awaiting_disconnect() const { return is_half_closed_ && !checked_.empty(); }
  // Drops the writes that have not been submitted. Call it before the socket is destroyed.
  void close();

 private:
  enum class Stage : uint8_t { kIdle, kLocalAnnouncement, kRemoteAnnouncement };
  using Interval = boost::icl::right_open_interval<uint64_t>;
  using IntervalSet = boost::icl::interval_set<uint64_t, std::less, Interval>;

  static bool has_overlap(const IntervalSet& intervals, const Request& request);
  [[nodiscard]] std::vector<WriteRange> list_batch_ranges() const;
  void handle_announcement(std::span<const WriteRange> ranges, const Barrier& barrier);
  void handle_barrier_release();
  void activate_batch();
  [[nodiscard]] bool needs_check(const Request& request) const;
  void start_check();
  void poll_client();
  void finish_check();

  Reactor& reactor_;
  Connection& socket_;
  const AttachmentId attachment_id_;
  const VolumeId volume_id_;
  WriteOrder& order_;
  BarrierRequester& requester_;
  RequestList& requests_;
  Handler& handler_;

  std::deque<Request*> batch_;   // The writes that stage_ refers to.
  std::deque<Request*> queued_;  // The writes after them.
  // Active writes that wait for the current check, and for the next one.
  std::deque<Request*> checked_;
  std::deque<Request*> unchecked_;
  Stage stage_ = Stage::kIdle;
  uint64_t announcement_count_ = 0;
  IntervalSet announced_intervals_;  // Includes what siblings have announced since the last check.
  IntervalSet checked_intervals_;    // What they had announced before the current check.
  // An older sibling announces nothing until its server has learned of this connection.
  bool needs_first_check_;
  bool is_half_closed_ = false;
  bool is_disconnecting_ = false;
  uint32_t poll_count_ = 0;   // Of the current check.
  uint32_t probe_count_ = 0;  // Of the current check.
  Timestamp stall_start_time_{};
  BarrierListener listener_;
  std::unique_ptr<Registration> poll_timer_;
};

}  // namespace symblock::nbd
