#include "vhost/message_socket.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>

#include "base/files.hpp"

namespace symblock::vhost {
namespace {

struct alignas(cmsghdr) ControlBuffer {
  std::array<std::byte, CMSG_SPACE(kMaxRegionCount * sizeof(int))> bytes{};
};

}  // namespace

Result<size_t> MessageSocket::receive_bytes(MutableByteSpan destination) {
  ControlBuffer control;
  iovec vector{destination.data(), destination.size()};
  msghdr header{.msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = &control,
                .msg_controllen = sizeof control};
  const ssize_t size = recvmsg(socket_.get(), &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size < 0) return errno == EAGAIN ? Result<size_t>(0) : make_file_error("read", "the socket");
  for (cmsghdr* entry = CMSG_FIRSTHDR(&header); entry != nullptr;
       entry = CMSG_NXTHDR(&header, entry)) {
    if (entry->cmsg_level != SOL_SOCKET || entry->cmsg_type != SCM_RIGHTS) continue;
    ByteSpan data(reinterpret_cast<std::byte*>(CMSG_DATA(entry)), entry->cmsg_len - CMSG_LEN(0));
    while (const auto value = consume_value<int>(data)) message_.descriptors.emplace_back(*value);
  }
  if ((header.msg_flags & MSG_CTRUNC) != 0 || message_.descriptors.size() > kMaxRegionCount) {
    return make_error(EPROTO,
                      "a message has more than {} file descriptors, or they exceed the agent's "
                      "open-file limit",
                      kMaxRegionCount);
  }
  if (size == 0) return make_error(ECONNRESET, "the peer has closed the connection");
  return size;
}

Result<std::optional<Message>> MessageSocket::receive_message() {
  constexpr size_t kHeaderSize = sizeof(MessageHeader);
  const MessageHeader& header = message_.header;
  while (received_size_ < kHeaderSize + message_.payload.size()) {
    const Result<size_t> size = receive_bytes(
        received_size_ < kHeaderSize
            ? std::as_writable_bytes(std::span(&message_.header, 1)).subspan(received_size_)
            : std::span(message_.payload).subspan(received_size_ - kHeaderSize));
    if (!size) return tl::unexpected(size.error());
    if (*size == 0) return std::nullopt;
    received_size_ += *size;
    if (received_size_ != kHeaderSize) continue;
    if ((header.flags & kVersionMask) != kVersion || header.payload_size > kMaxPayloadSize) {
      return make_error(
          EPROTO, "a message has version {} and {} bytes; expected version {} and at most {}",
          header.flags & kVersionMask, header.payload_size, kVersion, kMaxPayloadSize);
    }
    message_.payload.resize(header.payload_size);
  }
  received_size_ = 0;
  return std::exchange(message_, {});
}

Result<void> MessageSocket::send_message(MessageCode code, uint32_t flags, ByteSpan payload,
                                         std::span<const int> descriptors) const {
  SYMBLOCK_CHECK(descriptors.size() <= kMaxRegionCount);
  ByteVector bytes(sizeof(MessageHeader) + payload.size());
  store_bytes(store_value(bytes.data(), MessageHeader{code, kVersion | flags,
                                                      static_cast<uint32_t>(payload.size())}),
              payload);
  iovec vector{bytes.data(), bytes.size()};
  msghdr header{.msg_iov = &vector, .msg_iovlen = 1};
  ControlBuffer control;
  if (!descriptors.empty()) {
    header.msg_control = &control;
    header.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* entry = CMSG_FIRSTHDR(&header);
    entry->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    entry->cmsg_level = SOL_SOCKET;
    entry->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(entry), descriptors.data(), descriptors.size_bytes());
  }
  const ssize_t size = sendmsg(socket_.get(), &header, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (size < 0) return make_file_error("write", "the socket");
  if (static_cast<size_t>(size) == bytes.size()) return {};
  return make_error(EAGAIN, "the socket took {} of a message's {} bytes", size, bytes.size());
}

bool MessageSocket::is_closed_by_peer() const {
  pollfd entry{.fd = socket_.get(), .events = POLLRDHUP};
  // A failed poll proves nothing, so it counts as a close.
  return poll(&entry, 1, 0) != 0;
}

}  // namespace symblock::vhost
