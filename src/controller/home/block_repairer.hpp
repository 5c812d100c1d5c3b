// Verifies a home's cached blocks before they are used, and replaces damaged ones by intact copies.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <utility>

#include "controller/home/home_context.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

class BlockRepairer {
 public:
  explicit BlockRepairer(HomeContext& home) : home_(home) {}

  // Returns whether the block may be used: it is intact, or marked as damaged on every copy.
  // Otherwise a clean slot is released, and any other is repaired. The home then runs again.
  [[nodiscard]] bool verify_slot(Slot& slot) {
    return check_slot(slot) != BlockIntegrity::kChecksumMismatch;
  }
  // As verify_slot, but tells an intact block from a marked one.
  [[nodiscard]] BlockIntegrity check_slot(Slot& slot);
  [[nodiscard]] bool verify_record(LogRecord& record);
  // Verifies the logged records above `version`.
  [[nodiscard]] bool verify_records_after(WriteVersion version);

  [[nodiscard]] bool is_repairing() const { return !repairs_.empty(); }
  // Asks again for the blocks for which some copy could not be reached.
  void retry_repairs();

 private:
  using BlockVersion = std::pair<BlockAddress, WriteVersion>;

  enum class Source : uint8_t { kTrustedCache, kDistrustedCache, kPool };

  // One attempt asks every other cached copy and in-sync replica. Each reports the newest version
  // of the block that it has or may have had.
  struct Repair {
    size_t awaited_reply_count = 0;
    bool has_unreachable_copy = false;
    std::array<WriteVersion, 3> reported_versions{};  // The highest of each Source, or 0.
    size_t replica_count = 0;
    size_t newer_replica_count = 0;  // Those that report a version above the damaged one.
    MapVersion loss_version = 0;  // The map version at which an attempt first found no intact copy.
    MapVersion cut_version =
        0;                      // Of the snapshot that the pool was asked for, or 0 for the volume.
    bool was_obsolete = false;  // At the start of the attempt, by CachedSlice::is_obsolete.

    [[nodiscard]] WriteVersion get_version(Source source) const {
      return reported_versions.at(static_cast<size_t>(source));
    }
  };

  // What becomes of a version that has no intact copy.
  enum class Verdict : uint8_t {
    kReplaced,  // Nothing needs it, because a newer version is certain to remain.
    kUnshared,  // Its record has never left this cache, and so was never acknowledged.
    // The only in-sync replica has a newer version, which a second one must get. Or the snapshot
    // that the pool was asked for has been deleted.
    kUndecided,
    kLost,
  };

  void start_attempt(const BlockVersion& block, Repair& repair);
  [[nodiscard]] bool ask_cache(const BlockVersion& block, const CacheCopy& copy);
  [[nodiscard]] bool ask_pool(const BlockVersion& block, MapVersion cut_version,
                              size_t replica_index);
  // `report` ends with a version, and starts with that version's checksum and contents if the
  // source has them. It is empty if the source has nothing, and missing if it was not reached.
  void handle_report(const BlockVersion& block, Source source, std::optional<ByteSpan> report);
  // `record` is null if `slot` is committed.
  [[nodiscard]] Verdict choose_verdict(const Slot& slot, const LogRecord* record,
                                       const Repair& repair) const;
  [[nodiscard]] bool has_replacing_record(const BlockVersion& block) const;
  void finish_attempt(const BlockVersion& block);
  // Returns true once the map makes a flush of the volume fail for the block of `repair`.
  [[nodiscard]] bool record_damage(VolumeId volume_id, Repair& repair);
  void withdraw_records(const LogRecord& first_record);
  // Returns null if the block is intact by now, or has been replaced.
  [[nodiscard]] Slot* find_damaged_slot(const BlockVersion& block) const;

  HomeContext& home_;
  std::map<BlockVersion, Repair> repairs_;
};

}  // namespace symblock
