#include "frontend/request_pool.hpp"

#include <algorithm>
#include <bit>
#include <cerrno>

namespace symblock {
namespace {

// Every connection may use this much, whatever the others hold.
constexpr uint64_t kReservedBytes = uint64_t{128} << 10;
// Unused buffers are kept up to this fraction of the total limit.
constexpr uint64_t kUnusedDivisor = 4;

}  // namespace

void record_completion(RequestMetrics& metrics, const FrontEndRequest& request, int error,
                       Timestamp now) {
  metrics.record_request(
      request.type != RequestType::kRead && request.type != RequestType::kQueryAllocation,
      (now - request.start_time) / std::chrono::microseconds(1));
  if (error != 0 && error != ECANCELED) ++metrics.error_count;
}

RequestPool::~RequestPool() {
  for (RequestList& requests : unused_)
    requests.clear_and_dispose(std::default_delete<FrontEndRequest>());
}

boost::container::static_vector<MemoryPartition*, 2> RequestPool::list_partitions(
    const Account& account) {
  const bool has_rate_limit = account.rate_limit != RateLimitState::kNone;
  MemoryPartition* const thread_partition = &budget_.get_partition(has_rate_limit);
  if (account.host_budget == nullptr) return {thread_partition};
  return {&account.host_budget->get_partition(has_rate_limit), thread_partition};
}

bool RequestPool::is_exhausted(const Account& account) {
  return std::ranges::any_of(list_partitions(account), &MemoryPartition::is_exhausted);
}

void RequestPool::add_usage(const Account& account, int64_t size) {
  if (size == 0) return;
  for (MemoryPartition* partition : list_partitions(account)) {
    partition->add_usage(account.volume_id, size);
  }
}

void RequestPool::cancel_wait(const Account& account) {
  for (MemoryPartition* partition : list_partitions(account)) partition->cancel_wait(&account);
}

void RequestPool::set_rate_limit_state(Account& account, RateLimitState state) {
  if (state == account.rate_limit) return;
  const auto size = static_cast<int64_t>(account.request_bytes + account.output_bytes);
  cancel_wait(account);
  add_usage(account, -size);
  account.rate_limit = state;
  add_usage(account, size);
}

bool RequestPool::admit_request(const Account& account, uint32_t capacity) {
  const uint64_t account_bytes = account.request_bytes + account.output_bytes;
  if (account.is_limited && account_bytes != 0 && account_bytes + capacity > max_account_bytes_)
    return false;
  if (account_bytes + capacity <= kReservedBytes) return true;
  const auto partitions = list_partitions(account);
  // Such a request would only wait, with memory that other volumes can use.
  if (account.rate_limit == RateLimitState::kThrottled && account.is_limited &&
      account_bytes != 0 && std::ranges::any_of(partitions, [&](const MemoryPartition* partition) {
        return partition->is_half_full(capacity);
      })) {
    return false;
  }
  return std::ranges::all_of(partitions, [&](MemoryPartition* partition) {
    return partition->admit_request(&account, account.volume_id, capacity);
  });
}

FrontEndRequest* RequestPool::acquire_request(Account& account, uint32_t size) {
  const uint32_t capacity = std::bit_ceil(std::max(size, kBlockSize));
  cancel_wait(account);
  if (!admit_request(account, capacity)) return nullptr;
  account.request_bytes += capacity;
  add_usage(account, capacity);

  RequestList& unused = unused_[std::countr_zero(capacity)];
  if (!unused.empty()) {
    FrontEndRequest& request = unused.front();
    unused.pop_front();
    unused_bytes_ -= capacity;
    return &request;
  }
  auto request = create_request_();
  request->capacity = capacity;
  request->storage = std::make_unique_for_overwrite<std::byte[]>(capacity);
  request->buffer = request->storage.get();
  return request.release();
}

void RequestPool::release_request(Account& account, FrontEndRequest& request) {
  account.request_bytes -= request.capacity;
  add_usage(account, -int64_t{request.capacity});
  // The longest buffers are freed first, so that they never displace the frequent short ones.
  unused_[std::countr_zero(request.capacity)].push_front(request);
  unused_bytes_ += request.capacity;
  for (size_t index = unused_.size() - 1; unused_bytes_ > max_total_bytes_ / kUnusedDivisor;) {
    if (unused_[index].empty()) {
      --index;
      continue;
    }
    unused_bytes_ -= unused_[index].back().capacity;
    unused_[index].pop_back_and_dispose(std::default_delete<FrontEndRequest>());
  }
}

void RequestPool::set_output_size(Account& account, uint64_t size) {
  add_usage(account, static_cast<int64_t>(size - account.output_bytes));
  account.output_bytes = size;
}

void RequestPool::close_account(Account& account) {
  set_output_size(account, 0);
  cancel_wait(account);
}

}  // namespace symblock
