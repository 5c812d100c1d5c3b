// A sparse simulated disk with a volatile write cache. It outlives the processes that open it, and
// a copy of it is a snapshot: assign one back, while it is not open, to get an old disk.
#pragma once

#include <array>
#include <cerrno>
#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "io/file.hpp"
#include "simulation/engine/process.hpp"

namespace symblock::simulation {

// The bits of DiskOptions::stalled_operations.
inline constexpr uint32_t kDiskRead = 1U << 0;
inline constexpr uint32_t kDiskWrite = 1U << 1;
inline constexpr uint32_t kDiskSync = 1U << 2;
inline constexpr uint32_t kDiskDeallocate = 1U << 3;
inline constexpr uint32_t kAllDiskOperations = (1U << 4) - 1;

struct DiskOptions {
  Duration min_delay = std::chrono::microseconds(20);
  Duration max_delay = std::chrono::microseconds(500);
  double read_error_probability = 0;
  uint64_t unreadable_offset = UINT64_MAX;  // Each read that includes this offset fails.
  bool is_deallocation_reliable = false;    // Otherwise it erases a random subset of its blocks.
  // A failed write changes a random subset of its blocks.
  double write_error_probability = 0;
  // A failed sync loses a random subset of the blocks that it covers, which no later sync saves.
  // Some of them stay readable until the next power loss.
  double sync_error_probability = 0;
  int error_code = EIO;
  uint32_t stalled_operations = 0;  // These complete only once their bit is cleared.
  // A write of a block of zeros fails with error_code, like a hole in a full file system.
  bool rejects_zero_blocks = false;
  // If not 0, reads and writes take turns to transfer their data at this rate, before their delay.
  uint64_t bytes_per_second = 0;
};

class Disk {
 public:
  Disk(World& world, uint64_t size) : world_(&world), size_(size) {}

  DiskOptions& get_options() { return options_; }
  // The disk outlives the file. Writes in flight when the file is destroyed reach the write cache.
  std::unique_ptr<File> open(SimulatedReactor& reactor);

  // Keeps a random subset of the unsynced blocks. Destroy the file first.
  void cut_power();
  // Makes the disk empty.
  void erase() { *this = Disk(*world_, size_); }
  // Flips one random bit in the block at `offset`.
  void corrupt_block(uint64_t offset);
  void corrupt_byte(uint64_t byte_offset, std::byte mask);
  // Returns the offsets of the blocks that have been written and not deallocated.
  [[nodiscard]] std::vector<uint64_t> list_allocated_offsets() const;
  // Returns the contents of the block at `offset`, valid until the next event.
  [[nodiscard]] ByteSpan get_block(uint64_t offset) const;

 private:
  using Block = std::array<std::byte, kBlockSize>;
  using BlockPointer = std::shared_ptr<const Block>;  // Null is a block of zeros.
  using BlockTable = std::map<uint64_t, BlockPointer>;
  struct UnsyncedBlock {
    uint64_t offset;
    BlockPointer block;
  };
  class SimulatedFile;

  static void store_block(BlockTable& table, uint64_t offset, BlockPointer block);
  static BlockPointer find_block(const BlockTable& table, uint64_t offset);
  void write_block(uint64_t offset, const BlockPointer& block);
  // Covers the first `write_count` block writes since the disk was created.
  void sync_blocks(uint64_t write_count, bool has_failed);

  // Returns the time from now until the end of a transfer of `size` bytes.
  Duration queue_transfer(size_t size);

  World* world_;
  uint64_t size_;
  DiskOptions options_;
  BlockTable visible_blocks_;
  BlockTable durable_blocks_;
  std::vector<UnsyncedBlock> unsynced_blocks_;  // The most recent block writes, in order.
  uint64_t write_count_ = 0;
  Timestamp transfer_end_time_{};  // Of the last queued transfer.
};

}  // namespace symblock::simulation
