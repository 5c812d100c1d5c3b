// Tells a controller's front ends whether their map can be trusted. The control loop confirms it
// with etcd or with most other controllers (control/isolation_monitor.hpp). Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>

namespace symblock {

class MapConfirmation {
 public:
  // Returns the number of a confirmation that starts after this call.
  uint64_t request_confirmation() { return ++requested_number_; }
  // Whether the process's MapStore has what a witness had after that call.
  [[nodiscard]] bool is_confirmed(uint64_t number) const { return confirmed_number_ >= number; }
  // Whether confirmations have failed for so long that the controller may be evicted.
  [[nodiscard]] bool is_isolated() const { return is_isolated_; }

  // For the control loop.
  [[nodiscard]] uint64_t get_requested_number() const { return requested_number_; }
  void record_confirmation(uint64_t number) { confirmed_number_ = number; }
  // Returns whether that is a change.
  bool set_isolated(bool is_isolated) { return is_isolated_.exchange(is_isolated) != is_isolated; }

 private:
  std::atomic<uint64_t> requested_number_ = 0;
  std::atomic<uint64_t> confirmed_number_ = 0;
  std::atomic<bool> is_isolated_ = false;
};

}  // namespace symblock
