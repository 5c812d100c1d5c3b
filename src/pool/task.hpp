// Coroutines for the pool's multi-step operations. They are never cancelled: each checks after a
// suspension whether it is still needed, and all are destroyed together with the shard.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace symblock::pool {

template <typename Value>
struct TaskResult {
  void return_value(Value result) { value.emplace(std::move(result)); }
  Value take_value() { return std::move(*value); }

  std::optional<Value> value;
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void take_value() {}
};

// Starts at once, so several tasks run concurrently until their owner awaits them.
template <typename Value = void>
class [[nodiscard]] Task {
 public:
  struct Promise : TaskResult<Value> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    Task get_return_object() { return Task(std::coroutine_handle<Promise>::from_promise(*this)); }
    std::suspend_never initial_suspend() { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> continuation = std::noop_coroutine();
  };
  using promise_type = Promise;

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  [[nodiscard]] bool await_ready() const { return handle_.done(); }
  void await_suspend(std::coroutine_handle<> handle) { handle_.promise().continuation = handle; }
  Value await_resume() { return handle_.promise().take_value(); }

 private:
  explicit Task(std::coroutine_handle<Promise> handle) : handle_(handle) {}

  std::coroutine_handle<Promise> handle_;
};

// The result of a callback, as a local variable of the coroutine that awaits it.
template <typename Value>
class Future {
 public:
  Future() = default;
  Future(const Future&) = delete;
  Future& operator=(const Future&) = delete;

  void set_value(Value value) {
    value_.emplace(std::move(value));
    if (waiter_) waiter_.resume();
  }
  auto get_callback() {
    return [this](Value value) { set_value(std::move(value)); };
  }

  [[nodiscard]] bool await_ready() const { return value_.has_value(); }
  void await_suspend(std::coroutine_handle<> handle) { waiter_ = handle; }
  Value await_resume() { return std::move(*value_); }

 private:
  std::optional<Value> value_;
  std::coroutine_handle<> waiter_;
};

}  // namespace symblock::pool
