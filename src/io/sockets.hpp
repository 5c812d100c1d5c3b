// Addresses, and the blocking system calls that set up sockets.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "base/file_descriptor.hpp"
#include "io/reactor.hpp"

namespace symblock {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

// Holds a sockaddr_in or a sockaddr_in6.
using IpSocketAddress = sockaddr_in6;

// Returns the size of the result.
socklen_t encode_address(const DatagramAddress& address, IpSocketAddress& result);
DatagramAddress decode_address(const IpSocketAddress& name);

// Fails with EHOSTUNREACH unless the host is a numeric address, so it never waits for a resolver.
Result<SocketAddress> make_socket_address(const Endpoint& endpoint);

// A `buffer_size` of 0 keeps the kernel's automatic sizing.
Result<FileDescriptor> create_socket(const SocketAddress& address, int buffer_size);
// Accepted sockets inherit the options of create_socket.
Result<FileDescriptor> create_listening_socket(const Endpoint& endpoint, int buffer_size);

// Returns the errno value of a connection attempt that waits for up to 1 s, or 0.
Result<int> probe_connection(const Endpoint& endpoint);

// Sockets with the same port share its datagrams by sender. The kernel limits `buffer_size`.
Result<FileDescriptor> create_datagram_socket(const DatagramAddress& address, int buffer_size);
// `socket` shares its port with others. Of all these, the last `priority_count` get the datagrams
// whose byte at `offset` is at least `min_value`, and the first `normal_count` get the rest.
void steer_datagrams(int socket, uint32_t normal_count, uint32_t priority_count, uint32_t offset,
                     uint8_t min_value);
size_t get_receive_buffer_size(const FileDescriptor& socket);

// Returns the host "unix" for a Unix socket, and an empty endpoint after a reset.
Endpoint get_peer_endpoint(const FileDescriptor& socket);

}  // namespace symblock
