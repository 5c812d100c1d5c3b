// A vector whose copies share the chunks that neither has changed.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <utility>
#include <vector>

#include "base/copy_on_write.hpp"

namespace symblock {

// Copying and destroying cost one pointer per shared chunk.
template <typename Value>
class PersistentVector {
 public:
  static constexpr size_t kChunkSize = 64;

  class Iterator {
   public:
    // NOLINTBEGIN(readability-identifier-naming): named by the standard library.
    using value_type = Value;
    using difference_type = ptrdiff_t;
    // NOLINTEND(readability-identifier-naming)

    Iterator() = default;
    Iterator(const PersistentVector& values, size_t index) : values_(&values), index_(index) {}

    const Value& operator*() const { return (*values_)[index_]; }
    Iterator& operator++() {
      ++index_;
      return *this;
    }
    Iterator operator++(int) { return {*values_, index_++}; }
    bool operator==(const Iterator&) const = default;

   private:
    const PersistentVector* values_ = nullptr;
    size_t index_ = 0;
  };

  [[nodiscard]] Iterator begin() const { return {*this, 0}; }
  [[nodiscard]] Iterator end() const { return {*this, size_}; }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] const Value& front() const { return (*this)[0]; }
  const Value& operator[](size_t index) const {
    return (*chunks_[index / kChunkSize])[index % kChunkSize];
  }
  bool operator==(const PersistentVector& other) const { return std::ranges::equal(*this, other); }

  Value& edit_value(size_t index) {
    return chunks_[index / kChunkSize].edit_value()[index % kChunkSize];
  }
  // Appends `count` value-initialized elements.
  void append_defaults(size_t count) {
    size_ += count;
    chunks_.resize((size_ + kChunkSize - 1) / kChunkSize);
  }
  void push_back(Value value) {
    append_defaults(1);
    edit_value(size_ - 1) = std::move(value);
  }

  // Returns, in ascending order, the indexes at which `previous` has another value or none. A null
  // `previous` stands for an empty vector. It does not read the shared chunks.
  [[nodiscard]] std::vector<size_t> list_changes(const PersistentVector* previous) const {
    const size_t common_size = previous == nullptr ? 0 : std::min(size_, previous->size_);
    std::vector<size_t> indexes;
    for (size_t first = 0; first < common_size; first += kChunkSize) {
      if (&(*this)[first] == &(*previous)[first]) continue;
      for (size_t index = first; index < std::min(first + kChunkSize, common_size); ++index) {
        if ((*this)[index] != (*previous)[index]) indexes.push_back(index);
      }
    }
    for (size_t index = common_size; index < size_; ++index) indexes.push_back(index);
    return indexes;
  }

 private:
  std::vector<CopyOnWrite<std::array<Value, kChunkSize>>> chunks_;
  size_t size_ = 0;
};

}  // namespace symblock
