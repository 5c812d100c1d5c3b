// An ordered map in sorted arrays of up to 64 elements.
#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>
#include <vector>

#include "base/result.hpp"

namespace symblock::pool {

// For large values, of which a node of absl::btree_map holds so few that a lookup has a cache miss
// on each of many levels (journal/paged-index.md). Inserting or erasing invalidates all iterators
// and references.
template <typename Key, typename Value>
class ChunkedMap {
  using Element = std::pair<Key, Value>;
  using Chunk = std::vector<Element>;

 public:
  struct Iterator {
    const Element& operator*() const { return (*chunk)[index]; }
    const Element* operator->() const { return &**this; }
    Iterator& operator++() {
      if (++index == chunk->size()) *this = {chunk + 1};
      return *this;
    }
    Iterator operator++(int) { return std::exchange(*this, ++Iterator(*this)); }
    friend bool operator==(const Iterator&, const Iterator&) = default;

    const Chunk* chunk = nullptr;
    size_t index = 0;
  };

  [[nodiscard]] bool empty() const { return chunks_.empty(); }
  [[nodiscard]] Iterator begin() const { return {chunks_.data()}; }
  [[nodiscard]] Iterator end() const { return {chunks_.data() + chunks_.size()}; }

  [[nodiscard]] Iterator lower_bound(const Key& key) const {
    if (empty()) return end();
    const auto [chunk_index, index] = find_position(key);
    const Chunk* chunk = &chunks_[chunk_index];
    return index == chunk->size() ? Iterator{chunk + 1} : Iterator{chunk, index};
  }

  // These return null if `key` is absent.
  [[nodiscard]] const Value* find_value(const Key& key) const {
    const Iterator position = lower_bound(key);
    return position != end() && position->first == key ? &position->second : nullptr;
  }
  Value* find_value(const Key& key) {
    return const_cast<Value*>(std::as_const(*this).find_value(key));
  }
  Value& at(const Key& key) {
    Value* value = find_value(key);
    SYMBLOCK_CHECK(value != nullptr);
    return *value;
  }

  // Returns the value of `key`, and whether it is new.
  std::pair<Value&, bool> try_emplace(const Key& key) {
    // Ascending keys fill their chunks.
    if (empty() || (chunks_.back().size() == kMaxChunkSize && chunks_.back().back().first < key)) {
      const size_t capacity = empty() ? 1 : kMaxChunkSize;
      first_keys_.push_back(key);
      chunks_.emplace_back().reserve(capacity);
      return {chunks_.back().emplace_back(key, Value()).second, true};
    }
    auto [chunk_index, index] = find_position(key);
    if (Chunk& chunk = chunks_[chunk_index]; index < chunk.size() && chunk[index].first == key) {
      return {chunk[index].second, false};
    }
    if (chunks_[chunk_index].size() == kMaxChunkSize) {
      split_chunk(chunk_index);
      std::tie(chunk_index, index) = find_position(key);
    }
    Chunk& chunk = chunks_[chunk_index];
    if (chunk.size() == chunk.capacity()) {
      chunk.reserve(std::min(chunk.size() + kGrowthCount, kMaxChunkSize));
    }
    return {chunk.emplace(chunk.begin() + index, key, Value())->second, true};
  }

  // `key` is present.
  void erase(const Key& key) {
    const auto [chunk_index, index] = find_position(key);
    Chunk& chunk = chunks_[chunk_index];
    chunk.erase(chunk.begin() + index);
    if (chunk.empty()) {
      chunks_.erase(chunks_.begin() + chunk_index);
      first_keys_.erase(first_keys_.begin() + chunk_index);
    } else if (chunk.size() * 4 + kGrowthCount < chunk.capacity()) {
      chunk.shrink_to_fit();
    }
  }

 private:
  static constexpr size_t kMaxChunkSize = 64;
  static constexpr size_t kGrowthCount = 8;

  // Returns the chunk that `key` belongs to, and the number of lower keys in it. A linear search
  // overlaps its cache misses.
  [[nodiscard]] std::pair<size_t, size_t> find_position(const Key& key) const {
    if (first_keys_.back() <= key && chunks_.back().back().first < key) {
      return {chunks_.size() - 1, chunks_.back().size()};
    }
    const auto second_key = first_keys_.begin() + 1;
    const size_t chunk_index = std::upper_bound(second_key, first_keys_.end(), key) - second_key;
    const Chunk& chunk = chunks_[chunk_index];
    const auto is_lower = [&key](const Element& element) { return element.first < key; };
    return {chunk_index, std::ranges::find_if_not(chunk, is_lower) - chunk.begin()};
  }

  void split_chunk(size_t chunk_index) {
    Chunk& lower = chunks_[chunk_index];
    const auto middle = lower.begin() + kMaxChunkSize / 2;
    Chunk upper(std::make_move_iterator(middle), std::make_move_iterator(lower.end()));
    lower.erase(middle, lower.end());
    lower.shrink_to_fit();
    first_keys_.insert(first_keys_.begin() + chunk_index + 1, upper.front().first);
    chunks_.insert(chunks_.begin() + chunk_index + 1, std::move(upper));
  }

  std::vector<Chunk> chunks_;  // None is empty.
  // For each chunk but the first, a bound that separates its keys from those of its predecessor.
  std::vector<Key> first_keys_;
};

}  // namespace symblock::pool
