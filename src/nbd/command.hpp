// Translates NBD commands to block requests, and their results to replies.
#pragma once

#include <cstdint>

#include "base/result.hpp"
#include "client/block_request.hpp"
#include "io/reactor.hpp"
#include "nbd/negotiation.hpp"
#include "nbd/request.hpp"

namespace symblock::nbd {

struct ReplyOutput {
  Connection& connection;
  size_t sent_prefix_size = 0;  // The bytes of the next reply that were sent in advance.
  // If set, the next reply must be the success of this write or trim.
  const Request* next_request = nullptr;
};

// Sends another byte of the next reply in advance: of its magic number or, with next_request, any
// but its last. Returns false instead if none is left.
bool send_prefix_byte(ReplyOutput& output, const Export& target);

// Fails with EINVAL for an unknown command or flag, or a length that no buffer is allocated for.
// Fails with EOVERFLOW for an unfragmented read above kMaxPayloadSize, and with EACCES for a change
// to a read-only export. The client core checks alignment and range.
Result<void> check_command(const RequestHeader& header, const Export& target);

constexpr bool is_mutation(uint16_t command) {
  return command == kCommandWrite || command == kCommandTrim || command == kCommandWriteZeroes;
}

// The rest take a command that passed check_command, other than a disconnect.

// Returns the size of the request's buffer.
uint32_t get_buffer_size(const RequestHeader& header, const Export& target);
// Sets everything in `request` except its volume, its buffer and its handler.
void translate_command(const RequestHeader& header, BlockRequest& request);
// Of a block status command, it sends only the chunk of Request::context_index.
void send_result(ReplyOutput& output, const Export& target, const Request& request);

// Takes any command.
void send_failure(ReplyOutput& output, const RequestHeader& header, const Export& target,
                  const Error& error);

}  // namespace symblock::nbd
