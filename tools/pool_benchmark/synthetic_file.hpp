// A pool file with more index pages than the disk has space for.
#pragma once

#include "pool/disk_access.hpp"

namespace symblock::pool {

inline constexpr uint32_t kBaseSliceCount = 512;
// The index is smaller for low versions, so this is that of an old cluster under heavy load.
inline constexpr WriteVersion kFirstVersion = get_first_write_version(1'000'000) + 500'000'000;

// The first fifth of the file is real. The rest has the slots of `extent_count` full extents of
// volume 1, and then their pages. Reading a page reads the disk elsewhere, and generates the bytes.
class SyntheticFile final : public File {
 public:
  SyntheticFile(std::unique_ptr<File> file, uint64_t extent_count);

  [[nodiscard]] uint64_t get_size() const override { return file_->get_size(); }
  void read(uint64_t offset, MutableByteSpan buffer, Callback callback) override;
  void write(uint64_t offset, ByteSpan buffer, Callback callback) override;
  void sync(Callback callback) override { file_->sync(std::move(callback)); }
  void deallocate(uint64_t offset, uint64_t size, Callback callback) override {
    file_->deallocate(offset, size, std::move(callback));
  }

  // Writes the range that the reads of generated pages use.
  Task<> write_backing_range();
  [[nodiscard]] PageRecord make_page_record(uint64_t extent) const;
  // Drops all writes from the one that ends the next checkpoint, which leaves the longest replay.
  void crash_at_checkpoint() { should_crash_ = true; }
  [[nodiscard]] bool has_crashed() const { return has_crashed_; }

  struct ReadTotals {
    uint64_t read_count = 0;
    uint64_t byte_count = 0;
  };
  // Returns those since the last call.
  ReadTotals take_read_totals() { return std::exchange(read_totals_, {}); }

 private:
  ReadTotals read_totals_;
  // Fills a slot, and returns the encoded extent in it.
  ByteSpan generate_page(uint64_t extent, std::byte* slot_bytes) const;

  std::unique_ptr<File> file_;
  uint64_t extent_count_;
  uint32_t first_block_slot_;
  uint32_t first_page_slot_;
  uint64_t checkpoint_sequence_ = 0;
  bool should_crash_ = false;
  bool has_crashed_ = false;
};

}  // namespace symblock::pool
