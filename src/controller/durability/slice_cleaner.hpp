// Brings all of a slice, or all of some of its volumes, into the pool, so that no cache is needed.
#pragma once

#include <optional>
#include <vector>

#include "controller/durability/destager.hpp"
#include "controller/home/slice_metadata.hpp"
#include "controller/replication/slice_copier.hpp"

namespace symblock {

class SliceCleaner {
 public:
  SliceCleaner(HomeContext& home, ReplicatedLog& log, DurableWriter& writer, Destager& destager,
               const SliceCopier& copier)
      : home_(home), log_(log), writer_(writer), destager_(destager), copier_(copier) {}

  // Whether the slice is dirty, and has no mirror and none to come.
  [[nodiscard]] bool should_clean() const;
  // Destages such a slice, stores its metadata, and has the map mark it clean.
  void advance_cleaning();

  // Returns whether the pool has the selected volumes' blocks and completion records, and none of
  // their locks or intents from before `version` is left. Otherwise it takes the next step, so call
  // it repeatedly. The volumes must have been written through since `version`, and a volume that
  // the previous call did not select requires a higher `version`.
  bool store_volumes(MapVersion version, const VolumeFilter& is_selected);

 private:
  enum class CleaningState : uint8_t { kDestaging, kStoringMetadata, kProposed };

  // Returns true once the pool has every piece of `unsent_metadata_`.
  bool store_metadata();
  void add_metadata(std::vector<ByteVector> pieces);
  bool destage_volumes(MapVersion version, const VolumeFilter& is_selected);

  HomeContext& home_;
  ReplicatedLog& log_;
  DurableWriter& writer_;
  Destager& destager_;
  const SliceCopier& copier_;
  std::vector<ByteVector> unsent_metadata_;
  MapVersion encoded_version_ = 0;  // Of the last store_volumes that has added its metadata.
  CleaningState state_ = CleaningState::kDestaging;
  bool is_metadata_in_flight_ = false;
};

}  // namespace symblock
