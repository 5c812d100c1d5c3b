// A kPoolReply whose payload has no bound, such as a list of completion records, spans frames. Each
// but the last is kReplyPageTag and a part of the payload, and no other reply comes between them.
#pragma once

#include <cstdint>
#include <utility>

#include "base/bytes.hpp"
#include "wire/pool_messages.hpp"

namespace symblock {

inline constexpr uint64_t kReplyPageTag = UINT64_MAX;

// Belongs to one connection.
class PoolReplyAssembler {
 public:
  // Takes the body of a kPoolReply. Returns true for a page, and otherwise the result of
  // `handle_reply(ByteSpan)`, which gets the PoolReply and its whole payload.
  bool add_frame(ByteSpan body, const auto& handle_reply) {
    if (ByteSpan page = body; consume_value<uint64_t>(page) == kReplyPageTag) {
      if (reply_.empty()) reply_.resize(sizeof(PoolReply));
      append_bytes(reply_, page);
      return true;
    }
    if (reply_.empty()) return handle_reply(body);
    ByteVector reply = std::exchange(reply_, {});
    const auto header = consume_value<PoolReply>(body);
    if (!header) return false;
    store_value(reply.data(), *header);
    append_bytes(reply, body);
    return handle_reply(reply);
  }

 private:
  ByteVector reply_;
};

}  // namespace symblock
