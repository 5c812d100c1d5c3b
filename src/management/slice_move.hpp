// An administrator's move of one slice.
#pragma once

#include <optional>
#include <string>

#include "management/cluster_connection.hpp"
#include "management/description.hpp"

namespace symblock {

struct SliceMove {
  std::string key_text;
  std::string home_name;
  std::optional<uint32_t> home_shard;
  std::string mirror_name;
  std::optional<uint32_t> mirror_shard;
};

// Waits until the slice has moved, and returns its description.
Json move_slice(ClusterConnection& connection, const SliceMove& options);

}  // namespace symblock
