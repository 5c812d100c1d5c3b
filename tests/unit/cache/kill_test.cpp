// The simulator crashes a node only between two events. Here SIGKILL stops it at any instruction.
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "cache/block_range.hpp"
#include "cache/cache_check.hpp"
#include "cache_fixture.hpp"

namespace symblock {
namespace {

constexpr uint64_t kBlockCount = 32;
constexpr uint64_t kLockCount = 4;
constexpr size_t kRegionSize = 256 * (kBlockSize + sizeof(Slot));
constexpr SessionId kWriterSession = 3;

// The record of each version is a pure function of it, so the expected contents can be replayed.
RecordHeader make_record(WriteVersion version) {
  const uint64_t random = IntegerHash()(version);
  const bool is_lock = (random >> 24) % 2 == 0;
  return {.version = version,
          .first_block = is_lock ? make_auxiliary_block(random % kLockCount, kLockIndex)
                                 : random % (kBlockCount - 8),
          .session_id = kWriterSession,
          .request_id = version,
          .watermark = version - std::min<uint64_t>(version - 1, 5),
          .block_count = static_cast<uint32_t>(is_lock ? 1 : 1 + (random >> 8) % 8),
          .flags = (random >> 16) % 8 == 0 ? kRecordDeletes : 0};
}

// Does what a recovering home does, and returns the copy.
std::unique_ptr<CachedSlice> recover_slice(ShardCache& cache) {
  auto slices = CachedSlice::recover_slices(cache);
  if (slices.empty()) return std::make_unique<CachedSlice>(cache, 0, UINT64_MAX);
  CachedSlice& slice = *slices.front();
  slice.truncate_log(slice.get_shared_version());
  while (!slice.get_log().empty()) slice.commit_record(slice.get_log().front(), false);
  return std::move(slices.front());
}

[[noreturn]] void write_forever(MutableByteSpan region, std::atomic<WriteVersion>& acknowledged) {
  ShardCache cache(region);
  const auto slice = recover_slice(cache);
  for (WriteVersion version = slice->get_shared_version() + 1;; ++version) {
    append_write(*slice, make_record(version));
    slice->raise_shared_version(version);
    acknowledged = version;
    while (version % 3 == 0 && !slice->get_log().empty())
      slice->commit_record(slice->get_log().front(), false);
  }
}

std::optional<WriteVersion> get_expected_block(uint64_t block, WriteVersion last_version) {
  for (WriteVersion version = last_version; version > 0; --version) {
    const RecordHeader record = make_record(version);
    if (!get_range(record).is_overlapping({0, block, 1})) continue;
    return record.is_deletion() ? std::nullopt : std::optional(version);
  }
  return std::nullopt;
}

TEST(CacheKillTest, RecoversAWholePrefixThatIncludesEveryAcknowledgedRecord) {
  void* memory = mmap(nullptr, kRegionSize + kBlockSize, PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(memory, MAP_FAILED);
  auto& acknowledged = *new (memory) std::atomic<WriteVersion>(0);
  const MutableByteSpan region(static_cast<std::byte*>(memory) + kBlockSize, kRegionSize);
  for (int round = 0; round < 300; ++round) {
    const WriteVersion start_version = acknowledged;
    const pid_t writer = fork();
    ASSERT_GE(writer, 0);
    if (writer == 0) write_forever(region, acknowledged);
    while (acknowledged < start_version + 20) {
      ASSERT_EQ(waitpid(writer, nullptr, WNOHANG), 0);
      usleep(100);
    }
    kill(writer, SIGKILL);
    waitpid(writer, nullptr, 0);

    ByteVector copy(region.begin(), region.end());
    ShardCache cache(copy);
    const DamageCounts counts = cache.arena.get_damage_counts();
    ASSERT_EQ(counts.unrepairable_count, 0);
    const auto slice = recover_slice(cache);
    const WriteVersion last_version = slice->get_shared_version();
    ASSERT_GE(last_version, acknowledged);
    for (uint64_t block = 0; block < kBlockCount; ++block) {
      ASSERT_EQ(read_block(cache, block), get_expected_block(block, last_version)) << block;
    }
    for (uint64_t block = 0; block < kLockCount; ++block) {
      const uint64_t lock_block = make_auxiliary_block(block, kLockIndex);
      ASSERT_EQ(slice->find_version({kVolume, lock_block}),
                get_expected_block(lock_block, last_version));
    }
    ASSERT_EQ(cache.cells.list_cells(CellKind::kControl).size(),
              slice->list_control_cells().size());
    for (WriteVersion version = last_version - 10; version <= last_version + 1; ++version) {
      ASSERT_EQ(cache.is_duplicate(kWriterSession, version), version <= last_version) << version;
    }
    ASSERT_LE(cache.arena.get_used_count(), kBlockCount + 2) << "slots have leaked";
  }
  munmap(memory, kRegionSize + kBlockSize);
}

// Each record is in a map version of its own, which is also a cut, so every version is preserved.
// The parent's recovery has no map.
TEST(CacheKillTest, KeepsEveryVersionThatASnapshotNeeds) {
  constexpr MapVersion kRecordCount = 24;
  constexpr uint32_t kRecordBlockCount = 8;
  const auto is_trim = [](MapVersion version) { return version % 4 == 0; };
  void* memory = mmap(nullptr, kRegionSize + kBlockSize, PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(memory, MAP_FAILED);
  const MutableByteSpan region(static_cast<std::byte*>(memory) + kBlockSize, kRegionSize);
  const auto write_records = [&](std::atomic<MapVersion>& committed_version) {
    ShardCache cache(region);
    for (MapVersion version = 2; version <= kRecordCount; ++version) {
      cache.volume_cuts[kVolume].push_back({version, version});
    }
    CachedSlice slice(cache, 0, UINT64_MAX);
    for (MapVersion version = 1; version <= kRecordCount; committed_version = version++) {
      commit_write(slice, {.version = get_first_write_version(version),
                           .block_count = kRecordBlockCount,
                           .flags = is_trim(version) ? kRecordDeletes : 0});
    }
  };
  for (MapVersion round = 0; round < 200; ++round) {
    std::ranges::fill(region, std::byte{0});
    auto& committed_version = *new (memory) std::atomic<MapVersion>(0);
    const pid_t writer = fork();
    ASSERT_GE(writer, 0);
    if (writer == 0) {
      write_records(committed_version);
      _exit(0);
    }
    while (committed_version <= round % 8) std::this_thread::yield();
    kill(writer, SIGKILL);
    waitpid(writer, nullptr, 0);

    ShardCache cache(region);
    const auto slices = CachedSlice::recover_slices(cache);
    for (MapVersion version = 1; version <= committed_version; ++version) {
      for (uint64_t block = 0; block < kRecordBlockCount; ++block) {
        const Slot* slot =
            slices.at(0)->find_slot({kVolume, block}, get_first_write_version(version));
        ASSERT_EQ(slot == nullptr, is_trim(version)) << version;
        if (slot == nullptr || version == committed_version) continue;
        ASSERT_EQ(slot->state, SlotState::kPreserved);
      }
    }
  }
  munmap(memory, kRegionSize + kBlockSize);
}

// add_clean stores its slot as dirty, with version 0, before it marks it clean.
TEST(CacheKillTest, KillInsideAddCleanLeavesNoDirtyBlock) {
  ByteVector region(kRegionSize);
  ShardCache killed_cache(region);
  const auto killed_slice = recover_slice(killed_cache);
  commit_write(*killed_slice, {.version = 1, .first_block = 0, .block_count = 1});
  Slot& slot = killed_cache.arena.allocate();
  slot.address = {kVolume, 1};
  slot.version = 0;
  slot.checksum = compute_checksum(killed_cache.arena.get_data(slot));
  killed_cache.arena.publish(slot, SlotState::kDirty);

  ByteVector copy = region;
  ShardCache cache(copy);
  EXPECT_EQ(recover_slice(cache)->get_dirty_count(), 1);
  EXPECT_EQ(read_block(cache, 1), std::nullopt);
}

// Exits between the two stores of the tag, because the field that it sets is not writable.
void exit_inside_update(MutableByteSpan region, WriteVersion shared_version) {
  ShardCache cache(region);
  Cell& cell = cache.cells.get_cell(cache.cells.list_cells(CellKind::kSlice).at(0));
  SliceCell value = cell.slice;
  value.shared_version = shared_version;
  void* page = mmap(nullptr, kBlockSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  std::signal(SIGSEGV, _exit);
  cell.tag.update_field(CellKind::kSlice, value, *static_cast<uint64_t*>(page), shared_version);
}

TEST(CacheKillTest, SuccessiveKillsInsideAFieldUpdateLeaveAnIntactCell) {
  void* memory =
      mmap(nullptr, kRegionSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(memory, MAP_FAILED);
  const MutableByteSpan region(static_cast<std::byte*>(memory), kRegionSize);
  ShardCache(region).cells.store_slice({0, UINT64_MAX, 1});
  EXPECT_EXIT(exit_inside_update(region, 1000), testing::ExitedWithCode(SIGSEGV), "");
  EXPECT_EXIT(exit_inside_update(region, 2000), testing::ExitedWithCode(SIGSEGV), "");

  EXPECT_TRUE(check_cache_region(region));
  {
    ShardCache cache(region);
    EXPECT_EQ(recover_slice(cache)->get_shared_version(), 1);
  }
  munmap(memory, kRegionSize);
}

}  // namespace
}  // namespace symblock
