// Shows the control loop whether a shard's disk makes progress.
#pragma once

#include <deque>

#include "base/wait_indicator.hpp"
#include "io/file.hpp"

namespace symblock::pool {

// A wait lasts while the same operation is the oldest in flight. So a long queue that advances is
// no stall, and one operation that never completes is one, whatever the others do. A wait also
// lasts while reads or commits fail.
class MonitoredFile final : public File {
 public:
  MonitoredFile(File& file, WaitIndicator& indicator) : file_(file), indicator_(indicator) {}

  [[nodiscard]] uint64_t get_size() const override { return file_.get_size(); }
  void read(uint64_t offset, MutableByteSpan buffer, Callback callback) override;
  void write(uint64_t offset, ByteSpan buffer, Callback callback) override;
  void sync(Callback callback) override;
  void write_durably(uint64_t offset, ByteSpan buffer, Callback callback) override;
  void deallocate(uint64_t offset, uint64_t size, Callback callback) override;

  void set_store_failing(bool is_store_failing);
  // Returns the errno value of the last completed read, or 0.
  [[nodiscard]] int get_read_error() const { return read_error_; }

 private:
  struct PendingOperation {
    Callback callback;  // Null once it has completed.
    bool is_read = false;
  };

  Callback add_operation(Callback callback, bool is_read = false);
  void complete_operation(uint64_t operation_id, int error);
  void update_indicator(bool has_oldest_changed);

  File& file_;
  WaitIndicator& indicator_;
  std::deque<PendingOperation> operations_;  // From the oldest in flight on.
  uint64_t first_operation_id_ = 0;
  int read_error_ = 0;
  bool is_store_failing_ = false;
  bool is_failing_ = false;
};

}  // namespace symblock::pool
