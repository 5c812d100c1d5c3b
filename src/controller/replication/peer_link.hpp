// The connection to another controller shard: mirror streams, forwarded requests and parts.
#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "controller/replication/link.hpp"
#include "controller/replication/peer_messages.hpp"
#include "controller/request/challenge_table.hpp"
#include "controller/request/scheduler.hpp"

namespace symblock {

class SliceHome;
struct ShardContext;
using HomePointer = boost::intrusive_ptr<SliceHome>;

class PeerLink final : public Link {
 public:
  // `body` is what follows the IoReply. A broken connection gives kRetry.
  using ReplyCallback = std::function<void(const IoReply& reply, ByteSpan body)>;
  using BarrierCallback = std::function<void(IoStatus status)>;

  // What a home learns when the peer has handled everything sent so far.
  struct Waiter {
    HomePointer home;
    WriteVersion version = 0;    // The peer has the slice's records up to this one.
    uint64_t read_sequence = 0;  // The peer confirms the slice's reads up to this one.
    uint32_t block_count = 0;    // Charged to the window.
    bool is_copy = false;        // The blocks belong to a slice copy.
    uint64_t barrier_number = 0;

    [[nodiscard]] WorkClass get_class() const {
      return is_copy ? WorkClass::kRepair : get_work_class(block_count);
    }
  };

  PeerLink(ShardContext& context, ShardId shard);
  ~PeerLink() override;

  // Whether the peer has room for another record.
  [[nodiscard]] bool has_window() const { return unacknowledged_block_count_ < window_; }
  [[nodiscard]] bool has_copy_window() const {
    return has_window() && copy_block_count_ <= copy_window_;
  }
  [[nodiscard]] uint32_t get_unacknowledged_count() const { return unacknowledged_block_count_; }
  [[nodiscard]] bool is_space_low() const { return is_space_low_; }
  // Of the peer's cache, as in ShardCache.
  [[nodiscard]] uint32_t get_max_request_distance() const { return max_request_distance_; }
  [[nodiscard]] bool is_window_closed() const { return window_ == 0; }
  [[nodiscard]] bool needs_destage() const { return needs_destage_; }
  [[nodiscard]] size_t get_request_bytes() const { return request_bytes_; }

  // Requires an open channel.
  void add_waiter(Waiter waiter);
  // Asks for an acknowledgement, and so for the window, at the end of the batch.
  void request_barrier();
  void flush_barrier();
  // Calls `callback` with kOk once the peer has handled everything sent so far, or with kRetry if
  // the connection breaks. Requires an open channel.
  void await_barrier(BarrierCallback callback);

  // Whether the peer is a witness of any slice whose home is this shard.
  [[nodiscard]] bool is_witness() const { return witnessed_slice_count_ != 0; }
  void add_witnessed_slice() { ++witnessed_slice_count_; }
  void remove_witnessed_slice() { --witnessed_slice_count_; }

  // Sends `header` with a new tag, and returns the `extra_size` bytes that follow it for the caller
  // to fill. Returns null, without calling `callback`, if there is no channel. The challenges of a
  // forwarded write go to its `origin`.
  std::byte* send_request(MessageType type, IoRequest header, size_t extra_size,
                          ReplyCallback callback, const ReplyTarget& origin = {});

 private:
  struct PendingRequest {
    ReplyCallback callback;
    uint32_t cost = 0;
    ReplyTarget origin;
    std::unique_ptr<PendingChallenge> challenge;
  };

  bool handle_reply(const Message& message) override;
  void handle_disconnect() override;
  [[nodiscard]] bool is_waiting() const override;
  void send_probe() override;

  void handle_ack(const MirrorAck& ack);
  void handle_io_reply(const IoReply& reply, ByteSpan body);
  void relay_challenge(const WriteChallenge& challenge);
  void pause_segments();
  Waiter pop_waiter();
  void run_barrier_callbacks(uint64_t barrier_number, IoStatus status);

  ShardContext& context_;
  boost::circular_buffer<Waiter> waiters_;
  std::deque<std::pair<uint64_t, BarrierCallback>> barrier_callbacks_;  // By barrier number.
  size_t witnessed_slice_count_ = 0;
  uint64_t sent_barrier_number_ = 0;
  uint64_t acknowledged_barrier_number_ = 0;
  uint32_t unacknowledged_block_count_ = 0;
  uint32_t max_request_distance_ = UINT32_MAX;
  uint32_t copy_block_count_ = 0;  // The unacknowledged blocks of slice copies.
  uint32_t window_ = 0;
  uint32_t copy_window_ = 0;
  bool is_barrier_requested_ = false;
  bool needs_destage_ = false;
  bool is_space_low_ = false;
  std::map<uint64_t, PendingRequest> requests_;
  uint64_t next_tag_ = 1;
  size_t request_bytes_ = 0;
  std::optional<Timestamp> segment_start_time_;  // When this connection enabled segments.
  Duration segment_pause_{};
  Timestamp segment_pause_end_time_{};
};

}  // namespace symblock
