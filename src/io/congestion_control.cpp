#include "io/congestion_control.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <string_view>

namespace symblock {
namespace {

// A check is a system call, so both this time and this much output lie between two.
constexpr Duration kCheckInterval = std::chrono::milliseconds(50);
constexpr size_t kMinCheckedSize = size_t{128} << 10;
constexpr uint32_t kMaxLimitedCount = 3;

// Fails, which changes nothing, if the kernel lacks or restricts the algorithm.
void select_algorithm(const FileDescriptor& socket, std::string_view name) {
  setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size());
}

// Whether output waits for a congestion window that a loss has reduced. Output that waits for the
// receiver's window has few segments in flight instead.
bool is_limited_by_loss(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         info.tcpi_total_retrans != 0 && info.tcpi_notsent_bytes != 0 &&
         2 * info.tcpi_unacked >= info.tcpi_snd_cwnd;
}

}  // namespace

void select_initial_congestion_control(const FileDescriptor& socket) {
  select_algorithm(socket, "reno");
}

void CongestionMonitor::record_send(const FileDescriptor& socket, size_t size, Timestamp time) {
  unchecked_size_ += size;
  if (unchecked_size_ < kMinCheckedSize || time < next_check_time_) return;
  unchecked_size_ = 0;
  next_check_time_ = time + kCheckInterval;
  limited_count_ = is_limited_by_loss(socket) ? limited_count_ + 1 : 0;
  if (limited_count_ < kMaxLimitedCount) return;
  select_algorithm(socket, "bbr");
  next_check_time_ = Timestamp::max();
}

}  // namespace symblock
