// Copies ranges of snapshots into volumes, and then flushes those volumes.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "client/range_scan.hpp"

namespace symblock {

struct CopyJob {
  VolumeHandle source;
  VolumeHandle target;
  std::vector<ByteRange> ranges;  // Of the target. Beyond the source's size they become zeros.
  // If set and true for the offset of an extent, its blocks whose reads fail with EIO become zeros.
  std::function<bool(uint64_t)> is_extent_lost{};
};

// Blocks of zeros are trimmed, so that they take no space.
class RangeCopier final : private CompletionHandler {
 public:
  using Callback = std::function<void(const Result<void>&)>;

  // Receives a range of the job with the index, and whether it has only zeros.
  using RangeHandler = std::function<void(size_t job_index, ByteRange range, bool is_hole)>;

  // `callback` runs once no request is unfinished, from the event loop. `jobs` is not empty.
  // The clients share a reactor, and may be one.
  RangeCopier(Client& source_client, Client& target_client, std::vector<CopyJob> jobs,
              Callback callback);
  RangeCopier(const RangeCopier&) = delete;
  RangeCopier& operator=(const RangeCopier&) = delete;

  // Before start. The copier then passes each range to `handle_range` instead of changing it.
  void set_dry_run(RangeHandler handle_range) { handle_range_ = std::move(handle_range); }
  // If it fails, the callback does not run.
  Result<void> start();
  [[nodiscard]] uint64_t get_copied_bytes() const { return copied_bytes_; }
  [[nodiscard]] uint64_t get_completed_request_count() const { return completed_request_count_; }

 private:
  // One request at a time, for up to one extent.
  struct Transfer : BlockRequest {
    const CopyJob* job = nullptr;
    ByteRange range;
    ByteVector data;
  };

  void start_transfers();
  [[nodiscard]] bool has_ranges_left();
  void read_next_range(Transfer& transfer);
  void write_run(Transfer& transfer, uint64_t offset);
  void finish_transfer(Transfer& transfer);
  void submit_request(Transfer& transfer, RequestType type, ByteRange range);
  bool continue_read(Transfer& transfer, int& error);
  void advance_transfer(Transfer& transfer, int error);
  void handle_completion(BlockRequest& request, int error) override;

  Client& source_client_;
  Client& target_client_;
  std::vector<CopyJob> jobs_;
  Callback callback_;
  RangeHandler handle_range_;
  std::deque<Transfer> transfers_;
  std::vector<Transfer*> idle_transfers_;
  size_t job_index_ = 0;
  size_t range_index_ = 0;
  size_t flush_count_ = 0;  // Those that were started.
  uint64_t buffered_bytes_ = 0;
  uint64_t copied_bytes_ = 0;
  uint64_t completed_request_count_ = 0;
  Result<void> result_;
};

}  // namespace symblock
