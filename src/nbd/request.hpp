#pragma once

#include "frontend/request_pool.hpp"
#include "nbd/protocol.hpp"

namespace symblock::nbd {

struct Request final : FrontEndRequest {
  RequestHeader header{};
  uint64_t input_position = 0;  // Of the header, in bytes since the end of the handshake.
  Error result;                 // Of a finished request whose reply is deferred.
  size_t context_index = 0;     // Of a block status command: the context that is being queried.
};

using RequestList = boost::intrusive::list<Request, boost::intrusive::constant_time_size<false>>;

}  // namespace symblock::nbd
