// A shard's disk as background work uses it (journal/disk-pacing.md).
#pragma once

#include <deque>
#include <memory>

#include "io/file.hpp"

namespace symblock::pool {

// A device serves its queue in order, so a host's request waits for all bytes in flight. While
// `should_pace` returns true, this splits reads and writes, and keeps few bytes in flight.
class PacedFile final : public File {
 public:
  PacedFile(File& file, std::function<bool()> should_pace)
      : file_(file), should_pace_(std::move(should_pace)) {}

  [[nodiscard]] uint64_t get_size() const override { return file_.get_size(); }
  void read(uint64_t offset, MutableByteSpan buffer, Callback callback) override;
  void write(uint64_t offset, ByteSpan buffer, Callback callback) override;
  void sync(Callback callback) override { file_.sync(std::move(callback)); }
  // Not paced, because a host waits for it.
  void write_durably(uint64_t offset, ByteSpan buffer, Callback callback) override {
    file_.write_durably(offset, buffer, std::move(callback));
  }
  void deallocate(uint64_t offset, uint64_t size, Callback callback) override {
    file_.deallocate(offset, size, std::move(callback));
  }

 private:
  // Starts the bytes [position, position + size) of a transfer.
  using PartStarter = std::function<void(size_t position, size_t size, Callback)>;
  struct Transfer {
    PartStarter start_part;
    Callback callback;
    size_t size = 0;
    size_t started_size = 0;
    size_t finished_size = 0;
    int error = 0;
  };

  void add_transfer(Transfer transfer);
  void start_parts();

  File& file_;
  std::function<bool()> should_pace_;
  std::deque<std::shared_ptr<Transfer>> queue_;
  size_t queued_size_ = 0;
  size_t in_flight_size_ = 0;
};

}  // namespace symblock::pool
