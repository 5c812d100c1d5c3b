#pragma once

#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <mutex>
#include <string>
#include <utility>

namespace symblock {

// Writes each line to stderr at once, but queues it while the reader of that pipe or socket stalls.
class NonBlockingSink final : public spdlog::sinks::base_sink<std::mutex> {
  static constexpr size_t kMaxQueuedSize = size_t{4} << 20;

  void sink_it_(const spdlog::details::log_msg& message) override {
    if (queued_text_.size() < kMaxQueuedSize) {
      spdlog::memory_buf_t line;
      formatter_->format(message, line);
      queued_text_.append(line.data(), line.size());
    } else {
      ++dropped_count_;
    }
    flush_();
  }

  void flush_() override {
    pollfd output{.fd = STDERR_FILENO, .events = POLLOUT};
    while (!queued_text_.empty() && poll(&output, 1, 0) == 1) {
      // POLLOUT promises space for only this much.
      const size_t max_size = std::min<size_t>(queued_text_.size(), PIPE_BUF);
      const ssize_t size = write(STDERR_FILENO, queued_text_.data(), max_size);
      if (size < 0) return;
      queued_text_.erase(0, size);
      if (queued_text_.empty() && dropped_count_ != 0) {
        queued_text_ = fmt::format("dropped {} log lines, because stderr was blocked\n",
                                   std::exchange(dropped_count_, 0));
      }
    }
  }

  std::string queued_text_;
  uint64_t dropped_count_ = 0;
};

}  // namespace symblock
