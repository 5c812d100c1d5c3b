#include "node/stderr_writer.hpp"

#include <fmt/format.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>

namespace symblock {
namespace {

constexpr size_t kMaxQueuedSize = size_t{4} << 20;
constexpr auto kDrainTimeout = std::chrono::seconds(1);
constexpr auto kWriteRetryInterval = std::chrono::milliseconds(100);

}  // namespace

struct StderrWriter::Queue {
  std::mutex mutex;
  std::condition_variable condition;
  std::string text;  // Includes what is being written.
  uint64_t dropped_count = 0;
  bool is_closed = false;

  void write_until_closed() {
    pthread_setname_np(pthread_self(), "stderr-writer");
    std::unique_lock lock(mutex);
    while (true) {
      condition.wait(lock, [this] { return is_closed || !text.empty(); });
      if (is_closed) return;
      // Whole lines up to PIPE_BUF do not interleave with those of another process.
      const std::string lines =
          text.substr(0, std::min<size_t>(text.rfind('\n', PIPE_BUF - 1), PIPE_BUF) + 1);
      lock.unlock();
      const ssize_t size = write(STDERR_FILENO, lines.data(), lines.size());
      if (size < 0) std::this_thread::sleep_for(kWriteRetryInterval);
      lock.lock();
      text.erase(0, std::max<ssize_t>(size, 0));
      if (text.empty() && dropped_count != 0) {
        text = fmt::format("dropped {} log lines, because stderr was blocked\n",
                           std::exchange(dropped_count, 0));
      }
      condition.notify_all();
    }
  }
};

StderrWriter::StderrWriter() : queue_(std::make_shared<Queue>()) {
  std::thread(&Queue::write_until_closed, queue_).detach();
}

StderrWriter::~StderrWriter() {
  std::unique_lock lock(queue_->mutex);
  queue_->condition.wait_for(lock, kDrainTimeout, [this] { return queue_->text.empty(); });
  queue_->is_closed = true;
  queue_->condition.notify_all();
}

void StderrWriter::queue_text(std::string_view text) {
  const std::scoped_lock lock(queue_->mutex);
  if (queue_->text.size() < kMaxQueuedSize) {
    queue_->text += text;
  } else {
    queue_->dropped_count += std::ranges::count(text, '\n');
  }
  queue_->condition.notify_all();
}

}  // namespace symblock
