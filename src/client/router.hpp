// Delivers a session's operations to their homes, and sends them again until one is answered.
#pragma once

#include <tsl/robin_map.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/hash.hpp"
#include "client/client.hpp"
#include "client/congestion_estimate.hpp"
#include "client/flow.hpp"
#include "client/hot_range_table.hpp"
#include "client/operation.hpp"
#include "client/request_id_allocator.hpp"
#include "client/writer.hpp"
#include "wire/shard_link.hpp"

namespace symblock {

class RouterHandler {
 public:
  virtual ~RouterHandler() = default;
  // The router no longer holds `operation`. With kOk, `payload` has get_reply_payload_size bytes.
  virtual void handle_reply(ClientOperation& operation, IoStatus status,
                            const std::byte* payload) = 0;
  // The router no longer holds `operation`, and none of its attempts can change data.
  virtual void handle_local_error(ClientOperation& operation, int error) = 0;
  // Shortens a read or a query to `length`, and returns a new operation for the remainder.
  virtual ClientOperation& split_operation(ClientOperation& operation, uint32_t length) = 0;
  // The router has adopted `map`, and routed its operations by it.
  virtual void handle_map(const ClusterMap& map) = 0;
  // The router has dropped every operation, and takes no more.
  virtual void handle_session_close() = 0;
};

// Time is counted in ticks of ClientOptions::retry_interval. Missed ticks are skipped, so a host
// that was itself paused does not conclude that its peers are silent.
class Router final : private MessageHandler {
 public:
  Router(Reactor& reactor, MapStore& store, Identity identity, SessionId session_id,
         const ClientOptions& options, const RequestIdAllocator& request_ids,
         RouterHandler& handler);

  // Neither calls handle_reply or handle_session_close.
  void dispatch(ClientOperation& operation);
  // Dispatches at once if the map has changed since the last attempt, otherwise after a back-off.
  void retry(ClientOperation& operation);
  // Sends all requests over TCP for a while. Call it after a block was damaged in transit, because
  // a path may damage every datagram with that block, and its probes have only zeros.
  void pause_datagrams();
  void connect_all();
  [[nodiscard]] bool has_unanswered_pings() const;

  // Hold and confirm: router_challenges.cpp.
  WriterId allocate_writer_id();
  [[nodiscard]] const ShardTimes& get_shard_times() const { return shard_times_; }
  [[nodiscard]] bool has_times_of_newer_map() const {
    return reply_map_version_ > get_map_version();
  }
  [[nodiscard]] static bool is_writer_ended(const ClientOperation& operation);
  // Returns null if the attempt with `tag` has been answered or superseded.
  [[nodiscard]] const ClientOperation* find_operation(uint64_t tag) const;
  void answer_challenge(const WriteChallenge& challenge, bool is_writer_running);
  // After IoStatus::kUnconfirmed. Returns whether the write waits for its writer's next probe.
  bool repeat_unconfirmed_write(ClientOperation& operation);
  void resume_write(ClientOperation& operation);

  [[nodiscard]] SessionId get_session_id() const { return session_id_; }
  [[nodiscard]] MapVersion get_map_version() const {
    return messenger_.get_map() != nullptr ? messenger_.get_map()->version : 0;
  }
  [[nodiscard]] bool is_session_closed() const { return is_session_closed_; }
  ClientMetrics& get_metrics() { return metrics_; }

 private:
  // The state of one connection to a controller shard: for small or for bulk operations.
  // A connection fails if it ends without a reply. A link that has failed carries only pings,
  // until one with padding shows that packets of full size pass in both directions.
  struct Link final : ShardLink<uint64_t> {
    Link(ShardId shard, ObjectPool<Flow>& flow_pool) : ShardLink(shard), flows(flow_pool) {}

    // A single large request does not exhaust the credit, and so needs no pending reply.
    [[nodiscard]] bool is_full() const {
      return outstanding_cost >= (outstanding_count > 1 ? credit : kMaxConnectionCost);
    }

    [[nodiscard]] bool has_requests() const {
      return outstanding_count != 0 || !ready_flows.empty();
    }

    uint32_t outstanding_count = 0;
    uint32_t outstanding_cost = 0;
    uint32_t credit = kInitialCredit;
    bool has_replied = false;         // On the current connection.
    bool needs_reservations = false;  // The shard had no memory for the last request that asked.
    bool lacks_descriptor = false;    // The last connection that ended could not get one.
    bool is_ping_outstanding = false;
    bool is_ping_padded = false;
    // When the last ping was sent, and the last one that has been answered.
    uint64_t ping_tick = 0;
    uint64_t answered_ping_tick = 0;
    uint64_t forwarding_tick = 0;  // Until then, a failed link's operations wait for a new map.
    FlowTable flows;
    IntrusiveList<Flow, &Flow::ready_hook>
        ready_flows;         // Waiting for `credit`, in round-robin order.
    size_t unsent_size = 0;  // At the last tick.
  };

  // A wire request. It holds its credits until the reply arrives or the connection closes.
  struct Attempt {
    Link* link = nullptr;                  // Null while the attempt is unused.
    ClientOperation* operation = nullptr;  // Null if a later attempt has superseded this one.
    uint64_t tag = 0;                      // A sequence number << 32 | the attempt's index.
    uint64_t sent_tick = 0;
    Flow* flow = nullptr;
    uint32_t cost = 0;
    uint32_t next_free_index = 0;
    bool is_challenge_datagram = false;  // Of its newest challenge.
    bool is_flush = false;
  };

  // The data path: router.cpp.
  bool handle_message(Channel& channel, const Message& message) override;
  void start_timer();
  void route_operation(ClientOperation& operation);
  // Routes the part of `operation` after its first `block_count` blocks separately.
  void split_at_slice(ClientOperation& operation, uint32_t block_count);
  Link& get_link(ShardId shard, bool is_bulk);
  // Returns null unless `operation` should go to a shard that combines it with equal ones.
  Link* choose_combiner(const ClientOperation& operation);
  Flow& get_flow(Link& link, const ClientOperation& operation) const;
  void set_credit(Flow& flow, uint32_t credit) const;
  void send_waiting(Link& link, Flow& flow);
  void send_ready_flows(Link& link);
  // Sends the first waiting operation of `flow`.
  void send_operation(Link& link, Flow& flow, bool has_reservation = false);
  // Handles kReserved and kNeedsReservation. Returns false for a malformed reply.
  bool repeat_unadmitted_attempt(Attempt& attempt, IoStatus status, ByteSpan payload);
  Attempt& allocate_attempt();
  void release_attempt(Attempt& attempt);

  // router_challenges.cpp.
  [[nodiscard]] const Attempt* find_attempt(uint64_t tag) const;
  bool handle_challenge(Channel& channel, const Message& message);
  // Sets the fields of `header` that describe the operation's writer.
  void add_evidence(const ClientOperation& operation, IoRequest& header);

  // Failover: router_failover.cpp.
  void handle_close(Channel& channel, int error) override;
  void handle_map(const ClusterMap* previous) override;
  [[nodiscard]] bool is_independent_of_map(const Message& message) const override;
  void handle_tick();
  // Runs before `operation` is sent again.
  void count_restart(ClientOperation& operation) const;
  void defer(ClientOperation& operation, uint64_t delay_ticks);
  void disconnect(Link& link);
  void record_failure(Link& link);
  void fail_link(Link& link);
  void fail_node_links(NodeId node, uint64_t min_silence_ticks);
  void reroute_all();
  void route_deferred(uint64_t due_tick);
  [[nodiscard]] bool is_route_current(const Attempt& attempt);
  void supersede(Attempt& attempt);
  // Defers `operation` if `link` is null.
  void enqueue_operation(Link* link, ClientOperation& operation);
  Link* choose_coordinator(ClientOperation& flush);
  Link* choose_token_link(ClientOperation& operation);
  Link* choose_forwarder(const ClientOperation& operation);
  [[nodiscard]] uint64_t get_timeout_ticks(uint32_t failure_count) const;
  void check_link(Link& link);
  // Returns whether any operation has waited for longer than the silence timeout.
  bool check_attempts();
  void send_ping(Link& link);
  void poll_map();
  void close_map_channel();
  void close_session();

  // A process without a free file descriptor: router_descriptors.cpp.
  // Call before `link`, whose connection has ended with `error`, is disconnected.
  void record_connect_error(Link& link, int error);
  // Returns any working link, if the link to the home of `operation` cannot get a descriptor.
  Link* choose_open_link(const ClientOperation& operation);
  void fail_unsent_operations(int error);

  static uint64_t get_shard_key(ShardId shard) {
    return uint64_t{shard.node} << 32 | shard.index << 1;
  }

  static constexpr uint32_t kNoIndex = UINT32_MAX;
  static constexpr IoRequest kPing{.tag = 0, .operation = IoOperation::kPing};

  const ClusterMap* map_ = nullptr;  // The adopted map, once it is new enough to have the session.
  const SessionId session_id_;
  WriterId writer_id_ = 0;  // Set with map_.
  uint64_t writer_count_ = 0;
  const RequestIdAllocator& request_ids_;
  RouterHandler& handler_;
  const uint32_t max_credit_;
  LogicalTime logical_time_ = 0;
  uint64_t tick_ = 0;
  uint64_t active_tick_ = 0;  // Of the last dispatch or unfinished operation.
  uint32_t tag_sequence_ = 0;
  uint32_t free_attempt_index_ = kNoIndex;
  uint32_t used_attempt_count_ = 0;
  uint32_t failed_link_count_ = 0;
  bool is_session_closed_ = false;
  bool may_await_ping_ = false;  // Otherwise no link has an outstanding ping.
  std::vector<Attempt> attempts_;
  ObjectPool<Flow> flow_pool_;
  tsl::robin_map<uint64_t, Link*, IntegerHash> links_by_shard_;
  ShardTimes shard_times_;            // From all replies and challenges.
  MapVersion reply_map_version_ = 0;  // The highest of those replies.
  uint64_t datagram_pause_end_tick_ = 0;
  std::unique_ptr<Registration> timer_;
  HotRangeTable hot_ranges_{IntegerHash()(session_id_)};

  Reactor& reactor_;
  const Duration retry_interval_;
  const uint64_t silence_ticks_;
  CongestionEstimate congestion_{silence_ticks_};
  const std::vector<Endpoint> control_endpoints_;
  std::deque<Link> links_;
  OperationList deferred_;  // Waiting for a map change, a link's recovery or a back-off.
  bool is_connect_all_pending_ = false;
  uint64_t stalled_tick_count_ = 0;
  // Since when operations have waited without any connection, for lack of descriptors.
  std::optional<uint64_t> shortage_start_tick_;
  uint64_t polled_index_ = 0;
  uint64_t map_channel_count_;      // Starts at random, so that hosts ask different controllers.
  Channel* map_channel_ = nullptr;  // To any incarnation of some controller, only for its map.
  ClientMetrics metrics_;
  Messenger messenger_;
};

}  // namespace symblock
