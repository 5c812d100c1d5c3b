// Keeps a shard from making a deletion durable before its node has stored the map version with it.
// If a reseed undoes that version, the volume or the snapshot then returns with its blocks
// (journal/lost-map-versions.md).
#pragma once

#include "pool/shard_context.hpp"

namespace symblock::pool {

class DeletionBarrier {
 public:
  // `stored_map` is the one with which the node has started, or null.
  DeletionBarrier(ShardContext& context, MapPointer stored_map)
      : context_(context), map_(std::move(stored_map)) {}

  // Call it before the index gets `map`.
  void handle_map(MapPointer map);

 private:
  Task<> hold_log_until_saved(MapVersion version);

  ShardContext& context_;
  MapPointer map_;
};

}  // namespace symblock::pool
