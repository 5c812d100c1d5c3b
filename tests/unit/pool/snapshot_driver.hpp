// Plays the planner's part: puts snapshots of TestHome::kVolume into the map, and issues the write
// versions that a home would.
#pragma once

#include "test_home.hpp"

namespace symblock {

class SnapshotDriver {
 public:
  explicit SnapshotDriver(PoolCluster& cluster) : cluster_(cluster) {}

  // `is_backdated` is for a write that began before the open cut.
  WriteVersion allocate_version(bool is_backdated = false) {
    last_version_ =
        std::max(last_version_, get_first_write_version(cluster_.get_map()->version)) + 1;
    if (open_cut_version_ != 0 && (last_version_ % 2 == 1) != is_backdated) ++last_version_;
    return last_version_;
  }
  [[nodiscard]] WriteVersion get_last_version() const { return last_version_; }
  [[nodiscard]] MapVersion get_open_cut_version() const { return open_cut_version_; }
  [[nodiscard]] std::vector<SnapshotCut> list_cuts() const {
    const SnapshotCuts cuts = cluster_.get_map()->get_cuts(TestHome::kVolume);
    return {cuts.begin(), cuts.end()};
  }

  // These two return the cut_version, which is also the snapshot's ID.
  MapVersion open_cut() {
    edit_map([this](MapEditor& editor) {
      open_cut_version_ = editor.get_map().version;
      editor.edit_settings().next_snapshot_id = open_cut_version_ + 1;
      editor.put_snapshot({.id = open_cut_version_,
                           .name = fmt::format("snapshot-{}", open_cut_version_),
                           .state = SnapshotState::kCut,
                           .prepare_version = open_cut_version_ - 1,
                           .cut_version = open_cut_version_,
                           .volume_ids = {TestHome::kVolume}});
    });
    return open_cut_version_;
  }
  MapVersion create_snapshot() {
    const MapVersion cut_version = open_cut();
    close_cut();
    return cut_version;
  }

  void close_cut() {
    edit_map([this](MapEditor& editor) {
      Snapshot snapshot = *editor.get_map().find_snapshot(std::exchange(open_cut_version_, 0));
      snapshot.state = SnapshotState::kDurable;
      snapshot.close_version = editor.get_map().version;
      editor.put_snapshot(snapshot);
    });
  }

  void delete_snapshot(MapVersion cut_version, bool raises_prune_version = true) {
    if (cut_version == open_cut_version_) open_cut_version_ = 0;
    edit_map([&](MapEditor& editor) { editor.erase_snapshot(cut_version); });
    if (raises_prune_version) raise_prune_version();
  }

  void raise_prune_version() {
    edit_map([](MapEditor& editor) {
      Volume volume = *editor.get_map().find_volume(TestHome::kVolume);
      volume.prune_version = editor.get_map().version;
      editor.put_volume(volume);
    });
  }

 private:
  void edit_map(const std::function<void(MapEditor&)>& edit) {
    SYMBLOCK_CHECK(cluster_.change_map([&](MapEditor& editor) {
      edit(editor);
      return Result<void>();
    }));
  }

  PoolCluster& cluster_;
  WriteVersion last_version_ = 0;
  MapVersion open_cut_version_ = 0;
};

}  // namespace symblock
