// Remembers which blocks of clones' extents are inherited, so that reading them needs no request to
// the pool. It is direct-mapped, and takes no memory until a clone is read.
#pragma once

#include <bit>
#include <vector>

#include "base/hash.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

class InheritanceCache {
 public:
  struct Key {
    uint64_t home_tag = 0;  // From allocate_tag. Each activation of a slice has a new one.
    VolumeId volume_id = 0;
    uint64_t extent_index = 0;

    friend bool operator==(const Key&, const Key&) = default;
  };

  struct Entry {
    Key key;
    uint64_t tag = 0;  // Only a pool read that was sent after the entry's creation completes it.
    MapVersion pool_epoch = 0;
    // Until then, `blocks` has all those that the home has no dirty version and no record of.
    bool is_complete = false;
    BlockBitmap blocks;
  };

  // The entries take at most 0.5% of the size of a cache with `slot_count` slots.
  explicit InheritanceCache(size_t slot_count)
      : capacity_(std::bit_floor(std::clamp<size_t>(slot_count / 4, 4, kMaxEntryCount))) {}

  uint64_t allocate_tag() { return ++last_tag_; }

  [[nodiscard]] Entry* find_entry(const Key& key) {
    if (entries_.empty()) return nullptr;
    Entry& entry = entries_[get_index(key)];
    return entry.key == key ? &entry : nullptr;
  }

  // Replaces any entry with the same index.
  Entry& add_entry(const Key& key, MapVersion pool_epoch, const BlockBitmap& blocks) {
    entries_.resize(capacity_);
    return entries_[get_index(key)] = {key, allocate_tag(), pool_epoch, false, blocks};
  }

 private:
  static constexpr size_t kMaxEntryCount = size_t{1} << 18;

  [[nodiscard]] size_t get_index(const Key& key) const {
    const IntegerHash hash;
    return hash(hash(hash(key.home_tag) + key.volume_id) + key.extent_index) & (capacity_ - 1);
  }

  size_t capacity_;
  std::vector<Entry> entries_;
  uint64_t last_tag_ = 0;
};

}  // namespace symblock
