#include "client/range_copier.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

namespace symblock {
namespace {

constexpr size_t kCopyQueueDepth = 512;
constexpr uint64_t kMaxBufferedBytes = uint64_t{64} << 20;

bool is_all_zeros(ByteSpan bytes) {
  return bytes.front() == std::byte{0} &&
         std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0;
}

// Returns the blocks from `offset` up to the next that needs the other kind of request, and whether
// they have only zeros. `data` has the bytes of `range`.
std::pair<ByteRange, bool> find_run(ByteSpan data, ByteRange range, uint64_t offset) {
  const uint64_t end_offset = range.offset + range.length;
  const auto get_block = [&](uint64_t position) {
    return data.subspan(position - range.offset,
                        std::min(kBlockSize - position % kBlockSize, end_offset - position));
  };
  const bool is_hole = is_all_zeros(get_block(offset));
  uint64_t run_end = offset;
  while (run_end < end_offset && is_all_zeros(get_block(run_end)) == is_hole) {
    run_end += get_block(run_end).size();
  }
  return {{offset, run_end - offset}, is_hole};
}

}  // namespace

RangeCopier::RangeCopier(Client& source_client, Client& target_client, std::vector<CopyJob> jobs,
                         Callback callback)
    : source_client_(source_client),
      target_client_(target_client),
      jobs_(std::move(jobs)),
      callback_(std::move(callback)),
      transfers_(kCopyQueueDepth) {
  SYMBLOCK_CHECK(!jobs_.empty());
  for (Transfer& transfer : transfers_) idle_transfers_.push_back(&transfer);
}

Result<void> RangeCopier::start() {
  start_transfers();
  return idle_transfers_.size() == transfers_.size() ? result_ : Result<void>();
}

bool RangeCopier::has_ranges_left() {
  while (job_index_ < jobs_.size() && range_index_ == jobs_[job_index_].ranges.size()) {
    ++job_index_;
    range_index_ = 0;
  }
  return job_index_ < jobs_.size();
}

void RangeCopier::start_transfers() {
  while (result_ && !idle_transfers_.empty() && buffered_bytes_ < kMaxBufferedBytes) {
    const bool may_flush = flush_count_ != 0 || idle_transfers_.size() == transfers_.size();
    if (!has_ranges_left() && (!may_flush || flush_count_ == jobs_.size())) return;
    Transfer& transfer = *idle_transfers_.back();
    idle_transfers_.pop_back();
    if (has_ranges_left()) {
      read_next_range(transfer);
    } else {
      transfer.job = &jobs_[flush_count_++];
      transfer.range = {};
      submit_request(transfer, RequestType::kFlush, {});
    }
  }
}

void RangeCopier::read_next_range(Transfer& transfer) {
  CopyJob& job = jobs_[job_index_];
  ByteRange& remainder = job.ranges[range_index_];
  const uint64_t offset = remainder.offset;
  const uint64_t length = std::min(remainder.length, kExtentSize - offset % kExtentSize);
  remainder = {offset + length, remainder.length - length};
  if (remainder.length == 0) ++range_index_;
  transfer.job = &job;
  transfer.range = {offset, length};
  transfer.data.assign(length, std::byte{0});
  buffered_bytes_ += length;
  if (offset >= job.source.size) return write_run(transfer, offset);
  submit_request(transfer, RequestType::kRead,
                 {offset, std::min(length, job.source.size - offset)});
}

void RangeCopier::write_run(Transfer& transfer, uint64_t offset) {
  if (!handle_range_) {
    const auto [run, is_hole] = find_run(transfer.data, transfer.range, offset);
    return submit_request(transfer, is_hole ? RequestType::kTrim : RequestType::kWrite, run);
  }
  while (offset < transfer.range.offset + transfer.range.length) {
    const auto [run, is_hole] = find_run(transfer.data, transfer.range, offset);
    handle_range_(static_cast<size_t>(transfer.job - jobs_.data()), run, is_hole);
    offset += run.length;
    copied_bytes_ += run.length;
  }
  finish_transfer(transfer);
}

void RangeCopier::finish_transfer(Transfer& transfer) {
  buffered_bytes_ -= std::exchange(transfer.data, {}).size();
  idle_transfers_.push_back(&transfer);
}

void RangeCopier::submit_request(Transfer& transfer, RequestType type, ByteRange range) {
  const bool has_data = type == RequestType::kRead || type == RequestType::kWrite;
  static_cast<BlockRequest&>(transfer) = {
      .type = type,
      .volume = type == RequestType::kRead ? transfer.job->source : transfer.job->target,
      .offset = range.offset,
      .length = range.length,
      .buffer = has_data ? transfer.data.data() + (range.offset - transfer.range.offset) : nullptr,
      .handler = this};
  result_ = (type == RequestType::kRead ? source_client_ : target_client_).submit(transfer);
  if (!result_) idle_transfers_.push_back(&transfer);
}

// After a failed read of a lost extent, reads its blocks one at a time. Returns whether it has
// submitted a request. Otherwise it has cleared an `error` that stands for zeros.
bool RangeCopier::continue_read(Transfer& transfer, int& error) {
  const CopyJob& job = *transfer.job;
  if (!job.is_extent_lost || !result_) return false;
  uint64_t offset = transfer.offset + transfer.length;
  if (error == EIO && job.is_extent_lost(transfer.offset)) {
    error = 0;
    std::memset(transfer.buffer, 0, transfer.length);
    if (transfer.length > kBlockSize) offset = transfer.offset;
  }
  const uint64_t end_offset =
      std::min(transfer.range.offset + transfer.range.length, job.source.size);
  if (error != 0 || offset == end_offset) return false;
  submit_request(transfer, RequestType::kRead,
                 {offset, std::min<uint64_t>(kBlockSize, end_offset - offset)});
  return true;
}

void RangeCopier::handle_completion(BlockRequest& request, int error) {
  auto& transfer = static_cast<Transfer&>(request);
  ++completed_request_count_;
  if (request.type != RequestType::kRead || !continue_read(transfer, error)) {
    advance_transfer(transfer, error);
  }
  start_transfers();
  if (idle_transfers_.size() == transfers_.size()) callback_(result_);
}

void RangeCopier::advance_transfer(Transfer& transfer, int error) {
  const BlockRequest& request = transfer;
  if (error != 0 && result_) {
    result_ = make_error(error, "a {} of {} bytes at offset {} of volume {} failed: {}",
                         request.type == RequestType::kRead    ? "snapshot read"
                         : request.type == RequestType::kFlush ? "flush"
                                                               : "write",
                         request.length, request.offset, request.volume.id,
                         describe_completion_error(error));
  }
  const bool is_read = request.type == RequestType::kRead;
  const uint64_t next_offset = is_read ? transfer.range.offset : request.offset + request.length;
  if (result_ && !is_read) copied_bytes_ += request.length;
  if (result_ && next_offset < transfer.range.offset + transfer.range.length) {
    write_run(transfer, next_offset);
  } else {
    finish_transfer(transfer);
  }
}

}  // namespace symblock
