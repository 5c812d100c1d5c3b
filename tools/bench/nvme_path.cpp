#include "bench/nvme_path.hpp"

#include <cerrno>
#include <cstring>
#include <numeric>

namespace symblock::bench {
namespace {

constexpr uint32_t kKeepAliveSeconds = 3;
constexpr uint16_t kEventRequestId = 1;
constexpr uint16_t kKeepAliveId = 2;

}  // namespace

NvmePath::Queue::Queue(NvmePath& owner, uint16_t queue_id)
    : path(owner), id(queue_id), connection(owner.reactor_.connect(owner.endpoint_, *this)) {
  send(nvme::encode_pdu(nvme::PduType::kInitializeRequest, nvme::InitializeHeader()));
}

void NvmePath::Queue::handle_input(ByteSpan bytes) {
  append_bytes(input, bytes);
  ByteSpan rest = input;
  while (rest.size() >= sizeof(nvme::ResponseCapsule) && !path.has_failed()) {
    const uint32_t size = load_value<nvme::CommonHeader>(rest.data()).pdu_size;
    if (size < sizeof(nvme::ResponseCapsule)) return path.fail("a PDU is too short");
    if (size > rest.size()) break;
    path.handle_pdu(*this, rest.first(size));
    rest = rest.subspan(size);
  }
  input.erase(input.begin(), input.end() - std::ssize(rest));
}

void NvmePath::Queue::handle_close(int error) {
  path.fail(error != 0 ? std::strerror(error) : "the controller has closed the connection");
}

NvmePath::NvmePath(Reactor& reactor, Endpoint endpoint, nvme::ConnectParameters parameters,
                   Completions& completions)
    : reactor_(reactor),
      endpoint_(std::move(endpoint)),
      parameters_(std::move(parameters)),
      completions_(completions),
      free_ids_(requests_.size()) {
  parameters_.depth = nvme::kMaxQueueDepth;
  std::iota(free_ids_.rbegin(), free_ids_.rend(), 0);
  queues_.emplace_back(*this, 0);
}

void NvmePath::submit(BlockRequest& request, uint32_t namespace_id) {
  const bool is_write = request.type == RequestType::kWrite;
  const bool is_in_capsule = is_write && request.length <= nvme::kMaxCapsuleDataSize;
  nvme::Command command{.opcode = nvme_cmd_flush, .namespace_id = namespace_id};
  if (request.type != RequestType::kFlush) {
    command = nvme::make_transfer(is_write ? nvme_cmd_write : nvme_cmd_read, namespace_id,
                                  request.offset, request.length);
  }
  if (is_in_capsule) command.data.type = nvme::DescriptorType::kInCapsule;
  if (request.is_fua) command.dword12 |= nvme::kFuaFlag;
  command.id = free_ids_.back();
  free_ids_.pop_back();
  requests_[command.id] = &request;
  queues_[1 + command.id / kRequestsPerQueue].send(
      nvme::encode_capsule(command, 0, {request.buffer, is_in_capsule ? request.length : 0}));
}

void NvmePath::handle_pdu(Queue& queue, ByteSpan pdu) {
  const nvme::PduType type = load_value<nvme::CommonHeader>(pdu.data()).type;
  if (type == nvme::PduType::kInitializeResponse) {
    parameters_.queue_id = queue.id;
    queue.send(nvme::encode_connect(parameters_));
  } else if (type == nvme::PduType::kResponseCapsule) {
    handle_response(queue, load_value<nvme::ResponseCapsule>(pdu.data()));
  } else if (type == nvme::PduType::kControllerData || type == nvme::PduType::kTransferRequest) {
    handle_data_pdu(queue, pdu);
  } else {
    fail("the controller has reported a fatal error");
  }
}

void NvmePath::handle_data_pdu(const Queue& queue, ByteSpan pdu) {
  auto header = load_value<nvme::DataHeader>(pdu.data());
  const BlockRequest* request = requests_.at(header.command_id);
  SYMBLOCK_CHECK(request != nullptr && header.offset == 0 && header.length == request->length);
  if (header.common.type == nvme::PduType::kControllerData) {
    SYMBLOCK_CHECK(pdu.size() == sizeof header + header.length);
    store_bytes(request->buffer, pdu.last(header.length));
    return;
  }
  for (; header.offset < request->length; header.offset += header.length) {
    header.length = std::min<uint64_t>(request->length - header.offset, nvme::kMaxHostDataPduSize);
    queue.send(nvme::encode_pdu(nvme::PduType::kHostData, header,
                                {request->buffer + header.offset, header.length}));
  }
}

void NvmePath::handle_response(Queue& queue, const nvme::ResponseCapsule& response) {
  const uint16_t status = response.shifted_status >> 1;
  if (queue.id != 0 && queue.is_connected) {
    BlockRequest* request = std::exchange(requests_.at(response.command_id), nullptr);
    SYMBLOCK_CHECK(request != nullptr);
    free_ids_.push_back(response.command_id);
    const int error = status == (NVME_SC_DNR | NVME_SC_CAP_EXCEEDED) ? ENOSPC : EIO;
    completions_.emplace_back(request, status == 0 ? 0 : error);
    return;
  }
  if (status != 0) return fail(fmt::format("a command has failed with the status {:#x}", status));
  silent_seconds_ = 0;
  if (!std::exchange(queue.is_connected, true)) {
    parameters_.controller_id = response.result;
    if (queue.id == 0) queue.send(nvme::encode_capsule(nvme::make_set_configuration(1)));
    ++connected_count_;
  } else if (response.command_id != kKeepAliveId) {
    // The controller has been enabled, or has sent a notice.
    while (queues_.size() < kQueueCount) queues_.emplace_back(*this, queues_.size());
    queue.send(nvme::encode_capsule({.opcode = nvme_admin_async_event, .id = kEventRequestId}));
  }
}

void NvmePath::check_liveness() {
  if (++silent_seconds_ > kKeepAliveSeconds) return fail("the controller does not answer");
  if (!is_live()) return;
  queues_[0].send(nvme::encode_capsule({.opcode = nvme_admin_keep_alive, .id = kKeepAliveId}));
}

void NvmePath::fail(std::string reason) {
  failure_ = std::move(reason);
  for (Queue& queue : queues_) queue.connection.reset();
  for (BlockRequest*& request : requests_) {
    if (request != nullptr) completions_.emplace_back(std::exchange(request, nullptr), ENOTCONN);
  }
}

}  // namespace symblock::bench
