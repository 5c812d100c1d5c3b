// Sends a home's requests to the pool replicas of its slice, and combines their replies.
#pragma once

#include <tsl/robin_map.h>

#include <array>
#include <boost/container/small_vector.hpp>
#include <functional>
#include <map>
#include <memory>

#include "base/hash.hpp"
#include "controller/durability/pool_sequence_table.hpp"
#include "controller/replication/link.hpp"
#include "shard/control_port.hpp"
#include "wire/pool_messages.hpp"

namespace symblock {

class PoolRate;
class SpaceLedger;

class PoolClient {
 public:
  // Runs exactly once, and never inside the call that started the operation. kOk means that every
  // addressed replica answered kOk under the pool epoch that is still current. `body` is what
  // follows the PoolReply of an in-sync replica.
  using Callback = std::function<void(PoolStatus status, ByteSpan body)>;
  // Writes a request's payload, of the announced size.
  using PayloadWriter = std::function<void(std::byte*)>;

  PoolClient(const Reactor& reactor, Messenger& messenger, ControlPort& control,
             SpaceLedger& ledger, CellTable& cells, ShardMetrics& metrics)
      : reactor_(reactor),
        messenger_(messenger),
        control_(control),
        ledger_(ledger),
        sequence_table_(cells, metrics) {}

  // Whether every replica that takes writes can be reached now, and there are at least two.
  [[nodiscard]] bool can_write(RoutingKey key);
  // As can_write, but one replica is enough, even an unconfirmed one. What only that one has taken
  // is not durable.
  [[nodiscard]] bool can_reach_replicas(RoutingKey key) {
    return address_active_replicas(key).has_value();
  }
  // As can_write, for a host's request. It must also wait while a replica has an overdue write.
  [[nodiscard]] bool can_write_through(RoutingKey key) {
    return can_write(key) && (overdue_count_ == 0 || !has_overdue_operation(key, kUrgentWrite));
  }
  // Whether the connection to a replica has so much unsent output that records should stay in the
  // cache, instead of being copied to it.
  [[nodiscard]] bool is_output_full(RoutingKey key) const;
  [[nodiscard]] bool has_overdue_read(RoutingKey key) const {
    return has_overdue_operation(key, kRead);
  }
  // Makes the reads and urgent writes overdue that were already unanswered at the previous call.
  // Their requests may then leave the MemoryBudget, because no others follow them to their
  // replicas.
  void mark_overdue_operations();
  // Requires can_reach_replicas.
  void send_write(PoolWriteRequest request, size_t payload_size, const PayloadWriter& write_payload,
                  Callback callback);
  // Each returns false, and drops `callback`, if the replicas that it needs cannot be reached now.
  // `replica_index` selects an in-sync replica, modulo their count. The default is the least busy.
  // A replica with an overdue read gets no other.
  [[nodiscard]] bool send_read(RoutingKey key, PoolReadRequest request, Callback callback,
                               std::optional<size_t> replica_index = std::nullopt);
  [[nodiscard]] bool send_ping(RoutingKey key, Callback callback);
  [[nodiscard]] bool send_recover(RoutingKey key, Callback callback);
  [[nodiscard]] bool send_listing(ShardId shard, PoolListRequest request,
                                  std::span<const uint32_t> base_indexes, Callback callback);
  [[nodiscard]] bool send_space_check(RoutingKey key, PoolSpaceRequest request, Callback callback);
  // It belongs to no pool epoch, and its callback gets the body with any status.
  [[nodiscard]] bool send_reservation(ShardId shard, PoolReserveRequest request, Callback callback);
  [[nodiscard]] bool can_ping_shard(ShardId shard) {
    return get_trusted_channel(get_link(shard)) != nullptr;
  }
  // Requires can_ping_shard. It belongs to no pool epoch.
  void send_shard_ping(ShardId shard, Callback callback);

  // For a waiting request. In a stopped cluster, confirms the sole replica once it has answered a
  // ping, since the replica defers that unless the map shows a host.
  void confirm_sole_replica(RoutingKey key);

  [[nodiscard]] bool is_idle() const { return operations_.empty(); }
  // Whether a replica of the key's base slice is full.
  [[nodiscard]] bool is_full(RoutingKey key) const;

  // Fails the operations whose pool epoch has ended, and reports evidence of rollbacks.
  void handle_map(ControlPort& control);
  void for_each_link(auto&& visit) {
    for (auto& [shard, link] : links_) visit(*link);
  }

 private:
  enum HostWork : uint8_t { kUrgentWrite, kRead, kHostWorkCount };

  class PoolLink final : public Link {
   public:
    PoolLink(PoolClient& client, ShardId shard);

    PoolRate& rate;
    size_t pending_count = 0;  // Operations that wait for this link.
    std::array<size_t, kHostWorkCount> overdue_counts{};

   private:
    bool handle_reply(const Message& message) override;
    void handle_disconnect() override;
    [[nodiscard]] bool is_waiting() const override { return pending_count > 0; }
    void send_probe() override;

    PoolClient& client_;
  };

  using LinkList = boost::container::small_vector<PoolLink*, 3>;

  struct PoolOperation {
    Callback callback;
    LinkList pending_links;
    RoutingKey key = 0;
    std::optional<HostWork> host_work;
    bool is_overdue = false;
    uint32_t written_block_count = 0;
    std::optional<MapVersion> pool_epoch;
    PoolLink* source = nullptr;  // The in-sync replica whose reply body counts.
    ByteVector body;             // The source's reply, while other replicas have not answered.
  };

  PoolLink& get_link(ShardId shard);
  // As Link::get_channel, but also null while the map relies on a file that is rolled back,
  // which any replica may have copied.
  Channel* get_trusted_channel(PoolLink& link) {
    return sequence_table_.has_pending_rollback() ? nullptr : link.get_channel();
  }
  // Returns an operation on every in-sync and syncing replica, if all of them have a channel.
  std::optional<PoolOperation> address_active_replicas(RoutingKey key);
  // The same, but returns nothing while a sole replica is unconfirmed.
  std::optional<PoolOperation> address_all_replicas(RoutingKey key);
  uint64_t add_operation(PoolOperation operation, RoutingKey key, Callback callback);
  // For an operation that belongs to no pool epoch.
  uint64_t add_shard_operation(PoolLink& link, Callback callback);
  [[nodiscard]] bool has_matching_link(RoutingKey key, const auto& is_matching) const;
  [[nodiscard]] bool has_overdue_operation(RoutingKey key, HostWork work) const;
  void stop_waiting(const PoolOperation& operation, PoolLink& link, bool is_successful);
  void handle_reply(PoolLink& link, const PoolReply& reply, ByteSpan body);
  void finish_operation(uint64_t tag, PoolStatus status, ByteSpan body);
  void fail_operations(PoolStatus status,
                       const std::function<bool(const PoolOperation&)>& is_failed);

  const Reactor& reactor_;
  Messenger& messenger_;
  ControlPort& control_;
  SpaceLedger& ledger_;
  PoolSequenceTable sequence_table_;
  std::map<ShardId, std::unique_ptr<PoolLink>> links_;
  tsl::robin_map<uint64_t, PoolOperation, IntegerHash> operations_;
  uint64_t next_tag_ = 1;
  uint64_t first_recent_tag_ = 0;  // next_tag_ at the last mark_overdue_operations.
  size_t overdue_count_ = 0;       // The sum of the links' overdue_counts.
  std::map<uint32_t, MapVersion> confirmation_epochs_;  // Of the last attempt, by base index.
};

}  // namespace symblock
