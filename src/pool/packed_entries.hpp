// An array of up to kBlocksPerExtent entries, each as narrow as the largest values in it allow.
#pragma once

#include <memory>
#include <vector>

#include "pool/log_format.hpp"

namespace symblock::pool {

// A slot, a write counter and a map version rarely need all of their 96 bits.
class PackedEntries {
 public:
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] BlockEntry get_entry(size_t position) const;
  [[nodiscard]] std::vector<BlockEntry> list_entries() const;

  void set_entry(size_t position, BlockEntry entry);
  void insert_entry(size_t position, BlockEntry entry);
  void assign_entries(std::span<const BlockEntry> entries, size_t capacity);

 private:
  // In bits.
  struct Widths {
    uint8_t slot = 0;
    uint8_t counter = 0;
    uint8_t map_version = 0;

    void extend_to(BlockEntry entry);
    [[nodiscard]] size_t get_entry_size() const { return (slot + counter + map_version + 7) / 8; }
    friend bool operator==(const Widths&, const Widths&) = default;
  };

  [[nodiscard]] bool can_store(BlockEntry entry) const;
  void store_entry(size_t position, BlockEntry entry);

  std::unique_ptr<std::byte[]> bytes_;
  uint16_t size_ = 0;
  uint16_t capacity_ = 0;
  Widths widths_;
};

}  // namespace symblock::pool
