// An ordered map whose copies share the chunks that neither has changed.
#pragma once

#include <algorithm>
#include <cstddef>
#include <iterator>
#include <map>
#include <utility>
#include <vector>

#include "base/copy_on_write.hpp"

namespace symblock {

// Copying, destroying and comparing cost one pointer per shared chunk. A change invalidates
// iterators.
template <typename Key, typename Value>
class PersistentMap {
  using Chunk = std::map<Key, Value>;
  using Chunks = std::vector<CopyOnWrite<Chunk>>;

 public:
  static constexpr size_t kMaxChunkSize = 64;

  class Iterator {
   public:
    // NOLINTBEGIN(readability-identifier-naming): named by the standard library.
    using value_type = typename Chunk::value_type;
    using difference_type = ptrdiff_t;
    // NOLINTEND(readability-identifier-naming)

    Iterator() = default;

    const value_type& operator*() const { return *position_; }
    const value_type* operator->() const { return &*position_; }
    Iterator& operator++() {
      if (++position_ == chunk_->end()) skip_chunk();
      return *this;
    }
    Iterator operator++(int) {
      Iterator previous = *this;
      ++*this;
      return previous;
    }
    bool operator==(const Iterator& other) const {
      return chunk_ == other.chunk_ && position_ == other.position_;
    }

   private:
    friend class PersistentMap;

    Iterator(const Chunks& chunks, size_t index) : chunks_(&chunks), index_(index) {
      if (index >= chunks.size()) return;
      chunk_ = &*chunks[index];
      position_ = chunk_->begin();
    }
    void skip_chunk() { *this = Iterator(*chunks_, index_ + 1); }

    const Chunks* chunks_ = nullptr;
    size_t index_ = 0;
    const Chunk* chunk_ = nullptr;  // Null at the end.
    typename Chunk::const_iterator position_{};
  };

  [[nodiscard]] Iterator begin() const { return {chunks_, 0}; }
  [[nodiscard]] Iterator end() const { return {}; }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] bool contains(const Key& key) const { return find_value(key) != nullptr; }

  // Returns null if there is no such key.
  [[nodiscard]] const Value* find_value(const Key& key) const {
    if (empty()) return nullptr;
    const Chunk& chunk = *chunks_[find_chunk_index(key)];
    const auto position = chunk.find(key);
    return position == chunk.end() ? nullptr : &position->second;
  }

  void insert_or_assign(const Key& key, Value value) {
    if (empty()) chunks_.emplace_back();
    const size_t index = find_chunk_index(key);
    Chunk& chunk = chunks_[index].edit_value();
    if (chunk.insert_or_assign(key, std::move(value)).second) ++size_;
    if (chunk.size() <= kMaxChunkSize) return;
    Chunk& upper = chunks_.emplace(chunks_.begin() + index + 1)->edit_value();
    while (upper.size() < chunk.size()) upper.insert(chunk.extract(std::prev(chunk.end())));
  }

  void erase(const Key& key) {
    if (!contains(key)) return;
    const auto position = chunks_.begin() + find_chunk_index(key);
    Chunk& chunk = position->edit_value();
    chunk.erase(key);
    --size_;
    if (position != chunks_.begin() && position[-1]->size() + chunk.size() <= kMaxChunkSize / 2) {
      position[-1].edit_value().merge(chunk);
    }
    if (chunk.empty()) chunks_.erase(position);
  }

  // Calls `visit(const Key&, const Value*)`, in key order, for each key that was assigned or erased
  // since `previous`, and for the other keys of their chunks. The value of an erased key is null.
  // A null `previous` stands for an empty map.
  void for_each_change(const PersistentMap* previous, auto&& visit) const {
    Iterator old_entry = previous == nullptr ? end() : previous->begin();
    for (Iterator entry = begin(); entry != end() || old_entry != end();) {
      if (entry.chunk_ == old_entry.chunk_) {
        entry.skip_chunk();
        old_entry.skip_chunk();
      } else if (old_entry != end() && (entry == end() || old_entry->first < entry->first)) {
        visit(old_entry->first, static_cast<const Value*>(nullptr));
        ++old_entry;
      } else {
        if (old_entry != end() && old_entry->first == entry->first) ++old_entry;
        visit(entry->first, &entry->second);
        ++entry;
      }
    }
  }

 private:
  // Returns the last chunk that starts at or before `key`, or else the first.
  [[nodiscard]] size_t find_chunk_index(const Key& key) const {
    const auto second = chunks_.begin() + 1;
    const auto is_reached = [&](const auto& chunk) { return chunk->begin()->first <= key; };
    return std::partition_point(second, chunks_.end(), is_reached) - second;
  }

  Chunks chunks_;  // In key order. None is empty.
  size_t size_ = 0;
};

}  // namespace symblock
