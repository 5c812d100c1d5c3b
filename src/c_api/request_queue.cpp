#include "c_api/request_queue.hpp"
#include "base/resource_shortage.hpp"

#include <sys/eventfd.h>

#include <cerrno>
#include <utility>

namespace symblock {

Result<std::unique_ptr<RequestQueue>> RequestQueue::open(ClusterHandle& cluster, uint32_t depth) {
  if (depth == 0 || depth > kMaxDepth) {
    return make_error(EINVAL, "depth {} is not between 1 and {}", depth, kMaxDepth);
  }
  FileDescriptor event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!event.is_open()) {
    const int error = errno;
    return make_error(error, "cannot create an eventfd: {}", describe_system_error(error));
  }
  auto thread = ReactorThread::start("symblock-queue", {.receive_buffer_count = 256});
  if (!thread) return tl::unexpected(thread.error());
  return cluster.open_session().map([&](SessionId session_id) {
    return std::make_unique<RequestQueue>(cluster, depth, session_id, std::move(*thread),
                                          std::move(event));
  });
}

RequestQueue::RequestQueue(ClusterHandle& cluster, uint32_t depth, SessionId session_id,
                           std::unique_ptr<ReactorThread> thread, FileDescriptor event)
    : cluster_(cluster),
      session_id_(session_id),
      event_(std::move(event)),
      slots_(depth),
      completed_slots_(depth),
      thread_(std::move(thread)) {
  for (auto* list : {&unused_slots_, &submitted_slots_, &starting_slots_, &unpublished_slots_}) {
    list->reserve(depth + 1);
  }
  for (Slot& slot : slots_) unused_slots_.push_back(&slot);
  thread_->run_and_wait([this] {
    Reactor& reactor = thread_->get_reactor();
    client_ = std::make_unique<Client>(
        reactor, cluster_.get_store(), cluster_.get_identity(), session_id_,
        ClientOptions{.control_endpoints = cluster_.get_control_endpoints()});
    batch_hook_ = reactor.add_batch_hook([this] { publish_completions(); });
  });
}

RequestQueue::~RequestQueue() { stop_client(); }

void RequestQueue::stop_client() {
  thread_->run_and_wait([this] {
    batch_hook_.reset();
    client_.reset();
  });
}

Result<void> RequestQueue::close() {
  stop_client();
  return cluster_.close_session(session_id_);
}

Result<void> RequestQueue::submit(const BlockRequest& request, void* user_data) {
  if (auto validation = validate_request(request, cluster_.get_store()); !validation) {
    return validation;
  }
  if (unused_slots_.empty()) {
    return make_error(EAGAIN, "the queue is full: its depth is {}", slots_.size());
  }
  Slot& slot = *unused_slots_.back();
  unused_slots_.pop_back();
  slot.completion.user_data = user_data;
  enqueue(slot, request);
  return {};
}

Result<void> RequestQueue::execute(const BlockRequest& request) {
  if (auto validation = validate_request(request, cluster_.get_store()); !validation) {
    return validation;
  }
  enqueue(blocking_slot_, request);
  std::unique_lock lock(mutex_);
  completion_signal_.wait(lock, [this] { return is_blocking_slot_complete_; });
  is_blocking_slot_complete_ = false;
  const int error = -blocking_slot_.completion.result;
  if (error == 0) return {};
  if (request.type == RequestType::kFlush) {
    return make_error(error, "flush failed: {}", describe_completion_error(error));
  }
  return make_error(error, "request at offset {} with length {} failed: {}", request.offset,
                    request.length, describe_completion_error(error));
}

void RequestQueue::enqueue(Slot& slot, const BlockRequest& request) {
  static_cast<BlockRequest&>(slot) = request;
  slot.handler = this;
  std::unique_lock lock(mutex_);
  submitted_slots_.push_back(&slot);
  const bool is_first = submitted_slots_.size() == 1;
  lock.unlock();
  if (is_first) thread_->get_reactor().post([this] { start_requests(); });
}

size_t RequestQueue::poll(std::span<symblock_completion> completions,
                          std::chrono::milliseconds timeout) {
  if (unused_slots_.size() == slots_.size()) return 0;
  std::unique_lock lock(mutex_);
  const auto has_completions = [this] { return !completed_slots_.empty(); };
  if (timeout.count() < 0) {
    completion_signal_.wait(lock, has_completions);
  } else if (timeout.count() > 0) {
    completion_signal_.wait_for(lock, timeout, has_completions);
  }
  size_t count = 0;
  for (; count < completions.size() && has_completions(); ++count) {
    completions[count] = completed_slots_.front()->completion;
    unused_slots_.push_back(completed_slots_.front());
    completed_slots_.pop_front();
  }
  update_descriptor();
  return count;
}

int RequestQueue::get_descriptor() {
  const std::scoped_lock lock(mutex_);
  is_descriptor_used_ = true;
  update_descriptor();
  return event_.get();
}

void RequestQueue::update_descriptor() {
  const bool is_readable = is_descriptor_used_ && !completed_slots_.empty();
  if (std::exchange(is_descriptor_readable_, is_readable) == is_readable) return;
  eventfd_t count = 0;
  is_readable ? eventfd_write(event_.get(), 1) : eventfd_read(event_.get(), &count);
}

void RequestQueue::start_requests() {
  {
    const std::scoped_lock lock(mutex_);
    starting_slots_.swap(submitted_slots_);
  }
  for (Slot* slot : starting_slots_) {
    if (auto result = client_->submit(*slot); !result)
      handle_completion(*slot, result.error().code);
  }
  starting_slots_.clear();
}

void RequestQueue::handle_completion(BlockRequest& request, int error) {
  auto& slot = static_cast<Slot&>(request);
  slot.completion.result = -error;
  unpublished_slots_.push_back(&slot);
}

void RequestQueue::publish_completions() {
  if (unpublished_slots_.empty()) return;
  {
    const std::scoped_lock lock(mutex_);
    for (Slot* slot : unpublished_slots_) {
      if (slot == &blocking_slot_) {
        is_blocking_slot_complete_ = true;
      } else {
        completed_slots_.push_back(slot);
      }
    }
    update_descriptor();
  }
  unpublished_slots_.clear();
  completion_signal_.notify_one();
}

}  // namespace symblock
