// Builds the successor of a map version.
#pragma once

#include <functional>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

class MapEditor {
 public:
  explicit MapEditor(MapPointer predecessor);

  // The successor, with the edits so far. Its version is the predecessor's plus 1.
  [[nodiscard]] const ClusterMap& get_map() const;

  // Returns the slice that contains `key`, and raises its epoch.
  Slice& edit_slice(RoutingKey key);
  // Raises the pool epoch.
  std::vector<PoolReplica>& edit_pool_replicas(size_t base_index);
  ClusterSettings& edit_settings();
  void put_node(const Node& node);
  void put_volume(const Volume& volume);
  void put_session(const Session& session);
  void erase_node(NodeId id);
  void erase_volume(VolumeId id);
  void erase_session(SessionId id);

  [[nodiscard]] bool has_edits() const;
  [[nodiscard]] ByteVector encode_delta() const;
};

// A conditional map change. It may run several times, against successive versions, so it checks its
// conditions first, and edits nothing if it returns an error.
using Transition = std::function<Result<void>(MapEditor&)>;

}  // namespace symblock
