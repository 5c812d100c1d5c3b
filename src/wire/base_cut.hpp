// A query or a listing of a snapshot may ask for the blocks that were written or trimmed since an
// earlier snapshot, its base. Neither has a request ID, so that field holds the base's cut_version.
#pragma once

#include "wire/io_messages.hpp"

namespace symblock {

constexpr bool may_have_base_cut(const IoRequest& request) {
  return request.cut_version != 0 && (request.operation == IoOperation::kQueryAllocation ||
                                      request.operation == IoOperation::kListExtents);
}

// Whether the request has no base, or one that precedes its snapshot.
constexpr bool has_valid_base_cut(const IoRequest& request) {
  return !may_have_base_cut(request) || request.request_id < request.cut_version;
}

// Returns 0 if the request has no base.
constexpr MapVersion get_base_cut_version(const IoRequest& request) {
  return may_have_base_cut(request) ? static_cast<MapVersion>(request.request_id) : 0;
}

}  // namespace symblock
