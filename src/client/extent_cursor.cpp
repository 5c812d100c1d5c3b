#include "client/extent_cursor.hpp"

#include <algorithm>
#include <cstring>

#include "base/test_hooks.hpp"

namespace symblock {
namespace {

uint64_t get_position(const BlockRequest& request) {
  return request.offset + request.progress.issued_length;
}

// A trim's listing counts as a write of its extents, so it covers only those that are trimmed
// whole.
uint64_t get_listed_end_extent(const BlockRequest& request) {
  const uint64_t end = request.offset + request.length;
  return (request.type == RequestType::kTrim ? end : end + kExtentSize - 1) / kExtentSize;
}

bool is_in_partly_trimmed_extent(const BlockRequest& request) {
  const uint64_t position = get_position(request);
  return request.type == RequestType::kTrim &&
         (position % kExtentSize != 0 || position / kExtentSize == get_listed_end_extent(request));
}

void clear_bits(std::byte* bitmap, uint64_t first_bit, uint64_t end_bit) {
  const auto clear_bit = [bitmap](uint64_t bit) { bitmap[bit / 8] &= ~(std::byte{1} << bit % 8); };
  while (first_bit < end_bit && first_bit % 8 != 0) clear_bit(first_bit++);
  while (first_bit < end_bit && end_bit % 8 != 0) clear_bit(--end_bit);
  std::memset(bitmap + first_bit / 8, 0, (end_bit - first_bit) / 8);
}

}  // namespace

ExtentCursor::Step ExtentCursor::advance_request(BlockRequest& request) {
  if (is_listing_) return Step::kWait;
  if (is_in_partly_trimmed_extent(request)) return Step::kIssueOperation;
  const uint64_t position = get_position(request);
  if (position / kExtentSize >= extents_.get_end_extent()) return Step::kListExtents;
  const uint64_t next_extent = extents_.find_next_extent(position / kExtentSize);
  if (next_extent == position / kExtentSize) return Step::kIssueOperation;

  record_probe("client.extents_skipped");
  const uint64_t end = std::min(next_extent * kExtentSize, request.offset + request.length);
  if (request.type == RequestType::kQueryAllocation && request.max_examined_extent_count != 0) {
    const uint64_t first_block = request.offset / kBlockSize;
    clear_bits(request.buffer, position / kBlockSize - first_block,
               (end + kBlockSize - 1) / kBlockSize - first_block);
  }
  request.progress.issued_length = end - request.offset;
  if (request.progress.issued_length == request.length) return Step::kWait;
  return next_extent == extents_.get_end_extent() && !is_in_partly_trimmed_extent(request)
             ? Step::kListExtents
             : Step::kIssueOperation;
}

void ExtentCursor::plan_listing(BlockRequest& request, ClientOperation& operation) {
  const uint64_t first_extent = get_position(request) / kExtentSize;
  const uint64_t end_extent = get_listed_end_extent(request);
  operation.request = &request;
  operation.type = IoOperation::kListExtents;
  operation.offset = first_extent * kExtentSize;
  operation.length =
      static_cast<uint32_t>(std::min({end_extent - first_extent, window_, uint64_t{UINT32_MAX}}));
  extents_ = {first_extent, operation.length};
  is_listing_ = true;
}

void ExtentCursor::handle_listing(const std::byte* payload) {
  if (!extents_.merge_encoded({payload, kBlockSize})) extents_.add_all_extents();
  const bool is_sparse = extents_.get_size() < ExtentList::kMaxSize / kGrowthFactor;
  window_ = extents_.get_extent_count() * (is_sparse ? kGrowthFactor : 1);
  is_listing_ = false;
}

}  // namespace symblock
