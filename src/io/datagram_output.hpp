// The datagrams that one batch sends. Consecutive ones of equal size, and one shorter one, pass
// through the kernel's network stack together if they have the same destination (UDP GSO).
#pragma once

#include <sys/socket.h>

#include <array>
#include <vector>

#include "io/byte_buffer.hpp"
#include "io/sockets.hpp"

namespace symblock {

class DatagramOutput {
 public:
  [[nodiscard]] bool empty() const { return sends_.empty(); }
  // See DatagramSocket::append_datagram.
  std::byte* append_datagram(int descriptor, const DatagramAddress& destination, size_t size);
  // Never blocks. A datagram that the kernel refuses is lost.
  void send_datagrams();

 private:
  struct Send {
    int descriptor = -1;
    DatagramAddress destination;
    size_t segment_size = 0;
    iovec bytes{};
    IpSocketAddress name{};
    alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(uint16_t))> control{};
  };

  static msghdr prepare_message(Send& send);

  ByteBuffer bytes_;
  std::vector<Send> sends_;
  std::vector<mmsghdr> messages_;
};

}  // namespace symblock
