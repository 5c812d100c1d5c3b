// The memory of one thread's NBD requests: its limits, and its reuse.
#pragma once

#include <boost/intrusive/list.hpp>

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "client/block_request.hpp"
#include "frontend/barrier.hpp"
#include "frontend/memory_budget.hpp"
#include "nbd/protocol.hpp"

namespace symblock::nbd {

struct Request : BlockRequest, boost::intrusive::list_base_hook<> {
  RequestHeader header{};
  uint32_t capacity = 0;
  uint64_t write_epoch = 0;            // From WriteOrder.
  bool is_overtaken = false;           // From WriteOrder.
  bool is_active_write = false;        // From WriteGate.
  std::vector<Barrier> held_barriers;  // Of the overlapping writes that wait for this one.
  Timestamp start_time{};
  std::unique_ptr<std::byte[]> storage;
};

using RequestList = boost::intrusive::list<Request, boost::intrusive::constant_time_size<false>>;

class RequestPool {
 public:
  // One connection's share: the buffers of its requests, and its unsent replies.
  struct Account {
    VolumeId volume_id = 0;
    MemoryBudget* host_budget = nullptr;  // Null if the host may use the whole limit.
    uint64_t request_bytes = 0;
    uint64_t output_bytes = 0;
    bool is_limited = true;  // By max_account_bytes.
  };

  RequestPool(uint64_t max_account_bytes, uint64_t max_total_bytes)
      : max_account_bytes_(max_account_bytes),
        max_total_bytes_(max_total_bytes),
        budget_(max_total_bytes) {}
  RequestPool(const RequestPool&) = delete;
  RequestPool& operator=(const RequestPool&) = delete;
  ~RequestPool();

  // Returns a request with a buffer of at least `size` bytes. If it returns null, the account asks
  // again with the same size, or closes. Each limit admits one request of any size.
  Request* acquire_request(Account& account, uint32_t size);
  void release_request(Account& account, Request& request);
  void set_output_size(Account& account, uint64_t size);
  void close_account(Account& account);

  // Whether some account is waiting for memory that `account` may hold.
  [[nodiscard]] bool is_exhausted(const Account& account) const {
    return budget_.is_exhausted() ||
           (account.host_budget != nullptr && account.host_budget->is_exhausted());
  }

 private:
  void add_usage(const Account& account, int64_t size);
  void cancel_wait(const Account& account);
  bool admit_request(const Account& account, uint32_t capacity);

  const uint64_t max_account_bytes_;
  const uint64_t max_total_bytes_;
  MemoryBudget budget_;
  uint64_t unused_bytes_ = 0;
  std::array<RequestList, 32> unused_;  // By the logarithm of the capacity.
};

}  // namespace symblock::nbd
