// The word that gives a stored slot header or cell its kind, and protects it against flipped bits.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "base/bytes.hpp"
#include "base/test_hooks.hpp"

namespace symblock {

// The cache outlives a killed process, which stops between two instructions. This keeps the
// compiler from moving a store to the cache across the call.
inline void order_stores() { std::atomic_signal_fence(std::memory_order_seq_cst); }

// Returns (value * 2^32 + kind * 2^24) modulo a prime that divides no sum or difference of up to
// three powers of two below 2^480. So one flipped bit can be corrected, and two are detected.
template <typename Value>
uint64_t compute_check_value(uint8_t kind, const Value& value) {
  static constexpr uint64_t kModulus = 16'700'003;
  static constexpr auto kWeights = [] {
    std::array<uint64_t, sizeof(Value) / sizeof(uint64_t)> weights{};
    __uint128_t power = uint64_t{1} << 32;
    for (uint64_t& weight : weights) {
      weight = static_cast<uint64_t>(power % kModulus);
      power = __uint128_t{weight} << 64;
    }
    return weights;
  }();
  // Vector loads of a value that was just written would stall, and these products prevent them.
  const auto* bytes = reinterpret_cast<const std::byte*>(&value);
  __uint128_t sum = uint64_t{kind} << 24;
#pragma GCC unroll 7
  for (size_t index = 0; index < sizeof(Value) / sizeof(uint64_t); ++index) {
    sum += __uint128_t{load_value<uint64_t>(bytes + index * sizeof(uint64_t))} * kWeights[index];
  }
  constexpr auto kHighWeight = static_cast<uint64_t>((__uint128_t{1} << 64) % kModulus);
  return (static_cast<uint64_t>(sum >> 64) * kHighWeight + static_cast<uint64_t>(sum) % kModulus) %
         kModulus;
}

// Stored format. From the lowest bit: the kind (8), its complement (8), and the check value twice
// (24 each), which is 0 in a free entry. So no valid tag is 0. Each change is one store, so a kill
// leaves a valid entry.
template <typename Kind>
class EntryTag {
 public:
  [[nodiscard]] Kind get_kind() const { return static_cast<Kind>(static_cast<uint8_t>(word_)); }

  [[nodiscard]] bool has_intact_kind() const {
    return static_cast<uint16_t>(word_) == encode_word(get_kind(), 0, 0);
  }

  // The entry must have `value` already.
  void store(Kind kind, const auto& value) {
    const uint64_t check_value = compute_check_value(static_cast<uint8_t>(kind), value);
    store_word(encode_word(kind, check_value, check_value));
  }

  void clear() { store_word(encode_word(Kind{}, 0, 0)); }
  // Gives a tag to a free entry of new memory or of an older format, which may have a flipped bit.
  void initialize() {
    if (std::popcount(word_) <= 1) clear();
  }

  // Sets the entry's `field` to `field_value`, which makes the entry equal to `value`. Meanwhile,
  // the tag has both the old and the new check value. After a kill, call `store` before this.
  void update_field(Kind kind, const auto& value, uint64_t& field, uint64_t field_value) {
    const uint64_t check_value = compute_check_value(static_cast<uint8_t>(kind), value);
    store_word(encode_word(kind, word_ >> 40, check_value));
    field = field_value;
    store_word(encode_word(kind, check_value, check_value));
  }

  [[nodiscard]] bool is_valid_for(const auto& value) const {
    if (static_cast<uint8_t>(word_) == 0) return word_ == encode_word(Kind{}, 0, 0);
    const uint64_t expected = compute_check_value(static_cast<uint8_t>(word_), value);
    const uint64_t first = (word_ >> 16) & 0xff'ffff;
    const uint64_t second = word_ >> 40;
    return word_ == encode_word(get_kind(), first, second) &&
           (first == expected || second == expected) && !std::has_single_bit(first ^ second);
  }

 private:
  static uint64_t encode_word(Kind kind, uint64_t first_check_value, uint64_t second_check_value) {
    const auto number = static_cast<uint64_t>(kind);
    return number | (number ^ 0xff) << 8 | first_check_value << 16 | second_check_value << 40;
  }

  void store_word(uint64_t word) {
    order_stores();
    std::atomic_ref(word_).store(word, std::memory_order_relaxed);
    order_stores();
  }

  uint64_t word_;
};

// Flips the one bit of `bytes` that makes `is_intact()` true. Returns false if there is none.
bool correct_flipped_bit(MutableByteSpan bytes, const auto& is_intact) {
  for (std::byte& byte : bytes) {
    for (unsigned bit = 0; bit < 8; ++bit) {
      byte ^= std::byte{1} << bit;
      if (is_intact()) return true;
      byte ^= std::byte{1} << bit;
    }
  }
  return false;
}

struct DamageCounts {
  uint64_t repaired_count = 0;
  uint64_t unrepairable_count = 0;
};

// Corrects and counts a flipped bit in a StoredSlot or a Cell. Returns whether it is now intact.
bool repair_entry(auto& entry, DamageCounts& counts) {
  if (entry.is_intact() || !is_rule_enabled("cache.repair_entries")) return true;
  // The search uses a copy, so that a kill does not leave a second flipped bit.
  auto copy = entry;
  if (!correct_flipped_bit(std::as_writable_bytes(std::span(&copy, 1)),
                           [&] { return copy.is_intact(); })) {
    ++counts.unrepairable_count;
    return false;
  }
  entry = copy;
  ++counts.repaired_count;
  return true;
}

}  // namespace symblock
