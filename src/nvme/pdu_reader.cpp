#include "nvme/pdu_reader.hpp"

#include <algorithm>
#include <cstddef>

#include "base/checksum.hpp"

namespace symblock::nvme {
namespace {

struct PduLayout {
  uint32_t header_size = 0;
  uint32_t max_data_size = 0;
};

// Returns nothing for a type that no host sends.
std::optional<PduLayout> find_layout(PduType type) {
  switch (type) {
    case PduType::kInitializeRequest:
      return PduLayout{sizeof(InitializeHeader), 0};
    case PduType::kHostTermination:
      return PduLayout{sizeof(TerminationHeader), kMaxTerminationDataSize};
    case PduType::kCommandCapsule:
      return PduLayout{sizeof(CommandCapsule), kMaxCapsuleDataSize};
    case PduType::kHostData:
      return PduLayout{sizeof(DataHeader), kMaxHostDataPduSize};
    default:
      return std::nullopt;
  }
}

tl::unexpected<FatalError> reject_field(uint32_t offset, std::string_view name, uint32_t value) {
  return tl::unexpected(FatalError{FatalStatus::kInvalidField, offset,
                                   fmt::format("a PDU has the invalid {} {}", name, value)});
}

uint32_t get_digest_size(uint8_t flags, uint8_t digest_flag) {
  return (flags & digest_flag) != 0 ? kDigestSize : 0;
}

uint32_t get_header_end(const CommonHeader& header) {
  return header.header_size + get_digest_size(header.flags, kPduHeaderDigest);
}

uint32_t get_data_offset(const CommonHeader& header) {
  return std::max<uint32_t>(header.data_offset, get_header_end(header));
}

bool has_correct_digest(ByteSpan bytes) {
  return compute_checksum(bytes) == load_value<uint32_t>(bytes.data() + bytes.size());
}

}  // namespace

uint8_t PduReader::get_digest_flags(PduType type) const {
  return type == PduType::kCommandCapsule || type == PduType::kHostData ? digest_flags_ : 0;
}

tl::expected<void, FatalError> PduReader::check_common_header(const CommonHeader& header) const {
  const std::optional<PduLayout> layout = find_layout(header.type);
  if (!layout) {
    return reject_field(offsetof(CommonHeader, type), "type", static_cast<uint8_t>(header.type));
  }
  if (header.header_size != layout->header_size) {
    return reject_field(offsetof(CommonHeader, header_size), "HLEN", header.header_size);
  }
  const bool has_data = header.pdu_size > get_header_end(header);
  const uint8_t expected_flags =
      get_digest_flags(header.type) & (kPduHeaderDigest | (has_data ? kPduDataDigest : 0));
  if ((header.flags & (kPduHeaderDigest | kPduDataDigest)) != expected_flags) {
    return reject_field(offsetof(CommonHeader, flags), "FLAGS", header.flags);
  }
  const bool needs_offset = has_data && header.type != PduType::kHostTermination;
  if (needs_offset &&
      (header.data_offset < get_header_end(header) || header.data_offset % 4 != 0)) {
    return reject_field(offsetof(CommonHeader, data_offset), "PDO", header.data_offset);
  }
  const uint32_t overhead_size =
      get_data_offset(header) + get_digest_size(header.flags, kPduDataDigest);
  if (header.pdu_size < overhead_size) {
    return reject_field(offsetof(CommonHeader, pdu_size), "PLEN", header.pdu_size);
  }
  if (header.pdu_size - overhead_size <= layout->max_data_size) return {};
  return tl::unexpected(
      FatalError{FatalStatus::kDataLimitExceeded, 0,
                 fmt::format("a PDU of type {} has {} bytes of data, and the limit is {}",
                             static_cast<uint8_t>(header.type), header.pdu_size - overhead_size,
                             layout->max_data_size)});
}

// Returns the first `size` bytes of the current PDU, or none if they have not all arrived. It
// copies only a PDU that is incomplete in `input`.
ByteSpan PduReader::gather_prefix(ByteSpan& input, size_t size) {
  if (buffer_.empty() && input.size() >= size) return input.first(size);
  const size_t copied_size = std::min(input.size(), size - std::min(size, buffer_.size()));
  append_bytes(buffer_, input.first(copied_size));
  input = input.subspan(copied_size);
  return buffer_.size() >= size ? ByteSpan(buffer_).first(size) : ByteSpan();
}

tl::expected<std::optional<Pdu>, FatalError> PduReader::read_pdu(ByteSpan& input) {
  if (std::exchange(is_buffer_consumed_, false)) buffer_.clear();
  last_header_ = gather_prefix(input, sizeof(CommonHeader));
  if (last_header_.empty()) return std::nullopt;
  const auto header = load_value<CommonHeader>(last_header_.data());
  if (auto checked = check_common_header(header); !checked) return tl::unexpected(checked.error());

  // A damaged size would otherwise wait for bytes that never come.
  ByteSpan bytes = gather_prefix(input, get_header_end(header));
  if (bytes.empty()) return std::nullopt;
  last_header_ = bytes.first(header.header_size);
  if ((header.flags & kPduHeaderDigest) != 0 && !has_correct_digest(last_header_)) {
    return tl::unexpected(FatalError{FatalStatus::kHeaderDigestError,
                                     load_value<uint32_t>(&bytes[header.header_size]),
                                     "a PDU has a wrong header digest"});
  }

  bytes = gather_prefix(input, header.pdu_size);
  if (bytes.empty()) return std::nullopt;
  if (buffer_.empty()) input = input.subspan(bytes.size());
  is_buffer_consumed_ = true;
  last_header_ = bytes.first(header.header_size);
  const uint32_t digest_size = get_digest_size(header.flags, kPduDataDigest);
  const ByteSpan data = bytes.first(bytes.size() - digest_size).subspan(get_data_offset(header));
  return Pdu{header.type, last_header_, data, digest_size != 0 && !has_correct_digest(data)};
}

}  // namespace symblock::nvme
