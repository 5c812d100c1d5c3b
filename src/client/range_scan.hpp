// Lists the ranges of a volume or a snapshot that allocation queries mark, a part at a time.
#pragma once

#include <vector>

#include "client/client.hpp"

namespace symblock {

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

struct RangeQuery {
  VolumeHandle handle;
  // The size of the handle's base. Beyond it, the scan marks the blocks that are allocated. Those
  // ranges may be in slices whose pool data was lost before the growth, where a diff fails.
  uint64_t base_size = UINT64_MAX;
};

// While it is running, it must outlive its client.
class RangeScan final : private CompletionHandler {
 public:
  RangeScan(Client& client, const RangeQuery& query)
      : client_(client), handle_(query.handle), base_size_(query.base_size) {}
  RangeScan(const RangeScan&) = delete;
  RangeScan& operator=(const RangeScan&) = delete;

  // Runs until it has at least `range_count` ranges, reaches the end, or fails.
  void resume(size_t range_count);
  // Removes and returns the ranges below `end_offset`, ascending and not adjacent.
  std::vector<ByteRange> take_ranges(uint64_t end_offset);

  [[nodiscard]] bool is_running() const { return is_running_; }
  [[nodiscard]] uint64_t get_scanned_bytes() const { return offset_; }
  [[nodiscard]] const Result<void>& get_result() const { return result_; }

 private:
  void submit_query();
  void add_marked_blocks();
  void handle_completion(BlockRequest& request, int error) override;

  Client& client_;
  VolumeHandle handle_;
  uint64_t base_size_;
  size_t awaited_range_count_ = 0;
  uint64_t offset_ = 0;
  bool is_running_ = false;
  bool is_skipping_ = true;  // The first query of each pair skips a hole.
  ByteVector bitmap_;
  BlockRequest request_;
  std::vector<ByteRange> ranges_;
  Result<void> result_;
};

}  // namespace symblock
