// Runs the phases of a benchmark on all load threads, from the main thread.
#pragma once

#include <boost/asio/thread_pool.hpp>

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "bench/bench_options.hpp"
#include "bench/cluster_admin.hpp"
#include "bench/load_thread.hpp"
#include "bench/report.hpp"

namespace symblock::bench {

// Counts SIGINT and SIGTERM. Each ends the current phase.
extern std::atomic<int> interrupt_count;

class LoadDriver {
 public:
  // There is one thread per transport. `history_writer` may be null.
  LoadDriver(const BenchOptions& options, ClusterAdmin& admin, Verifier& verifier,
             history::HistoryWriter* history_writer,
             std::vector<std::unique_ptr<Transport>> transports, uint64_t seed);
  ~LoadDriver();

  // Writes or reads all data once. Returns false unless every request was sent and succeeded.
  bool scan_volumes(RequestClass request_class);
  // Runs the warm-up and the measured interval. Returns the report's measured fields.
  Result<Json> measure_traffic(const Workload& workload);

  // Of all phases so far.
  [[nodiscard]] const Window& get_totals() const { return totals_; }
  [[nodiscard]] bool has_unanswered_requests() const;
  [[nodiscard]] std::vector<std::string> list_problems() const;

 private:
  struct Worker {
    std::unique_ptr<LoadThread> load;
    boost::asio::thread_pool thread{1};
  };

  // `elapsed` is the time from the phase's start to the window's end.
  using WindowHandler = std::function<void(const Window&, Duration length, Duration elapsed)>;

  // Returns the time at which the traffic starts.
  Result<Timestamp> wait_for_start();
  // `sources` has one entry per thread. Calls `handle_tick` every few milliseconds.
  void run_phase(Phase& phase, const std::vector<RequestSource*>& sources,
                 const WindowHandler& handle_window, const std::function<void()>& handle_tick);

  const BenchOptions& options_;
  ClusterAdmin& admin_;
  const DataLayout& layout_;
  uint64_t seed_;
  std::deque<Worker> workers_;
  Window totals_;
  int handled_interrupt_count_ = 0;
};

}  // namespace symblock::bench
