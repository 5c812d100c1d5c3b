#pragma once

#include <memory>
#include <string>
#include <thread>

#include "io/uring_reactor.hpp"

namespace symblock {

// A reactor that runs on its own thread, with all signals blocked.
class ReactorThread {
 public:
  // `name` is the thread's name, cut to 15 bytes.
  static Result<std::unique_ptr<ReactorThread>> start(const std::string& name,
                                                      const UringOptions& options = {});
  // Runs the tasks posted so far and joins the thread. The reactor's objects must be destroyed by
  // then, at the latest in one of those tasks.
  ~ReactorThread();

  [[nodiscard]] UringReactor& get_reactor() const { return *reactor_; }
  // Runs `task` on the reactor's thread and returns after it. For other threads only.
  void run_and_wait(const Reactor::Task& task) const;
  [[nodiscard]] Duration read_cpu_time();

 private:
  ReactorThread(std::unique_ptr<UringReactor> reactor, const std::string& name);

  std::unique_ptr<UringReactor> reactor_;
  std::jthread thread_;
};

}  // namespace symblock
