#include "io/sockets.hpp"

#include <linux/filter.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <array>
#include <cerrno>
#include <filesystem>
#include <system_error>

#include "base/files.hpp"
#include "io/congestion_control.hpp"
#include "io/endpoint_text.hpp"

namespace symblock {
namespace {

// An idle connection to a machine that has vanished closes after 30 s.
constexpr int kKeepaliveIdleSeconds = 15;
constexpr int kKeepaliveIntervalSeconds = 5;
constexpr int kKeepaliveProbeCount = 3;

void set_option(const FileDescriptor& socket, int level, int name, int value) {
  SYMBLOCK_CHECK(setsockopt(socket.get(), level, name, &value, sizeof value) == 0);
}

Result<SocketAddress> make_unix_address(const std::string& path) {
  sockaddr_un unix_address{};
  if (path.empty() || path.size() >= sizeof unix_address.sun_path) {
    return make_error(ENAMETOOLONG, "the socket path {:?} must have 1 to {} bytes", path,
                      sizeof unix_address.sun_path - 1);
  }
  unix_address.sun_family = AF_UNIX;
  path.copy(unix_address.sun_path, path.size());
  SocketAddress address{.size = sizeof unix_address};
  std::memcpy(&address.storage, &unix_address, sizeof unix_address);
  return address;
}

// A socket file outlives a process that crashed.
void remove_stale_socket(const std::string& path, const SocketAddress& address) {
  std::error_code error;
  if (!std::filesystem::is_socket(std::filesystem::symlink_status(path, error))) return;
  const FileDescriptor probe(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (connect(probe.get(), address.get(), address.size) != 0 && errno == ECONNREFUSED) {
    unlink(path.c_str());
  }
}

}  // namespace

Result<SocketAddress> make_socket_address(const Endpoint& endpoint) {
  if (endpoint.port == 0) return make_unix_address(endpoint.host);
  addrinfo hints{};
  hints.ai_socktype = SOCK_STREAM;
  hints.ai_flags = AI_NUMERICSERV | AI_NUMERICHOST;
  addrinfo* entries = nullptr;
  const int result =
      getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &entries);
  if (result != 0) {
    return make_error(EHOSTUNREACH, "invalid IP address {:?}: {}", endpoint.host,
                      gai_strerror(result));
  }
  SocketAddress address{.size = entries->ai_addrlen};
  std::memcpy(&address.storage, entries->ai_addr, entries->ai_addrlen);
  freeaddrinfo(entries);
  return address;
}

Result<FileDescriptor> create_socket(const SocketAddress& address, int buffer_size) {
  FileDescriptor result(socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!result.is_open()) return make_file_error("create", "a socket");
  if (buffer_size != 0) {
    set_option(result, SOL_SOCKET, SO_SNDBUF, buffer_size);
    set_option(result, SOL_SOCKET, SO_RCVBUF, buffer_size);
  }
  if (address.storage.ss_family != AF_UNIX) {
    // Also set for outgoing sockets, so that an ephemeral port never blocks a restarting listener.
    set_option(result, SOL_SOCKET, SO_REUSEADDR, 1);
    set_option(result, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(result, IPPROTO_TCP, TCP_NODELAY, 1);
    select_initial_congestion_control(result);
    set_option(result, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
    set_option(result, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
    set_option(result, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
  }
  return result;
}

Result<int> probe_connection(const Endpoint& endpoint) {
  return make_socket_address(endpoint).and_then([](const SocketAddress& address) {
    return create_socket(address, 0).map([&](const FileDescriptor& probe) {
      constexpr timeval kConnectTimeout{.tv_sec = 1, .tv_usec = 0};
      setsockopt(probe.get(), SOL_SOCKET, SO_SNDTIMEO, &kConnectTimeout, sizeof kConnectTimeout);
      return connect(probe.get(), address.get(), address.size) == 0 ? 0 : errno;
    });
  });
}

Result<FileDescriptor> create_listening_socket(const Endpoint& endpoint, int buffer_size) {
  const Result<SocketAddress> address = make_socket_address(endpoint);
  if (!address) return tl::unexpected(address.error());
  Result<FileDescriptor> listener = create_socket(*address, buffer_size);
  if (!listener) return listener;
  const std::string name = endpoint.port == 0 ? endpoint.host : format_endpoint_text(endpoint);
  if (endpoint.port == 0) {
    remove_stale_socket(endpoint.host, *address);
    // bind gives the file the socket's mode.
    if (fchmod(listener->get(), 0600) != 0) return make_file_error("set the mode of", name);
  }
  if (bind(listener->get(), address->get(), address->size) != 0 ||
      listen(listener->get(), SOMAXCONN) != 0) {
    return make_file_error("listen on", name);
  }
  return listener;
}

socklen_t encode_address(const DatagramAddress& address, IpSocketAddress& result) {
  if (address.is_ipv6) {
    result = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&result.sin6_addr, address.ip.data(), sizeof result.sin6_addr);
    return sizeof result;
  }
  const sockaddr_in ipv4_name{AF_INET, htons(address.port), load_value<in_addr>(address.ip.data())};
  std::memcpy(&result, &ipv4_name, sizeof ipv4_name);
  return sizeof ipv4_name;
}

DatagramAddress decode_address(const IpSocketAddress& name) {
  DatagramAddress address{.port = ntohs(name.sin6_port), .is_ipv6 = name.sin6_family == AF_INET6};
  if (address.is_ipv6) {
    std::memcpy(address.ip.data(), &name.sin6_addr, sizeof name.sin6_addr);
  } else {
    sockaddr_in ipv4_name{};
    std::memcpy(&ipv4_name, &name, sizeof ipv4_name);
    store_value(address.ip.data(), ipv4_name.sin_addr);
  }
  return address;
}

Result<FileDescriptor> create_datagram_socket(const DatagramAddress& address, int buffer_size) {
  FileDescriptor result(socket(address.is_ipv6 ? AF_INET6 : AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!result.is_open()) return make_file_error("create", "a UDP socket");
  set_option(result, SOL_SOCKET, SO_SNDBUF, buffer_size);
  set_option(result, SOL_SOCKET, SO_RCVBUF, buffer_size);
  set_option(result, SOL_SOCKET, SO_REUSEPORT, address.port != 0 ? 1 : 0);
  set_option(result, SOL_UDP, UDP_GRO, 1);
  // No IP fragments: after some loss, incomplete datagrams fill the receiver's reassembly memory.
  set_option(result, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  if (address.is_ipv6) set_option(result, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_DO);
  IpSocketAddress name{};
  const socklen_t name_size = encode_address(address, name);
  if (bind(result.get(), reinterpret_cast<const sockaddr*>(&name), name_size) != 0) {
    return make_file_error("bind to", fmt::format("UDP port {}", address.port));
  }
  return result;
}

void steer_datagrams(int socket, uint32_t normal_count, uint32_t priority_count, uint32_t offset,
                     uint8_t min_value) {
  auto instructions = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offset),
      BPF_JUMP(BPF_JMP | BPF_JGE, min_value, 3, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_STMT(BPF_ALU | BPF_MOD, normal_count),
      BPF_STMT(BPF_RET | BPF_A, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_STMT(BPF_ALU | BPF_MOD, priority_count),
      BPF_STMT(BPF_ALU | BPF_ADD, normal_count),
      BPF_STMT(BPF_RET | BPF_A, 0),
  });
  const sock_fprog program{instructions.size(), instructions.data()};
  // After a failure, the kernel keeps choosing the socket by the sender's address.
  setsockopt(socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program);
}

size_t get_receive_buffer_size(const FileDescriptor& socket) {
  int buffer_size = 0;
  socklen_t size = sizeof buffer_size;
  SYMBLOCK_CHECK(getsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &buffer_size, &size) == 0);
  return buffer_size;
}

Endpoint get_peer_endpoint(const FileDescriptor& socket) {
  SocketAddress address;
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (getpeername(socket.get(), reinterpret_cast<sockaddr*>(&address.storage), &address.size) !=
      0) {
    return {};
  }
  if (address.storage.ss_family == AF_UNIX) return {"unix", 0};
  if (getnameinfo(address.get(), address.size, host.data(), host.size(), port.data(), port.size(),
                  NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return {};
  }
  return {host.data(), static_cast<uint16_t>(std::stoi(port.data()))};
}

}  // namespace symblock
