#pragma once

#include <vector>

#include "frontend/barrier.hpp"
#include "frontend/request_pool.hpp"
#include "nbd/protocol.hpp"

namespace symblock::nbd {

struct Request final : FrontEndRequest {
  RequestHeader header{};
  uint64_t write_epoch = 0;            // From WriteOrder.
  bool is_overtaken = false;           // From WriteOrder.
  bool is_active_write = false;        // From WriteGate.
  std::vector<Barrier> held_barriers;  // Of the overlapping writes that wait for this one.
};

using RequestList = boost::intrusive::list<Request, boost::intrusive::constant_time_size<false>>;

}  // namespace symblock::nbd
