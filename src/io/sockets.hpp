// Addresses, and the blocking system calls that set up stream sockets.
#pragma once

#include <sys/socket.h>

#include "base/file_descriptor.hpp"
#include "io/reactor.hpp"

namespace symblock {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

// Fails with EHOSTUNREACH unless the host is a numeric address, so it never waits for a resolver.
Result<SocketAddress> make_socket_address(const Endpoint& endpoint);

// A `buffer_size` of 0 keeps the kernel's automatic sizing.
Result<FileDescriptor> create_socket(const SocketAddress& address, int buffer_size);
// Accepted sockets inherit the options of create_socket.
Result<FileDescriptor> create_listening_socket(const Endpoint& endpoint, int buffer_size);

// Returns the host "unix" for a Unix socket, and an empty endpoint after a reset.
Endpoint get_peer_endpoint(const FileDescriptor& socket);
// Returns 0 unless `socket` is a Unix socket whose peer is visible in this PID namespace.
uint32_t get_peer_process_id(const FileDescriptor& socket);

}  // namespace symblock
