#include "history/clone_reads.hpp"

#include <algorithm>
#include <map>
#include <set>

namespace symblock::history {
namespace {

// A sector with the write that a read saw.
struct ReadSector {
  uint64_t offset = 0;
  WriteId write_id = kZeroSector;
};

void append_sector(std::vector<SectorRun>& runs, WriteId write_id) {
  if (runs.empty() || runs.back().write_id != write_id) runs.push_back({write_id, 0});
  ++runs.back().sector_count;
}

class CloneExpander {
 public:
  explicit CloneExpander(const History& history) : operations_(history.get_operations()) {
    for (size_t index = 0; index < operations_.size(); ++index) {
      const RecordedOperation& operation = operations_[index];
      const auto runs = history.get_runs(index);
      runs_.emplace_back(runs.begin(), runs.end());
      if (operation.kind != OperationKind::kWrite) continue;
      write_volume_ids_[operation.write_id] = operation.volume_id;
      last_write_id_ = std::max(last_write_id_, operation.write_id);
    }
  }

  // The clones of this one must have been expanded.
  void expand_clone(const RecordedOperation& creation) {
    std::vector<size_t> read_indexes;
    std::vector<RecordedOperation> erasures;
    std::set<uint64_t> inherited_offsets;
    for (size_t index = 0; index < operations_.size(); ++index) {
      const RecordedOperation& operation = operations_[index];
      if (operation.volume_id != creation.volume_id) continue;
      if (operation.kind == OperationKind::kTrim || operation.is_loss()) {
        erasures.push_back(operation);
      }
      if (runs_[index].empty()) continue;
      read_indexes.push_back(index);
      for (const ReadSector& sector : list_sectors(index)) {
        if (is_foreign(sector, creation)) inherited_offsets.insert(sector.offset);
      }
    }
    const std::map<uint64_t, WriteId> initial_writes =
        add_initial_writes(creation, inherited_offsets);
    for (const size_t index : read_indexes) expand_read(index, creation, erasures, initial_writes);
  }

  [[nodiscard]] History build_history() const {
    History history;
    for (size_t index = 0; index < operations_.size(); ++index) {
      history.add_operation(operations_[index], runs_[index]);
    }
    return history;
  }

 private:
  [[nodiscard]] std::vector<ReadSector> list_sectors(size_t read_index) const {
    std::vector<ReadSector> sectors;
    for (const SectorRun& run : runs_[read_index]) {
      for (uint64_t count = 0; count < run.sector_count; ++count) {
        sectors.push_back(
            {operations_[read_index].offset + sectors.size() * kSectorSize, run.write_id});
      }
    }
    return sectors;
  }

  // Whether the sector has a write of another volume.
  [[nodiscard]] bool is_foreign(const ReadSector& sector, const RecordedOperation& creation) const {
    const auto entry = write_volume_ids_.find(sector.write_id);
    return entry != write_volume_ids_.end() && entry->second != creation.volume_id;
  }

  // Adds one write for each range of consecutive `offsets`, and returns their IDs by first offset.
  std::map<uint64_t, WriteId> add_initial_writes(const RecordedOperation& creation,
                                                 const std::set<uint64_t>& offsets) {
    std::map<uint64_t, WriteId> write_ids;
    for (const uint64_t offset : offsets) {
      if (!offsets.contains(offset - kSectorSize)) {
        write_ids[offset] = ++last_write_id_;
        add_operation({.kind = OperationKind::kWrite,
                       .outcome = Outcome::kOk,
                       .is_durable = 1,
                       .volume_id = creation.volume_id,
                       .offset = offset,
                       .write_id = last_write_id_,
                       .invocation_time = creation.invocation_time,
                       .response_time = creation.invocation_time});
      }
      operations_.back().length += kSectorSize;
    }
    return write_ids;
  }

  void expand_read(size_t index, const RecordedOperation& creation,
                   std::span<const RecordedOperation> erasures,
                   const std::map<uint64_t, WriteId>& initial_writes) {
    RecordedOperation parent_read = operations_[index];
    parent_read.volume_id = creation.get_parent_id();
    parent_read.write_id = creation.write_id;
    parent_read.length = 0;
    std::vector<SectorRun> runs;
    bool follows_inherited_sector = false;
    for (const ReadSector& sector : list_sectors(index)) {
      const auto may_erase = [&](const RecordedOperation& erasure) {
        return erasure.invocation_time <= parent_read.response_time &&
               erasure.has_overlap(sector.offset, sector.offset + kSectorSize);
      };
      const bool has_parent_data = is_foreign(sector, creation);
      append_sector(runs, has_parent_data
                              ? std::prev(initial_writes.upper_bound(sector.offset))->second
                              : sector.write_id);
      const bool is_inherited = has_parent_data || (sector.write_id == kZeroSector &&
                                                    std::ranges::none_of(erasures, may_erase));
      if (is_inherited) {
        parent_read.offset = sector.offset;
        if (!follows_inherited_sector) add_operation(parent_read);
        operations_.back().length += kSectorSize;
        append_sector(runs_.back(), sector.write_id);
      }
      follows_inherited_sector = is_inherited;
    }
    runs_[index] = std::move(runs);
  }

  void add_operation(const RecordedOperation& operation) {
    operations_.push_back(operation);
    runs_.emplace_back();
  }

  std::vector<RecordedOperation> operations_;
  std::vector<std::vector<SectorRun>> runs_;
  std::map<WriteId, VolumeId> write_volume_ids_;
  WriteId last_write_id_ = 0;
};

}  // namespace

History expand_clone_reads(const History& history) {
  // A clone has a higher ID than its parent.
  std::map<VolumeId, RecordedOperation, std::greater<>> creations;
  for (const RecordedOperation& operation : history.get_operations()) {
    if (operation.kind == OperationKind::kCreateClone) creations[operation.volume_id] = operation;
  }
  CloneExpander expander(history);
  for (const auto& [id, creation] : creations) expander.expand_clone(creation);
  return expander.build_history();
}

}  // namespace symblock::history
