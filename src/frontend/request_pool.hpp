// The memory of one thread's requests: its limits, and its reuse.
#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/intrusive/list.hpp>

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <utility>

#include "base/request_metrics.hpp"
#include "client/block_request.hpp"
#include "client/rate_limit_state.hpp"
#include "frontend/memory_budget.hpp"
#include "io/reactor.hpp"

namespace symblock {

// Each protocol derives its own request from it.
struct FrontEndRequest : BlockRequest, boost::intrusive::list_base_hook<> {
  virtual ~FrontEndRequest() = default;

  uint32_t capacity = 0;
  Timestamp start_time{};
  std::unique_ptr<std::byte[]> storage;
};

// Counts a request that has completed with `error` at the time `now`.
void record_completion(RequestMetrics& metrics, const FrontEndRequest& request, int error,
                       Timestamp now);

class RequestPool {
 public:
  // One connection's share: the buffers of its requests, and its unsent replies.
  struct Account {
    VolumeId volume_id = 0;
    FrontEndMemoryBudget* host_budget = nullptr;  // Null if the host may use the whole limit.
    uint64_t request_bytes = 0;
    uint64_t output_bytes = 0;
    bool is_limited = true;                             // By max_account_bytes.
    RateLimitState rate_limit = RateLimitState::kNone;  // Changed only by set_rate_limit_state.
  };

  using RequestFactory = std::function<std::unique_ptr<FrontEndRequest>()>;

  RequestPool(RequestFactory create_request, uint64_t max_account_bytes, uint64_t max_total_bytes)
      : create_request_(std::move(create_request)),
        max_account_bytes_(max_account_bytes),
        max_total_bytes_(max_total_bytes),
        budget_(max_total_bytes) {}
  RequestPool(const RequestPool&) = delete;
  RequestPool& operator=(const RequestPool&) = delete;
  ~RequestPool();

  // Returns a request with a buffer of at least `size` bytes. If it returns null, the account asks
  // again with the same size, or closes. Each limit admits one request of any size.
  FrontEndRequest* acquire_request(Account& account, uint32_t size);
  void release_request(Account& account, FrontEndRequest& request);
  void set_output_size(Account& account, uint64_t size);
  void set_rate_limit_state(Account& account, RateLimitState state);
  void close_account(Account& account);

  // Whether some account is waiting for memory that `account` may hold.
  [[nodiscard]] bool is_exhausted(const Account& account);

 private:
  using RequestList =
      boost::intrusive::list<FrontEndRequest, boost::intrusive::constant_time_size<false>>;

  // Returns the partitions that `account` counts against: its host's, if any, and the thread's.
  boost::container::static_vector<MemoryPartition*, 2> list_partitions(const Account& account);
  void add_usage(const Account& account, int64_t size);
  void cancel_wait(const Account& account);
  bool admit_request(const Account& account, uint32_t capacity);

  const RequestFactory create_request_;
  const uint64_t max_account_bytes_;
  const uint64_t max_total_bytes_;
  FrontEndMemoryBudget budget_;
  uint64_t unused_bytes_ = 0;
  std::array<RequestList, 32> unused_;  // By the logarithm of the capacity.
};

}  // namespace symblock
