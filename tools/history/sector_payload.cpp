#include "history/sector_payload.hpp"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/checksum.hpp"

// A sector is a window of a fixed random table, XORed with a 64-bit key that hashes its header.
// The key is the first word and selects the window; the next three words also have the header's
// fields XORed in. That costs one load, one XOR and one store per 16 bytes, and leaves no repeated
// string for a compressor to find.
namespace symblock::history {
namespace {

constexpr size_t kWordsPerSector = kSectorSize / sizeof(uint64_t);
constexpr size_t kWindowCount = 256;

using WordPair = uint64_t __attribute__((vector_size(16)));

struct SectorHeader {
  uint64_t key = 0;
  WriteId write_id = 0;
  VolumeId volume_id = 0;
  uint64_t offset = 0;
};
constexpr size_t kHeaderWordCount = sizeof(SectorHeader) / sizeof(uint64_t);

// The finalizer of SplitMix64, a bijection.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

alignas(64) constexpr auto kRandomWords = [] {
  std::array<uint64_t, (2 * kWindowCount) + kWordsPerSector> words{};
  for (size_t index = 0; index < words.size(); ++index) words[index] = mix_bits(index + 1);
  return words;
}();

uint64_t compute_key(WriteId write_id, VolumeId volume_id, uint64_t offset) {
  return mix_bits((write_id * 0x9e3779b97f4a7c15) + (volume_id * 0xd1b54a32d192ed03) + offset);
}

const uint64_t* get_window(uint64_t key) { return &kRandomWords[2 * (key % kWindowCount)]; }

// Masks a header, or unmasks a masked one.
SectorHeader toggle_mask(const SectorHeader& header) {
  const uint64_t* window = get_window(header.key);
  return {header.key, header.write_id ^ window[1] ^ header.key,
          header.volume_id ^ window[2] ^ header.key, header.offset ^ window[3] ^ header.key};
}

WordPair load_pair(const void* source) {
  WordPair pair;
  std::memcpy(&pair, source, sizeof pair);
  return pair;
}

bool is_body_intact(const std::byte* sector, uint64_t key) {
  const uint64_t* window = get_window(key);
  WordPair difference{};
#pragma GCC unroll 30
  for (size_t word = kHeaderWordCount; word < kWordsPerSector; word += 2) {
    difference |= load_pair(sector + (word * sizeof(uint64_t))) ^ load_pair(window + word) ^ key;
  }
  return (difference[0] | difference[1]) == 0;
}

constexpr size_t kChecksumOffset = kSectorSize - sizeof(uint32_t);

// For a sector after equalize_checksums.
bool is_checksummed_body_intact(const std::byte* sector, const SectorHeader& header) {
  std::array<std::byte, kSectorSize> expected{};
  generate_payload(header.write_id, header.volume_id, header.offset, expected);
  equalize_checksums(expected);
  return std::memcmp(sector, expected.data(), kSectorSize) == 0;
}

}  // namespace

void generate_payload(WriteId write_id, VolumeId volume_id, uint64_t offset, MutableByteSpan data) {
  for (size_t position = 0; position < data.size(); position += kSectorSize) {
    std::byte* sector = &data[position];
    const uint64_t key = compute_key(write_id, volume_id, offset + position);
    store_value(sector, toggle_mask({key, write_id, volume_id, offset + position}));
    const uint64_t* window = get_window(key);
#pragma GCC unroll 30
    for (size_t word = kHeaderWordCount; word < kWordsPerSector; word += 2) {
      const WordPair pair = load_pair(window + word) ^ key;
      std::memcpy(sector + (word * sizeof(uint64_t)), &pair, sizeof pair);
    }
  }
}

void equalize_checksums(MutableByteSpan data) {
  for (; !data.empty(); data = data.subspan(kSectorSize)) {
    store_value(&data[kChecksumOffset], compute_checksum(data.first(kChecksumOffset)));
  }
}

WriteId identify_sector(const std::byte* sector, VolumeId volume_id, uint64_t offset) {
  const SectorHeader header = toggle_mask(load_value<SectorHeader>(sector));
  if (header.key == compute_key(header.write_id, header.volume_id, header.offset) &&
      (is_body_intact(sector, header.key) || is_checksummed_body_intact(sector, header))) {
    const bool has_expected_address = header.volume_id == volume_id && header.offset == offset;
    return has_expected_address ? header.write_id : kMisplacedSector;
  }
  static constexpr std::array<std::byte, kSectorSize> kZeros{};
  return std::memcmp(sector, kZeros.data(), kSectorSize) == 0 ? kZeroSector : kCorruptSector;
}

}  // namespace symblock::history
