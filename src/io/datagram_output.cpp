#include "io/datagram_output.hpp"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>
#include <utility>

namespace symblock {
namespace {

// A send may arrive in one piece, and must then fit into a receive buffer.
constexpr size_t kMaxSendSize = 65000;
constexpr size_t kMaxSegmentCount = 64;  // The kernel's UDP_MAX_SEGMENTS.
// With UDP_SEGMENT, the kernel keeps even a single datagram in page fragments. Otherwise it rounds
// the size up to a power of two, which halves what a socket buffer holds. It is below the smallest
// probe, so that probes fail on a route that refuses UDP_SEGMENT, such as one with IPsec.
constexpr size_t kMinPagedSize = 1024;

}  // namespace

std::byte* DatagramOutput::append_datagram(int descriptor, const DatagramAddress& destination,
                                           size_t size) {
  SYMBLOCK_CHECK(size != 0);
  const auto can_extend = [&](const Send& send) {
    return send.descriptor == descriptor && send.destination == destination &&
           size <= send.segment_size && send.bytes.iov_len % send.segment_size == 0 &&
           send.bytes.iov_len + size <=
               std::min(kMaxSendSize, kMaxSegmentCount * send.segment_size);
  };
  if (sends_.empty() || !can_extend(sends_.back())) {
    sends_.push_back({descriptor, destination, size});
  }
  sends_.back().bytes.iov_len += size;
  return bytes_.append(size);
}

msghdr DatagramOutput::prepare_message(Send& send) {
  msghdr message{.msg_name = &send.name,
                 .msg_namelen = encode_address(send.destination, send.name),
                 .msg_iov = &send.bytes,
                 .msg_iovlen = 1};
  if (send.bytes.iov_len == send.segment_size && send.segment_size < kMinPagedSize) return message;
  message.msg_control = send.control.data();
  message.msg_controllen = send.control.size();
  const cmsghdr header{CMSG_LEN(sizeof(uint16_t)), SOL_UDP, UDP_SEGMENT};
  std::memcpy(send.control.data(), &header, sizeof header);
  store_value(send.control.data() + CMSG_LEN(0), static_cast<uint16_t>(send.segment_size));
  return message;
}

void DatagramOutput::send_datagrams() {
  auto* position = const_cast<std::byte*>(bytes_.get_bytes().data());
  for (Send& send : sends_) {
    send.bytes.iov_base = std::exchange(position, position + send.bytes.iov_len);
    messages_.push_back({prepare_message(send)});
  }
  for (size_t index = 0; index < sends_.size();) {
    const int descriptor = sends_[index].descriptor;
    size_t end_index = index + 1;
    while (end_index < sends_.size() && sends_[end_index].descriptor == descriptor) ++end_index;
    // sendmmsg stops before a message that fails, and fails only if that is the first one.
    index += std::max(sendmmsg(descriptor, &messages_[index], end_index - index, MSG_DONTWAIT), 1);
  }
  bytes_.clear();
  sends_.clear();
  messages_.clear();
}

}  // namespace symblock
