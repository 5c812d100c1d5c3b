// What a slice has besides its blocks, as records for a syncing copy or for the pool.
#pragma once

#include <functional>
#include <vector>

#include "controller/home/home_context.hpp"

namespace symblock {

using VolumeFilter = std::function<bool(VolumeId)>;

// Each returns pieces of whole records, of at most kMaxPoolWriteSize.

// The completion records of the selected volumes.
std::vector<ByteVector> encode_completions(const HomeContext& home,
                                           const VolumeFilter& is_selected);
// All completion records, and the control blocks.
std::vector<ByteVector> encode_metadata(const HomeContext& home);
// Appends the uncommitted records up to the shared version, in order.
void append_shared_records(const HomeContext& home, std::vector<ByteVector>& pieces);

}  // namespace symblock
