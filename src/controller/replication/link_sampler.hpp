// Times one request of a link at a time.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "io/reactor.hpp"
#include "shard/link_latency.hpp"

namespace symblock {

class LinkSampler {
 public:
  struct Sample {
    LinkRequestKind kind{};
    Duration latency{};
  };

  // The next request is timed with the clock of `reactor`, unless one is being timed.
  void request_sample(const Reactor& reactor) {
    reactor_ = &reactor;
    is_requested_ = !is_timing();
  }
  // `request_id` is not 0.
  void record_request(LinkRequestKind kind, uint64_t request_id) {
    if (!std::exchange(is_requested_, false)) return;
    kind_ = kind;
    request_id_ = request_id;
    start_time_ = reactor_->get_time();
  }
  // The requests from `first_id` to `last_id` have been answered.
  void record_replies(uint64_t first_id, uint64_t last_id) {
    if (!is_timing() || request_id_ < first_id || request_id_ > last_id) return;
    sample_ = {kind_, reactor_->get_time() - start_time_};
    cancel_sample();
  }
  void cancel_sample() { request_id_ = 0; }
  std::optional<Sample> take_sample() { return std::exchange(sample_, std::nullopt); }

  [[nodiscard]] bool is_timing() const { return request_id_ != 0; }
  // Of the current or last timed request.
  [[nodiscard]] Timestamp get_start_time() const { return start_time_; }

 private:
  const Reactor* reactor_ = nullptr;
  uint64_t request_id_ = 0;
  Timestamp start_time_{};
  std::optional<Sample> sample_;
  LinkRequestKind kind_{};
  bool is_requested_ = false;
};

}  // namespace symblock
