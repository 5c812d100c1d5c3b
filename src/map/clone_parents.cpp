#include "map/clone_parents.hpp"

#include <cerrno>

namespace symblock {
namespace {

using ParentTable = PersistentMap<VolumeId, CloneParent>;

Ancestors find_ancestors(const Volume* volume) {
  return volume == nullptr ? Ancestors() : volume->ancestors;
}

// Collects copies of the entries that differ from those of a base table.
class ParentEditor {
 public:
  explicit ParentEditor(const ParentTable* base) : base_(base) {}

  CloneParent& edit_parent(VolumeId id) {
    const auto [entry, is_new] = parents_.try_emplace(id);
    const CloneParent* previous = is_new && base_ != nullptr ? base_->find_value(id) : nullptr;
    if (previous != nullptr) entry->second = *previous;
    return entry->second;
  }

  void add_clone(Ancestors ancestors) {
    for (; !ancestors.empty(); ancestors = ancestors.subspan(1)) {
      CloneParent& parent = edit_parent(ancestors.front().volume_id);
      parent.ancestors.assign(ancestors.begin() + 1, ancestors.end());
      ++parent.clone_counts[ancestors.front().cut];
    }
  }

  void remove_clone(Ancestors ancestors) {
    for (const Ancestor& ancestor : ancestors) {
      auto& counts = edit_parent(ancestor.volume_id).clone_counts;
      if (--counts.at(ancestor.cut) == 0) counts.erase(ancestor.cut);
    }
  }

  [[nodiscard]] bool has_changes() const { return !parents_.empty(); }

  std::shared_ptr<ParentTable> build_table(const ClusterMap& map) {
    auto table = std::make_shared<ParentTable>(base_ != nullptr ? *base_ : ParentTable());
    for (auto& [id, parent] : parents_) {
      parent.retained_cuts.clear();
      std::ranges::set_union(map.get_cuts(id), std::views::keys(parent.clone_counts),
                             std::back_inserter(parent.retained_cuts));
      if (parent.clone_counts.empty()) {
        table->erase(id);
      } else {
        table->insert_or_assign(id, std::move(parent));
      }
    }
    return table;
  }

 private:
  const ParentTable* base_;
  std::map<VolumeId, CloneParent> parents_;
};

}  // namespace

EntryTable<VolumeId, CloneParent> index_clone_parents(const ClusterMap& map,
                                                      const ClusterMap* base) {
  ParentEditor editor(find_table(base, &ClusterMap::parents));
  if (base == nullptr || base->volumes != map.volumes) {
    const bool had_clones = base != nullptr && !base->parents->empty();
    map.volumes->for_each_change(
        find_table(base, &ClusterMap::volumes), [&](VolumeId id, const Volume* volume) {
          const Ancestors previous = find_ancestors(had_clones ? base->find_volume(id) : nullptr);
          if (std::ranges::equal(previous, find_ancestors(volume))) return;
          editor.remove_clone(previous);
          editor.add_clone(find_ancestors(volume));
        });
  }
  if (base != nullptr && !base->parents->empty() && base->volume_cuts != map.volume_cuts) {
    map.volume_cuts->for_each_change(base->volume_cuts.get(), [&](VolumeId id, const auto*) {
      if (base->parents->contains(id)) editor.edit_parent(id);
    });
  }
  return base != nullptr && !editor.has_changes() ? base->parents : editor.build_table(map);
}

Result<void> check_ancestors(const Volume& volume) {
  VolumeId child_id = volume.id;
  uint64_t child_size = volume.size;
  for (const Ancestor& ancestor : volume.ancestors) {
    if (volume.ancestors.size() > kMaxCloneDepth || ancestor.volume_id >= child_id ||
        ancestor.size > child_size || ancestor.cut.cut_version == 0 ||
        ancestor.cut.cut_version >= ancestor.cut.close_version) {
      return make_error(EINVAL, "volume {:?} has the invalid ancestor {} among {}", volume.name,
                        ancestor.volume_id, volume.ancestors.size());
    }
    child_id = ancestor.volume_id;
    child_size = ancestor.size;
  }
  return {};
}

uint32_t count_clones(const ClusterMap& map, VolumeId id, MapVersion cut_version) {
  const CloneParent* parent = map.parents->find_value(id);
  if (parent == nullptr) return 0;
  const auto entry = parent->clone_counts.lower_bound({cut_version, 0});
  const bool has_cut =
      entry != parent->clone_counts.end() && entry->first.cut_version == cut_version;
  return has_cut ? entry->second : 0;
}

// ClusterMap::parents is not current in a map under edit.
std::set<VolumeId> list_released_parents(const ClusterMap& map,
                                         const std::set<VolumeId>& erased_ids) {
  std::set<VolumeId> ids;
  std::map<std::pair<VolumeId, MapVersion>, bool> has_clone_by_cut;
  for (const auto& [id, volume] : *map.volumes) {
    const bool remains = !erased_ids.contains(id);
    for (const Ancestor& ancestor : volume.ancestors) {
      has_clone_by_cut[{ancestor.volume_id, ancestor.cut.cut_version}] |= remains;
    }
  }
  for (const auto& [key, has_clone] : has_clone_by_cut) {
    const auto [id, cut_version] = key;
    if (has_clone ? erased_ids.contains(id) : find_cut(map.get_cuts(id), cut_version) == nullptr) {
      ids.insert(id);
    }
  }
  return ids;
}

}  // namespace symblock
