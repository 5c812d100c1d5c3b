// Reactor threads, and objects that are created and destroyed on them.
#pragma once

#include <cstdint>
#include <functional>
#include <latch>
#include <memory>
#include <string_view>
#include <vector>

#include "io/reactor_thread.hpp"

namespace symblock {

using ThreadGroup = std::vector<std::unique_ptr<ReactorThread>>;

// Names the threads NAME-0, NAME-1 and so on.
// For the NBD and NVMe threads of a controller. Their buffers take 9 MiB each instead of 36.
inline constexpr UringOptions kFrontEndReactorOptions{.receive_buffer_count = 256};

inline Result<ThreadGroup> start_thread_group(std::string_view name, uint32_t thread_count,
                                              const UringOptions& options = {}) {
  ThreadGroup threads;
  for (uint32_t index = 0; index < thread_count; ++index) {
    auto thread = ReactorThread::start(fmt::format("{}-{}", name, index), options);
    if (!thread) return tl::unexpected(thread.error());
    threads.push_back(std::move(*thread));
  }
  return threads;
}

using ThreadTask = std::function<Result<void>(UringReactor& reactor, uint32_t thread_index)>;

// Runs `task` on all threads at once and waits. Returns the error of the lowest index.
inline Result<void> run_on_threads(const ThreadGroup& threads, const ThreadTask& task) {
  std::vector<Result<void>> results(threads.size());
  const auto latch = std::make_shared<std::latch>(threads.size());
  for (uint32_t index = 0; index < threads.size(); ++index) {
    UringReactor& reactor = threads[index]->get_reactor();
    reactor.post([&, index, latch] {
      results[index] = task(reactor, index);
      latch->count_down();
    });
  }
  latch->wait();
  for (const Result<void>& result : results) {
    if (!result) return result;
  }
  return {};
}

// One object per thread of a group, each destroyed on its thread. The group outlives it.
template <typename Object>
class PerThread {
 public:
  explicit PerThread(const ThreadGroup& threads) : threads_(threads), objects_(threads.size()) {}
  PerThread(const PerThread&) = delete;
  PerThread& operator=(const PerThread&) = delete;
  ~PerThread() {
    (void)run_on_threads(threads_, [this](UringReactor& /*reactor*/, uint32_t index) {
      objects_[index].reset();
      return Result<void>();
    });
  }

  std::unique_ptr<Object>& operator[](size_t thread_index) { return objects_[thread_index]; }

 private:
  const ThreadGroup& threads_;
  std::vector<std::unique_ptr<Object>> objects_;
};

}  // namespace symblock
