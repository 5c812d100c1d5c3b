// The fields of a volume's description that concern its ancestors.
#pragma once

#include <map>
#include <string>

#include "management/description.hpp"
#include "management/volume_usage.hpp"
#include "map/volume_access.hpp"

namespace symblock {

class CloneDescriber {
 public:
  // Valid while the view's map is.
  explicit CloneDescriber(const VolumeView& view);

  [[nodiscard]] Json describe_ancestors(const Volume& volume, VolumeUsage& usage) const;

 private:
  const ClusterMap& map_;
  // The snapshots with clones that the view may list, by make_snapshot_volume_id.
  std::map<VolumeId, std::string> snapshot_names_;
};

}  // namespace symblock
