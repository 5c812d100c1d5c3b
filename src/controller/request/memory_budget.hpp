// Bounds the memory that requests take in a shard, from their first byte to the last byte of their
// replies (journal/bounded-admission.md). A request that does not fit waits as a ticket, without
// its payload. In its turn it gets a reservation, and its host sends it again.
#pragma once

#include <array>
#include <functional>
#include <map>

#include "base/object_pool.hpp"
#include "controller/request/request.hpp"
#include "shard/fair_queue.hpp"
#include "wire/messenger.hpp"
#include "wire/reservation.hpp"

namespace symblock {

struct MemoryAccount;

struct Ticket {
  ListHook queue_hook;
  MemoryAccount* account = nullptr;  // Null once the connection has closed.
  ListHook account_hook;
  ReplyTarget reply;
  Reservation reservation;
};

inline VolumeId get_queue_volume(const Ticket& ticket) { return ticket.reply.volume_id; }
inline uint32_t get_queue_cost(const Ticket& ticket) { return ticket.reservation.size; }

// The memory of one connection.
struct MemoryAccount {
  // The stages of a request's memory. In all but kAdmitted, only the peer can free it.
  enum Stage : uint8_t { kReserved, kInput, kAdmitted, kOutput, kStageCount };

  explicit MemoryAccount(Channel& account_channel) : channel(account_channel) {}

  Channel& channel;
  ListHook transfer_hook;      // Linked at least while transfer_size is not 0.
  ListHook output_hook;        // Likewise for kOutput.
  uint64_t transfer_size = 0;  // The sum of the stages other than kAdmitted.
  uint32_t request_tick = 0;   // Of the last request or ping.
  uint32_t progress_tick = 0;
  std::array<std::array<uint32_t, kStageCount>, kMemoryClassCount> sizes{};
  uint64_t received_size = 0;  // Channel::get_received_size at progress_tick.
  uint64_t sent_size = 0;      // Since progress_tick.
  IntrusiveList<Ticket, &Ticket::account_hook> tickets;
};

class MemoryBudgetHandler {
 public:
  virtual ~MemoryBudgetHandler() = default;
  // `status` is kReserved or kRetry.
  virtual void answer_ticket(const Ticket& ticket, IoStatus status) = 0;
  // The connection holds memory that other requests wait for, and transfers almost nothing.
  virtual void close_stalled_channel(Channel& channel) = 0;
  // Calls `visit` for each admitted request that waits, and that may still get kRetry.
  virtual void for_each_waiting_request(const std::function<void(Request&)>& visit) = 0;
  // Answers such a request with kRetry.
  virtual void return_request(Request& request) = 0;
  // Frees the memory of the writes that have started, and cannot end before a node returns.
  virtual void release_blocked_writes() = 0;
};

class MemoryBudget {
 public:
  using enum MemoryAccount::Stage;

  // The limits are divided by `divisor`. One request of any size fits in an empty class.
  MemoryBudget(MemoryBudgetHandler& handler, uint32_t divisor);

  // Returns what an admitted request with this credit cost counts.
  static constexpr uint32_t get_request_size(MemoryClass memory_class, uint32_t cost) {
    return memory_class == MemoryClass::kFlush ? kFlushSize : cost;
  }
  [[nodiscard]] uint64_t get_used_size() const;
  [[nodiscard]] size_t get_ticket_count() const { return ticket_count_; }
  [[nodiscard]] bool is_half_full(MemoryClass memory_class, uint32_t added_size = 0) const {
    const Pool& pool = get_pool(memory_class);
    return pool.used_size + added_size > pool.limit / 2;
  }

  void record_request(MemoryAccount& account) const { account.request_tick = tick_; }
  // Whether a request that has no reservation may take its memory now.
  [[nodiscard]] bool can_admit(const MemoryAccount& account, const Reservation& reservation,
                               const IoRequest& header) {
    Pool& pool = get_pool(reservation.memory_class);
    return (!pool.is_blocked && !pool.exceeds_shared_size(reservation.size)) ||
           can_admit_above_shared_size(pool, account, reservation.size, header);
  }
  // Returns false if the request must get kRetry instead.
  bool try_add_ticket(MemoryAccount& account, const ReplyTarget& reply, Reservation reservation,
                      uint32_t weight = kDefaultVolumeWeight);
  // Frees the memory of `reservation`. Returns false if the account has less in `stage`.
  bool try_take_memory(MemoryAccount& account, const Reservation& reservation,
                       MemoryAccount::Stage stage);

  void add_memory(MemoryAccount& account, MemoryClass memory_class, MemoryAccount::Stage stage,
                  uint32_t size) {
    account.sizes[static_cast<size_t>(memory_class)][stage] += size;
    get_pool(memory_class).used_size += size;
    if (stage == kAdmitted) return;
    if (stage == kReserved) get_pool(memory_class).reserved_size += size;
    if (stage == kOutput && !account.output_hook.is_linked()) sending_accounts_.push_back(account);
    account.transfer_size += size;
    if (!account.transfer_hook.is_linked()) start_transfer(account);
  }
  void remove_memory(MemoryAccount& account, MemoryClass memory_class, MemoryAccount::Stage stage,
                     uint32_t size) {
    uint32_t& stage_size = account.sizes[static_cast<size_t>(memory_class)][stage];
    SYMBLOCK_CHECK(size <= stage_size);
    stage_size -= size;
    Pool& pool = get_pool(memory_class);
    pool.used_size -= size;
    if (stage == kAdmitted) {
      pool.progress_tick = tick_;
    } else {
      account.transfer_size -= size;
      if (stage == kReserved) pool.reserved_size -= size;
    }
  }
  // Whether the peer sends more without reading the replies that no request has paid for.
  bool has_excess_output(MemoryAccount& account) {
    return is_half_full(MemoryClass::kNone) && measure_excess_output(account);
  }
  // The account's admitted requests count until the next tick, which drops them.
  void close_account(MemoryAccount& account);

  // Gives the free memory to tickets.
  void finish_batch();
  void handle_tick();

 private:
  static constexpr uint32_t kFlushSize = 256;
  using TicketQueue = IntrusiveList<Ticket, &Ticket::queue_hook>;

  struct Pool {
    [[nodiscard]] bool exceeds_shared_size(uint32_t size) const {
      return used_size + size > shared_size;
    }
    [[nodiscard]] bool has_space(uint32_t size) const;

    uint64_t used_size = 0;
    uint64_t limit = 0;
    // What any request may use: at most half of `limit`. The largest request fits beside it.
    uint64_t shared_size = 0;
    uint64_t reserved_size = 0;  // A part of used_size.
    uint64_t max_reserved_size = UINT64_MAX;
    bool is_blocked = false;     // A ticket waits for space, so no other request may take any.
    bool was_full = false;       // A request has not fitted since the last tick.
    uint32_t progress_tick = 0;  // When an admitted request last ended, or the pool was not full.
    uint64_t closed_size = 0;    // The admitted requests of closed connections.
    FairQueue<Ticket> tickets;
    // Of the oldest request of another shard that has not fitted. It has no ticket, so younger ones
    // may use only shared_size until it returns, or for the remaining ticks.
    LogicalTime priority_time = 0;
    uint32_t priority_tick_count = 0;
    // By channel: tickets whose turn came while their connection had much to transfer.
    std::map<ChannelId, TicketQueue> postponed_tickets;
    // By volume, the tick until which it may use only shared_size.
    std::map<VolumeId, uint32_t> stalled_volumes;
  };

  Pool& get_pool(MemoryClass memory_class) { return pools_[static_cast<size_t>(memory_class)]; }
  [[nodiscard]] const Pool& get_pool(MemoryClass memory_class) const {
    return pools_[static_cast<size_t>(memory_class)];
  }
  static bool is_transfer_limited(const Pool& pool, const MemoryAccount& account, uint32_t size);
  static bool is_volume_limited(const Pool& pool, VolumeId volume_id, uint32_t size);
  static bool can_admit_above_shared_size(Pool& pool, const MemoryAccount& account, uint32_t size,
                                          const IoRequest& header);
  void start_transfer(MemoryAccount& account);
  void record_progress(MemoryAccount& account) const;
  // Returns whether the account has unsent replies.
  bool measure_output(MemoryAccount& account);
  bool measure_excess_output(MemoryAccount& account);
  void measure_outputs();
  [[nodiscard]] bool is_ticket_valid(const Pool& pool, const Ticket& ticket) const;
  bool serve_tickets(Pool& pool);
  void finish_ticket(Ticket& ticket, IoStatus status);
  void drop_closed_tickets();
  void close_stalled_channels();
  void return_waiting_requests(MemoryClass memory_class);

  MemoryBudgetHandler& handler_;
  uint32_t tick_ = 0;
  size_t ticket_count_ = 0;
  bool has_closed_tickets_ = false;
  ObjectPool<Ticket> tickets_;
  std::array<Pool, kMemoryClassCount> pools_;
  IntrusiveList<MemoryAccount, &MemoryAccount::transfer_hook> transferring_accounts_;
  IntrusiveList<MemoryAccount, &MemoryAccount::output_hook> sending_accounts_;
};

}  // namespace symblock
