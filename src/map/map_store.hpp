// The newest map version of a process, with recent deltas for peers that are behind. Thread-safe.
#pragma once

#include <memory>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "io/reactor.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

class MapStore {
 public:
  // Returns null until the first update.
  [[nodiscard]] MapPointer get_map() const;

  // Returns what takes a store from `known_version` to the newest version: deltas or a snapshot.
  [[nodiscard]] ByteVector encode_update(MapVersion known_version) const;
  // Skips versions that the store has. Fails if `update` is malformed or from a forked history.
  Result<void> apply_update(ByteSpan update);

  // Posts `task` to `reactor` after each new version, until the registration is destroyed, which
  // must happen on the reactor's thread.
  [[nodiscard]] std::unique_ptr<Registration> subscribe(Reactor& reactor, Reactor::Task task);
};

}  // namespace symblock
