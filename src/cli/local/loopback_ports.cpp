#include "cli/local/loopback_ports.hpp"

#include <sys/socket.h>

#include <fstream>
#include <random>

#include "base/files.hpp"
#include "cli/local/lock_file.hpp"
#include "io/sockets.hpp"
#include "management/command_error.hpp"

namespace symblock {
namespace {

// Above the ports of common services, NBD's 10809 included.
constexpr uint32_t kMinPort = 12000;

struct PortRange {
  uint32_t first = 0;
  uint32_t end = 0;
};

// Returns the larger of the ranges below and above the ephemeral ports.
PortRange get_allocatable_range() {
  uint32_t first_ephemeral = 0;
  uint32_t last_ephemeral = UINT16_MAX;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral >> last_ephemeral;
  const PortRange below{kMinPort, std::max(kMinPort, first_ephemeral)};
  const PortRange above{std::max(kMinPort, last_ephemeral + 1), UINT16_MAX + 1};
  return below.end - below.first >= above.end - above.first ? below : above;
}

}  // namespace

uint16_t allocate_ports(uint32_t count) {
  std::error_code error;
  const std::filesystem::path temporary_directory = std::filesystem::temp_directory_path(error);
  if (error) throw CommandError(error.value(), "cannot use $TMPDIR or /tmp: {}", error.message());
  const std::filesystem::path cursor_path =
      temporary_directory / fmt::format("symblock-next-port-{}", geteuid());
  const FileDescriptor cursor = acquire_lock_file(cursor_path);
  const auto [first_port, end_port] = get_allocatable_range();
  const uint32_t range_size = end_port - first_port;
  // Each user starts at a random port.
  uint32_t port_offset = 0;
  if (pread(cursor.get(), &port_offset, sizeof port_offset, 0) != sizeof port_offset) {
    port_offset = std::random_device()();
  }
  uint32_t free_count = 0;
  for (uint32_t probe_count = 0; probe_count < 2 * range_size; ++probe_count) {
    port_offset = (port_offset + 1) % range_size;
    if (port_offset == 0) free_count = 0;
    free_count = is_port_free(first_port + port_offset) ? free_count + 1 : 0;
    if (free_count < count) continue;
    if (pwrite(cursor.get(), &port_offset, sizeof port_offset, 0) != sizeof port_offset) {
      throw_error(make_file_error("write", cursor_path));
    }
    return first_port + port_offset + 1 - count;
  }
  throw CommandError(
      "no {} consecutive free ports from {} to {}, outside net.ipv4.ip_local_port_range", count,
      first_port, end_port - 1);
}

bool is_port_free(uint16_t port) {
  const SocketAddress address = require_success(make_socket_address({kLoopbackAddress, port}));
  const FileDescriptor probe = require_success(create_socket(address, 0));
  return bind(probe.get(), address.get(), address.size) == 0;
}

}  // namespace symblock
