#include "bench/load_thread.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace symblock::bench {
namespace {

constexpr Duration kMaxPollTimeout = std::chrono::milliseconds(5);
constexpr size_t kHistoryBufferSize = size_t{256} << 10;
constexpr size_t kMaxProblemCount = 4;
constexpr std::array<const char*, kRequestClassCount> kRequestNames{"read", "write", "write",
                                                                    "flush"};

}  // namespace

LoadThread::LoadThread(uint32_t thread_index, std::unique_ptr<Transport> transport,
                       Verifier& verifier, history::HistoryWriter* history_writer, Timestamp origin,
                       uint64_t seed)
    : thread_index_(thread_index),
      verifier_(verifier),
      history_writer_(history_writer),
      origin_(origin),
      random_(seed + thread_index),
      transport_(std::move(transport)) {}

void LoadThread::run_phase(const Phase& phase, RequestSource& source, WindowCollector& collector) {
  phase_ = &phase;
  next_send_offset_ = {};
  progress_time_ = phase.start_time;
  Timestamp window_end = phase.start_time + kWindowLength;
  bool is_sending = true;
  completed_commit_requests_.clear();
  for (const RequestPlan& plan : source.start_commits()) {
    const Timestamp now = read_clock();
    send_request(plan, now, now);
  }
  while (is_sending || in_flight_count_ > 0) {
    const Timestamp now = read_clock();
    const Timestamp end_time = phase.end_time.load(std::memory_order_relaxed);
    for (; window_end <= now && window_end < end_time; window_end += kWindowLength) {
      publish_window(collector, false);
    }
    if (now - progress_time_ > phase.timeout && in_flight_count_ > 0 &&
        (now >= end_time || end_time == Timestamp::max())) {
      add_problem(fmt::format("{} requests had no response at the timeout", in_flight_count_));
      break;
    }
    if (now < end_time) send_commits(source, now);
    is_sending = is_sending && now < end_time && send_due_requests(source, now);
    Duration timeout = kMaxPollTimeout;
    if (is_sending && can_send()) {
      const auto delay = phase.start_time + std::chrono::ceil<Duration>(next_send_offset_) - now;
      timeout = std::clamp(delay, Duration{}, timeout);
    }
    transport_->poll(timeout);
  }
  window_.error_count += in_flight_count_;
  publish_window(collector, true);
}

bool LoadThread::can_send() const {
  return in_flight_count_ < phase_->max_in_flight_count &&
         in_flight_bytes_ < phase_->max_in_flight_bytes;
}

// A request that the limits hold back keeps its intended time, so the delay counts as latency.
bool LoadThread::send_due_requests(RequestSource& source, Timestamp now) {
  // The count bounds the loop when every submission fails at once.
  for (uint32_t count = 0; count < phase_->max_in_flight_count && can_send(); ++count) {
    Timestamp intended_time = now;
    if (!phase_->rates.empty()) {
      intended_time = phase_->start_time + std::chrono::ceil<Duration>(next_send_offset_);
      if (intended_time > now) break;
    }
    const auto plan = source.generate_request(intended_time - phase_->start_time);
    if (!plan) return false;
    if (!phase_->rates.empty()) schedule_next_request(plan->interval_factor);
    send_request(*plan, intended_time, now);
  }
  return true;
}

// Commits are a closed loop, which neither the rate nor the limits apply to.
void LoadThread::send_commits(RequestSource& source, Timestamp now) {
  for (const auto& [completed_plan, start_time] : std::exchange(completed_commit_requests_, {})) {
    const RequestPlan plan = source.continue_commits(completed_plan);
    send_request(plan, plan.request_class == RequestClass::kFlush ? start_time : now, now);
  }
}

void LoadThread::schedule_next_request(double interval_factor) {
  const auto next_change =
      phase_->rates.upper_bound(std::chrono::ceil<Duration>(next_send_offset_));
  const double rate = std::prev(next_change)->second;
  next_send_offset_ +=
      std::chrono::duration<double>(interval_factor * std::exponential_distribution(rate)(random_));
}

std::vector<LoadThread::Request*>& LoadThread::get_free_list(uint32_t length) {
  return free_lists_[std::countr_zero(std::bit_ceil(length))];
}

void LoadThread::send_request(const RequestPlan& plan, Timestamp intended_time, Timestamp now) {
  std::vector<Request*>& free_list = get_free_list(plan.length);
  if (free_list.empty()) {
    Request& request = requests_.emplace_back();
    request.storage.resize(std::bit_ceil(plan.length));
    request.buffer = request.storage.data();
    request.handler = this;
    free_list.push_back(&request);
  }
  Request& request = *free_list.back();
  free_list.pop_back();

  const VerifierState& state = verifier_.get_state();
  request.plan = plan;
  const uint64_t base_offset =
      plan.volume_index == state.layout.data_volume_count ? state.layout.log_offset : 0;
  request.volume = {state.volume_ids[plan.volume_index],
                    base_offset + state.layout.volume_sizes[plan.volume_index]};
  request.offset = base_offset + plan.offset;
  request.length = plan.length;
  request.is_fua = plan.is_fua;
  request.intended_time = intended_time;
  request.invocation_time = now;
  if (plan.request_class == RequestClass::kRead) {
    request.type = RequestType::kRead;
    request.write_id = 0;
    verifier_.sample_floors(plan, request.floors);
    // The buffer may hold the right answer from an earlier request.
    for (uint32_t offset = 0; offset < plan.length; offset += kBlockSize) {
      store_value(request.buffer + offset, UINT64_MAX);
    }
  } else if (plan.request_class == RequestClass::kFlush) {
    request.type = RequestType::kFlush;
    request.offset = 0;
  } else {
    request.type = RequestType::kWrite;
    generate_write(request);
  }

  request.is_in_flight = true;
  if (in_flight_count_++ == 0) progress_time_ = now;
  in_flight_bytes_ += plan.length;
  const auto session_id = transport_->submit(request, plan);
  request.session_id = session_id.value_or(0);
  if (!session_id) finish_request(request, history::Outcome::kRejected, session_id.error().code);
}

void LoadThread::generate_write(Request& request) {
  request.write_id = make_write_id(thread_index_, write_count_++);
  history::generate_payload(request.write_id, request.volume.id, request.offset,
                            {request.buffer, request.plan.length});
  if (has_equal_checksums_) history::equalize_checksums({request.buffer, request.plan.length});
}

void LoadThread::handle_completion(BlockRequest& block_request, int error) {
  finish_request(static_cast<Request&>(block_request),
                 error == 0 ? history::Outcome::kOk : history::Outcome::kUnknown, error);
}

void LoadThread::finish_request(Request& request, history::Outcome outcome, int error) {
  const Timestamp now = read_clock();
  const RequestPlan& plan = request.plan;
  window_.longest_stall = std::max(window_.longest_stall, now - request.intended_time);
  if (plan.is_commit) completed_commit_requests_.emplace_back(plan, request.intended_time);
  runs_.clear();
  if (error != 0) {
    ++window_.error_count;
    add_problem(fmt::format("a {} of volume {} offset {} length {} failed: {}",
                            kRequestNames.at(static_cast<size_t>(plan.request_class)),
                            request.volume.id, plan.offset, plan.length, std::strerror(error)));
  } else {
    record_latency(request, now);
    if (request.type == RequestType::kRead) {
      verify_read(request);
    } else if (request.type == RequestType::kWrite) {
      verifier_.record_acknowledgement(plan, request.write_id, request.invocation_time - origin_,
                                       now - origin_);
    }
  }
  if (history_writer_ != nullptr) record_operation(request, outcome, error, now.count());

  progress_time_ = now;
  request.is_in_flight = false;
  --in_flight_count_;
  in_flight_bytes_ -= plan.length;
  get_free_list(plan.length).push_back(&request);
}

void LoadThread::record_latency(const Request& request, Timestamp now) {
  const RequestPlan& plan = request.plan;
  const Duration latency = now - request.intended_time;
  if (plan.is_commit) {
    if (request.type == RequestType::kFlush) window_.commit_latencies.add_sample(latency);
    return;
  }
  window_.latencies[static_cast<size_t>(plan.request_class)].add_sample(latency);
  if (now < phase_->end_time.load(std::memory_order_relaxed)) {
    ++window_.operation_count;
    window_.byte_count += plan.length;
  }
}

void LoadThread::verify_read(const Request& request) {
  history::append_sector_runs({request.buffer, request.length}, request.volume.id, request.offset,
                              runs_);
  if (auto problem = verifier_.find_wrong_answer(request.plan, request.floors, runs_)) {
    // Wrong answers are listed even after many errors.
    if (window_.wrong_answer_count++ == 0 && problems_.size() == kMaxProblemCount) {
      problems_.pop_back();
    }
    add_problem("wrong answer: " + *problem);
  }
}

void LoadThread::record_operation(Request& request, history::Outcome outcome, int error,
                                  history::EventTime response_time) {
  // A flush matters only at an accepted loss, which this history cannot record.
  if (request.type == RequestType::kFlush) return;
  const history::RecordedOperation operation{.kind = request.type == RequestType::kRead
                                                         ? history::OperationKind::kRead
                                                         : history::OperationKind::kWrite,
                                             .outcome = outcome,
                                             .error_code = static_cast<uint8_t>(error),
                                             .length = request.plan.length,
                                             .volume_id = request.volume.id,
                                             .offset = request.offset,
                                             .session_id = request.session_id,
                                             .write_id = request.write_id,
                                             .invocation_time = request.invocation_time.count(),
                                             .response_time = response_time};
  history::encode_operation(operation, runs_, history_buffer_);
  if (history_buffer_.size() < kHistoryBufferSize) return;
  history_writer_->append(history_buffer_);
  history_buffer_.clear();
}

void LoadThread::finish_history() {
  if (history_writer_ == nullptr) return;
  runs_.clear();
  for (Request& request : requests_) {
    if (request.is_in_flight) {
      record_operation(request, history::Outcome::kUnknown, 0, history::kNever);
    }
  }
  history_writer_->append(history_buffer_);
}

void LoadThread::add_problem(std::string description) {
  if (problems_.size() < kMaxProblemCount) problems_.push_back(std::move(description));
}

void LoadThread::publish_window(WindowCollector& collector, bool is_last) {
  const Timestamp now = read_clock();
  for (const Request& request : requests_) {
    if (!request.is_in_flight) continue;
    window_.longest_stall = std::max(window_.longest_stall, now - request.intended_time);
  }
  window_.in_flight_count = in_flight_count_;
  window_.retry_count = transport_->count_retries() - published_retry_count_;
  published_retry_count_ += window_.retry_count;
  collector.add_window(thread_index_, window_, is_last);
  window_ = {};
}

}  // namespace symblock::bench
