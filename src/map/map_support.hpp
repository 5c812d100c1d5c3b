#pragma once

#include <cstdint>

#include "map/cluster_map.hpp"

namespace symblock {

// Which formats of the map a process accepts.
struct MapSupport {
  uint32_t max_cluster_version = kMaxClusterVersion;
  // The process never stores, serves or changes the map, so it cannot lose the fields that it
  // ignores. It accepts a later format unless MapChangeHeader::min_reader_version forbids that.
  bool is_read_only = false;
};

}  // namespace symblock
