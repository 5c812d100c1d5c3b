// Copies ranges of snapshots into volumes, and then flushes those volumes.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "client/client.hpp"

namespace symblock {

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

struct CopyJob {
  VolumeHandle source;
  VolumeHandle target;
  std::vector<ByteRange> ranges;  // Of the target. Beyond the source's size they become zeros.
};

// Blocks of zeros are trimmed, so that they take no space.
class RangeCopier final : private CompletionHandler {
 public:
  using Callback = std::function<void(const Result<void>&)>;

  // `callback` runs once no request is unfinished, from the event loop. `jobs` is not empty.
  RangeCopier(Client& client, std::vector<CopyJob> jobs, Callback callback);
  RangeCopier(const RangeCopier&) = delete;
  RangeCopier& operator=(const RangeCopier&) = delete;

  // If it fails, the callback does not run.
  Result<void> start();
  [[nodiscard]] uint64_t get_copied_bytes() const { return copied_bytes_; }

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
  void submit_request(Transfer& transfer, RequestType type, ByteRange range);
  void handle_completion(BlockRequest& request, int error) override;

  Client& client_;
  std::vector<CopyJob> jobs_;
  Callback callback_;
  std::deque<Transfer> transfers_;
  std::vector<Transfer*> idle_transfers_;
  size_t job_index_ = 0;
  size_t range_index_ = 0;
  size_t flush_count_ = 0;  // Those that were started.
  uint64_t copied_bytes_ = 0;
  Result<void> result_;
};

}  // namespace symblock
