#include "pool/monitored_file.hpp"

#include <utility>

namespace symblock::pool {

void MonitoredFile::read(uint64_t offset, MutableByteSpan buffer, Callback callback) {
  file_.read(offset, buffer, add_operation(std::move(callback), /*is_read=*/true));
}

void MonitoredFile::write(uint64_t offset, ByteSpan buffer, Callback callback) {
  file_.write(offset, buffer, add_operation(std::move(callback)));
}

void MonitoredFile::sync(Callback callback) { file_.sync(add_operation(std::move(callback))); }

void MonitoredFile::write_durably(uint64_t offset, ByteSpan buffer, Callback callback) {
  file_.write_durably(offset, buffer, add_operation(std::move(callback)));
}

void MonitoredFile::deallocate(uint64_t offset, uint64_t size, Callback callback) {
  file_.deallocate(offset, size, add_operation(std::move(callback)));
}

void MonitoredFile::set_store_failing(bool is_store_failing) {
  is_store_failing_ = is_store_failing;
  update_indicator(false);
}

File::Callback MonitoredFile::add_operation(Callback callback, bool is_read) {
  const uint64_t operation_id = first_operation_id_ + operations_.size();
  operations_.push_back({std::move(callback), is_read});
  update_indicator(operations_.size() == 1);
  return [this, operation_id](int error) { complete_operation(operation_id, error); };
}

void MonitoredFile::complete_operation(uint64_t operation_id, int error) {
  const bool is_oldest = operation_id == first_operation_id_;
  const PendingOperation operation =
      std::exchange(operations_[operation_id - first_operation_id_], {});
  for (; !operations_.empty() && !operations_.front().callback; ++first_operation_id_) {
    operations_.pop_front();
  }
  if (operation.is_read) read_error_ = error;
  update_indicator(is_oldest);
  operation.callback(error);
}

void MonitoredFile::update_indicator(bool has_oldest_changed) {
  const bool was_failing = std::exchange(is_failing_, read_error_ != 0 || is_store_failing_);
  if (is_failing_ == was_failing && (is_failing_ || !has_oldest_changed)) return;
  if (is_failing_ || !operations_.empty()) {
    indicator_.begin_wait();
  } else {
    indicator_.end_wait();
  }
}

}  // namespace symblock::pool
