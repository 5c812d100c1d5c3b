// Cuts a host's stream into PDUs, and validates their framing and digests.
#pragma once

#include <optional>
#include <string>

#include "base/result.hpp"
#include "nvme/protocol.hpp"

namespace symblock::nvme {

struct Pdu {
  PduType type{};
  ByteSpan header;  // Has the size of the type's structure.
  ByteSpan data;
  bool has_damaged_data = false;  // That fails only its command.
};

// Ends the connection.
struct FatalError {
  FatalStatus status{};
  uint32_t information = 0;
  std::string message;
};

class PduReader {
 public:
  // Removes the rest of one PDU from the front of `input`, or all of `input` if that is shorter.
  // The PDU is valid until the next call, and no longer than the input. A size is checked before
  // its bytes are buffered. Do not call it after an error.
  tl::expected<std::optional<Pdu>, FatalError> read_pdu(ByteSpan& input);

  // Applies from the next PDU on.
  void set_digest_flags(uint8_t digest_flags) { digest_flags_ = digest_flags; }
  // Returns the received part of the last PDU's header. It is valid as long as the PDU.
  [[nodiscard]] ByteSpan get_last_header() const { return last_header_; }

 private:
  [[nodiscard]] uint8_t get_digest_flags(PduType type) const;
  [[nodiscard]] tl::expected<void, FatalError> check_common_header(
      const CommonHeader& header) const;
  ByteSpan gather_prefix(ByteSpan& input, size_t size);

  uint8_t digest_flags_ = 0;
  ByteVector buffer_;  // The start of a PDU that spans inputs.
  bool is_buffer_consumed_ = false;
  ByteSpan last_header_;
};

}  // namespace symblock::nvme
