#include "bench/vhost_disk.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <atomic>
#include <bit>
#include <cerrno>

#include "base/files.hpp"
#include "io/sockets.hpp"

namespace symblock::bench {
namespace {

using vhost::make_feature;
using vhost::MessageCode;

constexpr uint16_t kRingSize = vhost::kMaxQueueSize;
constexpr uint64_t kDiskMemorySize = uint64_t{256} << 20;
constexpr uint64_t kFirstBufferOffset = uint64_t{1} << 20;
constexpr int kReplyTimeoutMilliseconds = 40'000;
constexpr uint64_t kDriverFeatures =
    make_feature(VIRTIO_F_VERSION_1) | make_feature(VIRTIO_RING_F_INDIRECT_DESC) |
    make_feature(VIRTIO_RING_F_EVENT_IDX) | make_feature(VIRTIO_BLK_F_FLUSH) |
    vhost::kFeatureProtocolFeatures;

uint64_t get_buffer_capacity(uint64_t length) {
  return std::bit_ceil(std::max<uint64_t>(length, kBlockSize));
}

// Through the directory's descriptor, because the path of a socket has at most 107 bytes.
Result<FileDescriptor> connect_socket(const std::filesystem::path& path) {
  const FileDescriptor directory(open(path.parent_path().c_str(), O_PATH | O_CLOEXEC));
  if (!directory.is_open()) return make_file_error("open", path.parent_path());
  const auto address = make_socket_address(
      {fmt::format("/proc/self/fd/{}/{}", directory.get(), path.filename().string())});
  if (!address) return tl::unexpected(address.error());
  Result<FileDescriptor> socket = create_socket(*address, 0);
  if (socket && ::connect(socket->get(), address->get(), address->size) != 0) {
    return make_file_error("connect to", path);
  }
  return socket;
}

}  // namespace

// The start of the guest's memory. An offset is both a guest address and a front end's address.
struct VhostDisk::Layout {
  struct alignas(128) Command {
    std::array<vring_desc, 3> descriptors;
    virtio_blk_outhdr header;
    uint8_t status;
  };

  std::array<vring_desc, kRingSize> descriptors;
  alignas(64) uint16_t available_flags;
  std::atomic<uint16_t> available_index;
  std::array<uint16_t, kRingSize> available_heads;
  std::atomic<uint16_t> interrupt_index;
  alignas(64) uint16_t used_flags;
  std::atomic<uint16_t> used_index;
  std::array<vring_used_elem, kRingSize> used_entries;
  std::atomic<uint16_t> kick_index;
  std::array<Command, kRingSize> commands;

  [[nodiscard]] uint64_t get_address(const void* field) const {
    return static_cast<const char*>(field) - reinterpret_cast<const char*>(this);
  }
};

VhostDisk::VhostDisk(UringReactor& reactor, std::filesystem::path socket_path,
                     Completions& completions)
    : reactor_(reactor),
      socket_path_(std::move(socket_path)),
      completions_(completions),
      kick_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      call_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      slots_(kRingSize) {
  static_assert(sizeof(Layout) <= kFirstBufferOffset);
  for (uint16_t head = kRingSize; head > 0; --head) free_heads_.push_back(head - 1);
}

Result<std::unique_ptr<VhostDisk>> VhostDisk::create(UringReactor& reactor,
                                                     std::filesystem::path socket_path,
                                                     Completions& completions) {
  std::unique_ptr<VhostDisk> disk(new VhostDisk(reactor, std::move(socket_path), completions));
  if (!disk->kick_event_.is_open() || !disk->call_event_.is_open()) {
    return make_file_error("create", "an eventfd");
  }
  return vhost::create_sealed_memory_file("symblock-bench", kDiskMemorySize)
      .and_then([&](FileDescriptor file) {
        disk->memory_file_ = std::move(file);
        return vhost::SharedMapping::create(disk->memory_file_, {kDiskMemorySize},
                                            disk->fault_flag_);
      })
      .map([&](auto mapping) {
        disk->memory_ = std::move(mapping);
        disk->call_watch_ = reactor.watch_descriptor(
            disk->call_event_.get(), std::bind_front(&VhostDisk::receive_completions, disk.get()));
        return std::move(disk);
      });
}

VhostDisk::~VhostDisk() {
  if (!socket_) return;
  if (free_heads_.size() == kRingSize) {
    (void)send_query(MessageCode::kGetRingBase, get_value_bytes(vhost::RingState{}));
  }
  shutdown(socket_->get_descriptor(), SHUT_RDWR);
}

VhostDisk::Layout& VhostDisk::get_layout() const {
  return *reinterpret_cast<Layout*>(memory_->get_bytes().data());
}

Result<void> VhostDisk::connect() {
  Result<void> result = connect_socket(socket_path_).and_then([this](FileDescriptor socket) {
    socket_.emplace(std::move(socket));
    return set_up_device();
  });
  if (!result) {
    socket_.reset();
    return result;
  }
  socket_watch_ = reactor_.watch_descriptor(socket_->get_descriptor(), [this] {
    if (!socket_->is_closed_by_peer()) return;
    socket_watch_.reset();
    socket_.reset();
  });
  return {};
}

Result<vhost::Message> VhostDisk::send_query(MessageCode code, ByteSpan payload) {
  if (auto sent = socket_->send_message(code, 0, payload); !sent) {
    return tl::unexpected(sent.error());
  }
  pollfd entry{.fd = socket_->get_descriptor(), .events = POLLIN};
  while (poll(&entry, 1, kReplyTimeoutMilliseconds) == 1) {
    auto reply = socket_->receive_message();
    if (!reply) {
      return make_error(reply.error().code, "{}: {}", socket_path_.string(), reply.error().message);
    }
    if (*reply) return std::move(**reply);
  }
  return make_error(ETIMEDOUT, "{} did not answer message {}", socket_path_.string(),
                    static_cast<uint32_t>(code));
}

Result<void> VhostDisk::set_up_device() {
  Result<void> result;
  const auto send_setting = [&](MessageCode code, const auto& payload,
                                const FileDescriptor& file = {}) {
    const int descriptor = file.get();
    if (!result) return;
    result = socket_->send_message(code, 0, get_value_bytes(payload),
                                   std::span(&descriptor, file.is_open() ? 1 : 0));
  };
  const auto features = send_query(MessageCode::kGetFeatures, {}).and_then([](const auto& reply) {
    return reply.template decode_payload<uint64_t>();
  });
  if (!features) return tl::unexpected(features.error());
  if ((*features & kDriverFeatures) != kDriverFeatures) {
    return make_error(EPROTO, "the server lacks the features {:#x}", kDriverFeatures & ~*features);
  }
  send_setting(MessageCode::kSetProtocolFeatures,
               vhost::kProtocolConfig | vhost::kProtocolInflight);
  send_setting(MessageCode::kSetFeatures, kDriverFeatures);
  if (!inflight_file_.is_open()) {
    ByteVector config(sizeof(vhost::ConfigHeader) + sizeof(virtio_blk_config));
    store_value(config.data(), vhost::ConfigHeader{.size = sizeof(virtio_blk_config)});
    auto reply = send_query(MessageCode::kGetConfig, config).and_then([this](const auto&) {
      return send_query(MessageCode::kGetInflightDescriptor,
                        get_value_bytes(vhost::InflightDescription{{}, 1, kRingSize}));
    });
    if (!reply) return tl::unexpected(reply.error());
    const auto description = reply->decode_payload<vhost::InflightDescription>();
    if (!description || reply->descriptors.size() != 1) {
      return make_error(EPROTO, "the server has sent no in-flight table");
    }
    inflight_description_ = *description;
    inflight_file_ = std::move(reply->descriptors.front());
  }
  const Layout& layout = get_layout();
  struct MemoryTable {
    vhost::MemoryTableHeader header{.region_count = 1};
    vhost::MemoryRegion region{.size = kDiskMemorySize};
  };
  send_setting(MessageCode::kSetInflightDescriptor, inflight_description_, inflight_file_);
  send_setting(MessageCode::kSetMemoryTable, MemoryTable{}, memory_file_);
  send_setting(MessageCode::kSetRingSize, vhost::RingState{0, kRingSize});
  send_setting(MessageCode::kSetRingBase, vhost::RingState{0, layout.used_index});
  send_setting(
      MessageCode::kSetRingAddresses,
      vhost::RingAddresses{.descriptor_address = layout.get_address(&layout.descriptors),
                           .used_address = layout.get_address(&layout.used_flags),
                           .available_address = layout.get_address(&layout.available_flags)});
  send_setting(MessageCode::kSetRingCall, uint64_t{0}, call_event_);
  send_setting(MessageCode::kSetRingKick, uint64_t{0}, kick_event_);
  send_setting(MessageCode::kSetRingEnable, vhost::RingState{0, 1});
  return result;
}

bool VhostDisk::add_request(BlockRequest& request) {
  waiting_requests_.push_back(&request);
  return !std::exchange(has_new_requests_, true);
}

std::optional<uint64_t> VhostDisk::allocate_buffer(uint64_t length) {
  const uint64_t capacity = get_buffer_capacity(length);
  std::vector<uint64_t>& free_buffers = free_buffers_[std::countr_zero(capacity)];
  if (!free_buffers.empty()) {
    const uint64_t offset = free_buffers.back();
    free_buffers.pop_back();
    return offset;
  }
  if (kFirstBufferOffset + buffer_end_ + capacity > kDiskMemorySize) {
    if (free_heads_.size() != kRingSize) return std::nullopt;
    free_buffers_ = {};
    buffer_end_ = 0;
  }
  return kFirstBufferOffset + std::exchange(buffer_end_, buffer_end_ + capacity);
}

void VhostDisk::send_requests() {
  has_new_requests_ = false;
  while (!waiting_requests_.empty() && !free_heads_.empty()) {
    BlockRequest& request = *waiting_requests_.front();
    const std::optional<uint64_t> buffer_offset = allocate_buffer(request.length);
    if (!buffer_offset) break;
    waiting_requests_.pop_front();
    const uint16_t head = free_heads_.back();
    free_heads_.pop_back();
    const bool is_write = request.type == RequestType::kWrite;
    slots_[head] = {&request, *buffer_offset, is_write && request.is_fua};
    if (is_write)
      store_bytes(&memory_->get_bytes()[*buffer_offset], {request.buffer, request.length});
    add_command(head, request.type);
  }
  Layout& layout = get_layout();
  const uint16_t first_index = layout.available_index;
  if (first_index == available_index_) return;
  layout.available_index = available_index_;
  if (static_cast<uint16_t>(layout.kick_index - first_index) <
      static_cast<uint16_t>(available_index_ - first_index)) {
    eventfd_write(kick_event_.get(), 1);
  }
}

void VhostDisk::add_command(uint16_t head, RequestType type) {
  Layout& layout = get_layout();
  Layout::Command& command = layout.commands[head];
  const Slot& slot = slots_[head];
  command.header = {.type = VIRTIO_BLK_T_FLUSH};
  command.status = UINT8_MAX;
  uint32_t count = 0;
  command.descriptors[count++] = {layout.get_address(&command.header), sizeof command.header,
                                  VRING_DESC_F_NEXT, 1};
  if (type != RequestType::kFlush) {
    const bool is_read = type == RequestType::kRead;
    command.header.type = is_read ? VIRTIO_BLK_T_IN : VIRTIO_BLK_T_OUT;
    command.header.sector = slot.request->offset / kSectorSize;
    command.descriptors[count++] = {
        slot.buffer_offset, static_cast<uint32_t>(slot.request->length),
        static_cast<uint16_t>(VRING_DESC_F_NEXT | (is_read ? VRING_DESC_F_WRITE : 0)), 2};
  }
  command.descriptors[count++] = {layout.get_address(&command.status), 1, VRING_DESC_F_WRITE, 0};
  layout.descriptors[head] = {layout.get_address(&command.descriptors),
                              static_cast<uint32_t>(count * sizeof(vring_desc)),
                              VRING_DESC_F_INDIRECT, 0};
  layout.available_heads[available_index_++ % kRingSize] = head;
}

void VhostDisk::receive_completions() {
  Layout& layout = get_layout();
  do {
    for (const uint16_t end_index = layout.used_index; used_index_ != end_index;) {
      finish_command(static_cast<uint16_t>(layout.used_entries[used_index_++ % kRingSize].id));
    }
    layout.interrupt_index = used_index_;
  } while (layout.used_index != used_index_);
  send_requests();
}

void VhostDisk::finish_command(uint16_t head) {
  SYMBLOCK_CHECK(head < kRingSize && slots_[head].request != nullptr);
  Slot& slot = slots_[head];
  const bool is_successful = get_layout().commands[head].status == VIRTIO_BLK_S_OK;
  if (is_successful && std::exchange(slot.needs_flush, false)) {
    return add_command(head, RequestType::kFlush);
  }
  BlockRequest& request = *std::exchange(slot.request, nullptr);
  if (is_successful && request.type == RequestType::kRead) {
    store_bytes(request.buffer, memory_->get_bytes().subspan(slot.buffer_offset, request.length));
  }
  free_buffers_[std::countr_zero(get_buffer_capacity(request.length))].push_back(
      slot.buffer_offset);
  free_heads_.push_back(head);
  completions_.emplace_back(&request, is_successful ? 0 : EIO);
}

}  // namespace symblock::bench
