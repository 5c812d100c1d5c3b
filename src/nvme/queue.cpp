#include "nvme/queue.hpp"

#include <algorithm>
#include <cstddef>

#include "base/checksum.hpp"
#include "map/map_check.hpp"

namespace symblock::nvme {
namespace {

// The data of an admin command, and more than its two PDUs add to that.
constexpr size_t kMaxResponseSize = kMaxAdminTransferSize + 256;

tl::unexpected<FatalError> make_sequence_error(std::string message) {
  return tl::unexpected(FatalError{FatalStatus::kSequenceError, 0, std::move(message)});
}

// Returns the status of a command whose descriptor or flags are invalid, and otherwise 0.
uint16_t check_command(const Command& command, size_t capsule_data_size) {
  if ((command.flags & kCommandFuseMask) != 0) return NVME_SC_INVALID_FIELD;
  const DataDescriptor& descriptor = command.data;
  if (descriptor.length == 0) return NVME_SC_SUCCESS;
  if (descriptor.type == DescriptorType::kTransport) {
    return descriptor.length > kMaxTransferSize ? NVME_SC_INVALID_FIELD : NVME_SC_SUCCESS;
  }
  if (descriptor.type != DescriptorType::kInCapsule) return NVME_SC_SGL_INVALID_TYPE;
  if (descriptor.offset > capsule_data_size) return NVME_SC_SGL_INVALID_OFFSET;
  return descriptor.length > capsule_data_size - descriptor.offset ? NVME_SC_SGL_INVALID_DATA
                                                                   : NVME_SC_SUCCESS;
}

}  // namespace

Queue::Queue(std::unique_ptr<Connection> connection, Handler& handler)
    : connection_(std::move(connection)),
      handler_(handler),
      remote_address_(unmap_ipv4_address(connection_->get_remote_endpoint().host)) {
  connection_->set_handler(*this);
}

void Queue::handle_input(ByteSpan bytes) {
  while (!bytes.empty() && !has_ended_) {
    const auto handled = reader_.read_pdu(bytes).and_then([this](const std::optional<Pdu>& pdu) {
      return pdu ? handle_pdu(*pdu) : tl::expected<void, FatalError>();
    });
    if (!handled) terminate(handled.error());
  }
}

tl::expected<void, FatalError> Queue::handle_pdu(const Pdu& pdu) {
  if (pdu.type == PduType::kHostTermination) {
    handler_.report_warning(fmt::format(
        "the NVMe host at {} has ended a connection with the fatal status {}", remote_address_,
        static_cast<uint16_t>(load_value<TerminationHeader>(pdu.header.data()).status)));
    close();
    return {};
  }
  if (is_initialized_ == (pdu.type == PduType::kInitializeRequest)) {
    return make_sequence_error("ICReq must be the first PDU, and only the first");
  }
  if (!is_initialized_)
    return handle_initialize_request(load_value<InitializeHeader>(pdu.header.data()));
  if (pdu.type == PduType::kCommandCapsule) return handle_capsule(pdu);
  return handler_.handle_host_data(*this, pdu);
}

void Queue::handle_drain() {
  if (!has_ended_) handler_.handle_drain(*this);
}

tl::expected<void, FatalError> Queue::handle_initialize_request(const InitializeHeader& request) {
  if (request.format_version != 0) {
    return tl::unexpected(FatalError{FatalStatus::kUnsupportedParameter,
                                     offsetof(InitializeHeader, format_version),
                                     fmt::format("PFV is {}, expected 0", request.format_version)});
  }
  if (request.data_alignment > kMaxDataAlignment) {
    return tl::unexpected(FatalError{
        FatalStatus::kInvalidField, offsetof(InitializeHeader, data_alignment),
        fmt::format("HPDA is {}, expected at most {}", request.data_alignment, kMaxDataAlignment)});
  }
  const uint8_t digest_flags = request.digest_flags & (kPduHeaderDigest | kPduDataDigest);
  send_pdu(PduType::kInitializeResponse,
           InitializeHeader{.digest_flags = digest_flags, .limit = kMaxHostDataPduSize});
  is_initialized_ = true;
  digest_flags_ = digest_flags;
  data_alignment_ = 4 * (request.data_alignment + 1);
  reader_.set_digest_flags(digest_flags);
  return {};
}

tl::expected<void, FatalError> Queue::handle_capsule(const Pdu& pdu) {
  // The host has received no unsent response, so their commands still occupy its queue.
  const size_t max_unsent_size =
      id_ == 0 ? depth_ * kMaxResponseSize : 2 * size_t{kMaxIoOutputSize};
  if (++unanswered_count_ > depth_ || get_unsent_size() > max_unsent_size) {
    return make_sequence_error(fmt::format("more than {} commands are outstanding", depth_));
  }
  const Command command = load_value<CommandCapsule>(pdu.header.data()).command;
  head_ = (head_ + 1) % depth_;
  if (pdu.has_damaged_data) {
    send_response(command.id, {NVME_SC_TRAN_TPORT_ERROR});
  } else if (const uint16_t status = check_command(command, pdu.data.size())) {
    send_response(command.id, make_permanent_error(status));
  } else if (command.data.type == DescriptorType::kInCapsule && command.data.length != 0) {
    handler_.handle_command(*this, command,
                            pdu.data.subspan(command.data.offset, command.data.length));
  } else {
    handler_.handle_command(*this, command, {});
  }
  return {};
}

void Queue::join_association(uint16_t controller_id, uint16_t queue_id, uint16_t depth) {
  SYMBLOCK_CHECK(!controller_id_ && depth > 1);
  controller_id_ = controller_id;
  id_ = queue_id;
  depth_ = depth;
  head_ = 1;
}

void Queue::send_data(uint16_t command_id, ByteSpan data) {
  if (has_ended_ || data.empty()) return;
  send_pdu(PduType::kControllerData,
           DataHeader{.common = {.flags = kPduLast},
                      .command_id = command_id,
                      .length = static_cast<uint32_t>(data.size())},
           data);
}

void Queue::request_transfer(uint16_t command_id, uint16_t transfer_tag, uint32_t size) {
  if (has_ended_) return;
  send_pdu(PduType::kTransferRequest,
           DataHeader{.command_id = command_id, .transfer_tag = transfer_tag, .length = size});
}

void Queue::send_response(uint16_t command_id, const Response& response) {
  if (has_ended_) return;
  SYMBLOCK_CHECK(unanswered_count_ != 0 && response.data.size() <= kMaxAdminTransferSize);
  --unanswered_count_;
  send_data(command_id, response.data);
  send_pdu(PduType::kResponseCapsule,
           ResponseCapsule{.result = response.result,
                           .queue_head = head_,
                           .queue_id = id_,
                           .command_id = command_id,
                           .shifted_status = static_cast<uint16_t>(response.status << 1)});
}

template <PackedValue Header>
void Queue::send_pdu(PduType type, Header header, ByteSpan data) {
  const bool is_termination = type == PduType::kControllerTermination;
  const bool has_header_digest = !is_termination && (digest_flags_ & kPduHeaderDigest) != 0;
  const bool has_data = !is_termination && !data.empty();
  const bool has_data_digest = has_data && (digest_flags_ & kPduDataDigest) != 0;
  uint32_t data_offset = sizeof header + (has_header_digest ? kDigestSize : 0);
  if (has_data) data_offset += (data_alignment_ - data_offset % data_alignment_) % data_alignment_;
  CommonHeader& common = header.common;
  common.type = type;
  common.flags |=
      (has_header_digest ? kPduHeaderDigest : 0) | (has_data_digest ? kPduDataDigest : 0);
  common.header_size = sizeof header;
  common.data_offset = has_data ? data_offset : 0;
  common.pdu_size = data_offset + data.size() + (has_data_digest ? kDigestSize : 0);

  std::byte* const first = connection_->append_output(common.pdu_size);
  std::byte* next = store_value(first, header);
  if (has_header_digest) next = store_value(next, compute_checksum(get_value_bytes(header)));
  std::fill(next, first + data_offset, std::byte{});
  next = store_bytes(first + data_offset, data);
  if (has_data_digest) store_value(next, compute_checksum(data));
}

void Queue::terminate(const FatalError& error) {
  handler_.report_warning(
      fmt::format("ending the NVMe connection from {}: {}", remote_address_, error.message));
  // No limit counts the memory of an ended queue.
  if (get_unsent_size() > kMaxResponseSize) return close();
  TerminationHeader header{.status = error.status};
  store_value(header.information.data(), error.information);
  send_pdu(PduType::kControllerTermination, header, reader_.get_last_header());
  end();
}

void Queue::close() {
  connection_.reset();
  end();
}

void Queue::end() {
  if (!std::exchange(has_ended_, true)) handler_.handle_queue_end(*this);
}

}  // namespace symblock::nvme
