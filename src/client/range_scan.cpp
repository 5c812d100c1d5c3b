#include "client/range_scan.hpp"

#include <algorithm>
#include <bit>

namespace symblock {
namespace {

// A query ends at whichever limit it reaches first. Each begins with a listing of all shards.
constexpr uint64_t kQueryLength = uint64_t{32} << 30;
constexpr uint32_t kMaxQueryExtentCount = 1024;

}  // namespace

void RangeScan::resume(size_t range_count) {
  SYMBLOCK_CHECK(!is_running_);
  awaited_range_count_ = range_count;
  submit_query();
}

std::vector<ByteRange> RangeScan::take_ranges(uint64_t end_offset) {
  const auto end = std::ranges::lower_bound(ranges_, end_offset, {}, &ByteRange::offset);
  std::vector<ByteRange> ranges(ranges_.begin(), end);
  ranges_.erase(ranges_.begin(), end);
  if (ranges.empty()) return ranges;
  ByteRange& last = ranges.back();
  if (last.offset + last.length > end_offset) {
    ranges_.insert(ranges_.begin(), {end_offset, last.offset + last.length - end_offset});
    last.length = end_offset - last.offset;
  }
  return ranges;
}

void RangeScan::submit_query() {
  if (!result_ || offset_ >= handle_.size || ranges_.size() >= awaited_range_count_) return;
  if (offset_ >= base_size_) handle_.base_cut_version = 0;
  const uint64_t end_offset =
      handle_.base_cut_version != 0 && base_size_ < handle_.size
          ? std::min(handle_.size, (base_size_ + kBlockSize - 1) / kBlockSize * kBlockSize)
          : handle_.size;
  const uint64_t length =
      std::min(is_skipping_ ? handle_.size : kQueryLength, end_offset - offset_);
  bitmap_.assign(is_skipping_ ? 0 : length / kBlockSize / 8 + 1, std::byte{});
  request_ = {.type = RequestType::kQueryAllocation,
              .volume = handle_,
              .offset = offset_,
              .length = length,
              .buffer = bitmap_.data(),
              .handler = this,
              .max_examined_extent_count = is_skipping_ ? 0 : kMaxQueryExtentCount};
  result_ = client_.submit(request_);
  is_running_ = result_.has_value();
}

void RangeScan::add_marked_blocks() {
  const size_t covered_size =
      std::min(bitmap_.size(), request_.get_covered_length() / kBlockSize / 8 + 1);
  for (size_t index = 0; index < covered_size; ++index) {
    for (auto bits = std::to_integer<unsigned>(bitmap_[index]); bits != 0; bits &= bits - 1) {
      const uint64_t offset = offset_ + (index * 8 + std::countr_zero(bits)) * kBlockSize;
      if (ranges_.empty() || ranges_.back().offset + ranges_.back().length != offset) {
        ranges_.push_back({offset, 0});
      }
      ranges_.back().length += std::min<uint64_t>(kBlockSize, handle_.size - offset);
    }
  }
}

void RangeScan::handle_completion(BlockRequest& request, int error) {
  is_running_ = false;
  if (error != 0) {
    result_ = make_error(error, "{}", describe_completion_error(error));
    return;
  }
  add_marked_blocks();
  offset_ += request.get_covered_length();
  is_skipping_ = !is_skipping_;
  submit_query();
}

}  // namespace symblock
