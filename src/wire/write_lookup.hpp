// A lookup asks a home whether it has applied a write or a trim of a closed session.
#pragma once

#include "wire/io_messages.hpp"

namespace symblock {

// On a trim with kIoCancel and the range of the earlier request, from cluster version 5 on. The
// reply is that of a duplicate, or kUnconfirmed if the earlier request has no completion record.
inline constexpr uint16_t kIoLookup = 1U << 9;

// A lookup changes no block, so it needs no writer and no evidence.
inline void set_lookup_key(IoRequest& header, SessionId session_id, uint64_t request_id) {
  header.writer_id = session_id;
  header.shard_time = request_id;
}

inline SessionId get_lookup_session_id(const IoRequest& header) { return header.writer_id; }
inline uint64_t get_lookup_request_id(const IoRequest& header) { return header.shard_time; }

}  // namespace symblock
