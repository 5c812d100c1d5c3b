// The map version that one event loop has adopted, and the loop's identity under that version.
#pragma once

#include <optional>
#include <utility>

#include "wire/messenger.hpp"

namespace symblock {

class AdoptedMap {
 public:
  AdoptedMap(MapStore& store, Identity identity) : store_(store), identity_(std::move(identity)) {}

  // Returns the previous map, which is null at first, or nothing if the store has no newer one.
  std::optional<MapPointer> adopt_newest_version();

  [[nodiscard]] const MapPointer& get_map() const { return map_; }
  [[nodiscard]] MapVersion get_version() const { return reference_.version; }
  [[nodiscard]] const MapReference& get_reference() const { return reference_; }
  [[nodiscard]] const Identity& get_identity() const { return identity_; }

  // Returns nothing for a version that the store no longer remembers.
  [[nodiscard]] std::optional<uint64_t> find_map_hash(MapVersion version) const;
  [[nodiscard]] bool is_incarnation_current(const Identity& identity) const;
  // A key that is newer than the map is not known to be revoked.
  [[nodiscard]] bool is_key_revoked(const Identity& peer) const;

 private:
  MapReference reference_;
  MapPointer map_;
  MapStore& store_;
  Identity identity_;
};

}  // namespace symblock
