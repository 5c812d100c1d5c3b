#include "pool/paced_file.hpp"

#include <algorithm>
#include <bit>

namespace symblock::pool {
namespace {

constexpr size_t kMinWindowSize = size_t{128} << 10;
// The window grows with the backlog, so that pacing does not limit the throughput.
constexpr size_t kBacklogDivisor = 16;

}  // namespace

void PacedFile::read(uint64_t offset, MutableByteSpan buffer, Callback callback) {
  const auto read_part = [=, this](size_t position, size_t size, Callback part_callback) {
    file_.read(offset + position, buffer.subspan(position, size), std::move(part_callback));
  };
  add_transfer({read_part, std::move(callback), buffer.size()});
}

void PacedFile::write(uint64_t offset, ByteSpan buffer, Callback callback) {
  const auto write_part = [=, this](size_t position, size_t size, Callback part_callback) {
    file_.write(offset + position, buffer.subspan(position, size), std::move(part_callback));
  };
  add_transfer({write_part, std::move(callback), buffer.size()});
}

void PacedFile::add_transfer(Transfer transfer) {
  queued_size_ += transfer.size;
  queue_.push_back(std::make_shared<Transfer>(std::move(transfer)));
  start_parts();
}

void PacedFile::start_parts() {
  const size_t window =
      should_pace_() ? std::max(kMinWindowSize, std::bit_floor(queued_size_ / kBacklogDivisor))
                     : SIZE_MAX;
  while (!queue_.empty()) {
    const std::shared_ptr<Transfer> transfer = queue_.front();
    const size_t position = transfer->started_size;
    const size_t size = std::min(transfer->size - position, window);
    if (in_flight_size_ > window - size) return;
    transfer->started_size += size;
    if (transfer->started_size == transfer->size) queue_.pop_front();
    queued_size_ -= size;
    in_flight_size_ += size;
    transfer->start_part(position, size, [this, transfer, size](int error) {
      in_flight_size_ -= size;
      transfer->finished_size += size;
      if (error != 0) transfer->error = error;
      start_parts();
      if (transfer->finished_size == transfer->size) transfer->callback(transfer->error);
    });
  }
}

}  // namespace symblock::pool
