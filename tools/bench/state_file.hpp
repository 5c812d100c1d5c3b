// The file of `symblock bench --keep`: a format version, the cluster's ID and a VerifierState.
#pragma once

#include <filesystem>

#include "base/result.hpp"
#include "bench/verifier.hpp"

namespace symblock::bench {

Result<void> save_state_file(const std::filesystem::path& path, uint64_t cluster_id,
                             const VerifierState& state);
// Fails for a file of another cluster.
Result<VerifierState> load_state_file(const std::filesystem::path& path, uint64_t cluster_id);

}  // namespace symblock::bench
