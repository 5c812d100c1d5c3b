#pragma once

#include "frontend/request_pool.hpp"
#include "nbd/protocol.hpp"

namespace symblock::nbd {

struct Request final : FrontEndRequest {
  RequestHeader header{};
  Error result;  // Of a finished request whose reply is deferred.
};

using RequestList = boost::intrusive::list<Request, boost::intrusive::constant_time_size<false>>;

}  // namespace symblock::nbd
