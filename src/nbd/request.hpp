#pragma once

#include "frontend/request_pool.hpp"
#include "nbd/protocol.hpp"

namespace symblock::nbd {

struct Request final : FrontEndRequest {
  RequestHeader header{};
  Error result;              // Of a finished request whose reply is deferred.
  size_t context_index = 0;  // Of a block status command: the context that is being queried.
};

using RequestList = boost::intrusive::list<Request, boost::intrusive::constant_time_size<false>>;

}  // namespace symblock::nbd
