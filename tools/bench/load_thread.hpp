// One thread's hosts: sends requests on schedule, verifies the responses and measures them.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "bench/request_source.hpp"
#include "bench/transport.hpp"
#include "bench/verifier.hpp"
#include "bench/window_collector.hpp"
#include "history/history_file.hpp"

namespace symblock::bench {

inline Timestamp read_clock() { return std::chrono::steady_clock::now().time_since_epoch(); }

// One stage of a run, which all threads share.
struct Phase {
  Timestamp start_time{};
  // No request is sent afterward. May be lowered while the phase runs.
  std::atomic<Timestamp> end_time{Timestamp::max()};
  // A thread gives up after this long without a response, unless end_time is finite and ahead.
  Duration timeout{};

  // Per thread.
  // Poisson arrivals per second, by the time since start_time at which each rate begins. The first
  // begins at 0. Without any, only the limits below apply.
  std::map<Duration, double> rates;
  uint32_t max_in_flight_count = 0;
  uint64_t max_in_flight_bytes = 0;  // The last request may exceed it.
};

class LoadThread final : private CompletionHandler {
 public:
  // `origin` precedes every request. `history_writer` may be null.
  LoadThread(uint32_t thread_index, std::unique_ptr<Transport> transport, Verifier& verifier,
             history::HistoryWriter* history_writer, Timestamp origin, uint64_t seed);

  // See history::equalize_checksums.
  void set_equal_checksums(bool has_equal_checksums) { has_equal_checksums_ = has_equal_checksums; }

  // Returns when `source` or the phase has ended and every request has completed or timed out.
  // Every call is from the same thread.
  void run_phase(const Phase& phase, RequestSource& source, WindowCollector& collector);
  // Adds the unanswered requests to the history, and writes what is buffered.
  void finish_history();

  [[nodiscard]] uint32_t get_in_flight_count() const { return in_flight_count_; }
  // Descriptions of the first few errors and wrong answers.
  [[nodiscard]] const std::vector<std::string>& get_problems() const { return problems_; }

 private:
  struct Request : BlockRequest {
    RequestPlan plan;
    history::WriteId write_id = 0;
    SessionId session_id = 0;
    Timestamp intended_time{};
    Timestamp invocation_time{};
    bool is_in_flight = false;
    ByteVector storage;
    std::vector<uint64_t> floors;
  };

  void handle_completion(BlockRequest& block_request, int error) override;
  void generate_write(Request& request);
  void finish_request(Request& request, history::Outcome outcome, int error);
  void record_latency(const Request& request, Timestamp now);
  void verify_read(const Request& request);
  void record_operation(Request& request, history::Outcome outcome, int error,
                        history::EventTime response_time);
  void add_problem(std::string description);

  [[nodiscard]] bool can_send() const;
  // Returns false once `source` has ended.
  bool send_due_requests(RequestSource& source, Timestamp now);
  void send_commits(RequestSource& source, Timestamp now);
  void schedule_next_request(double interval_factor);
  void send_request(const RequestPlan& plan, Timestamp intended_time, Timestamp now);
  std::vector<Request*>& get_free_list(uint32_t length);
  void publish_window(WindowCollector& collector, bool is_last);

  uint32_t thread_index_;
  Verifier& verifier_;
  history::HistoryWriter* history_writer_;
  Timestamp origin_;
  std::mt19937_64 random_;
  bool has_equal_checksums_ = false;
  uint64_t write_count_ = 0;
  uint64_t published_retry_count_ = 0;

  const Phase* phase_ = nullptr;
  std::chrono::duration<double, std::nano> next_send_offset_{};  // From the phase's start.
  Timestamp progress_time_{};
  uint32_t in_flight_count_ = 0;
  uint64_t in_flight_bytes_ = 0;
  Window window_;
  // The completed requests of commit logs, and the start times of their commits.
  std::vector<std::pair<RequestPlan, Timestamp>> completed_commit_requests_;

  std::deque<Request> requests_;
  std::array<std::vector<Request*>, 32> free_lists_;  // By the logarithm of the storage size.
  std::vector<history::SectorRun> runs_;
  ByteVector history_buffer_;
  std::vector<std::string> problems_;
  std::unique_ptr<Transport> transport_;  // Last, since it refers to unanswered requests.
};

}  // namespace symblock::bench
