// Which write requests have been applied: the watermark and completion records of each ID window.
#pragma once

#include <tsl/robin_map.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "base/hash.hpp"
#include "base/prefetch_entry.hpp"
#include "base/types.hpp"
#include "block/record.hpp"
#include "block/request_id.hpp"
#include "block/routing.hpp"

namespace symblock {

// Both kinds of fact stay true wherever they are copied, so tables merge by union. A completion
// record is dropped only by a watermark in the same table, so only once its host has the answer. A
// copy of a range's records therefore recognizes every duplicate that a host sends afterward. Older
// frames are refused by their map version (get_complete_epoch), so no other watermark is copied.
class CompletionTable {
 public:
  // Chosen by the table's owner for each stored fact, and handed back when the fact is dropped.
  using Handle = uint32_t;

  struct Completion {
    uint64_t request_id = 0;
    BlockAddress address;
    Handle handle = 0;
    bool is_indexed = false;
  };

  // Mirrors the table's facts in other storage. The default keeps none.
  class Storage {
   public:
    virtual ~Storage() = default;
    // `handle` is the window's previous watermark handle, or 0 for the first.
    virtual Handle store_watermark(Handle /*handle*/, const RecordHeader& /*header*/) { return 1; }
    virtual Handle store_completion(const RecordHeader& /*header*/) { return 1; }
    virtual void release(Handle /*handle*/) {}
  };

  CompletionTable() = default;
  explicit CompletionTable(Storage& storage) : storage_(&storage) {}

  // Whether the request has a completion record or is below its window's watermark.
  [[nodiscard]] bool contains(SessionId session_id, uint64_t request_id) const {
    const auto entry = windows_.find({session_id, get_window_index(request_id)});
    if (entry == windows_.end()) return false;
    const WindowState& window = entry->second;
    if (request_id < window.watermark) return true;
    const auto position = find_position(window, request_id);
    return position != window.completions.end() && position->request_id == request_id;
  }

  // Starts loading what `contains` and `add` read into the CPU's cache.
  void prefetch_request(SessionId session_id, uint64_t request_id) const {
    prefetch_entry(windows_, {session_id, get_window_index(request_id)});
  }

  // Adds the watermark and the completion record of `header`, if it has them.
  void add(const RecordHeader& header) {
    if (header.session_id == 0) return;
    const WindowKey key{header.session_id, get_window_index(header.request_id | header.watermark)};
    WindowState& window = windows_[key];
    if (header.watermark > window.watermark) raise_watermark(window, header);
    if (header.request_id == 0 || header.request_id < window.watermark) return;
    const auto position = find_position(window, header.request_id);
    if (position != window.completions.end() && position->request_id == header.request_id) return;
    window.completions.insert(position, {header.request_id,
                                         {header.volume_id, get_anchor_block(header.first_block)},
                                         get_storage().store_completion(header)});
    scan_cost_ -= std::min(scan_cost_, kIndexCost);
    if (!std::exchange(window.has_unindexed_completions, true)) {
      unindexed_windows_.push_back(key);
    }
    window.was_written = true;
    if (++added_count_ % kAddsPerClockStep == 0) index_next_idle_window();
  }

  // Calls `visit(const RecordHeader&)` for each completion record whose routing key lies in
  // [first_key, last_key]. The header also has its window's watermark. The amortized time is
  // proportional to the number of those records.
  void for_each_record(RoutingKey first_key, RoutingKey last_key, auto&& visit) const {
    for (const auto& [key, address] : find_records(first_key, last_key))
      visit(make_header(key, address));
  }

  // Calls `visit(const RecordHeader&)` with the watermark of each window.
  void for_each_watermark(auto&& visit) const {
    for (const auto& [key, window] : windows_) {
      visit(RecordHeader{.session_id = key.session_id, .watermark = window.watermark});
    }
  }

  // Drops every session for which `is_closed(SessionId)` holds.
  void erase_sessions(auto&& is_closed) {
    for (auto entry = windows_.begin(); entry != windows_.end();) {
      if (!is_closed(entry->first.session_id)) {
        ++entry;
        continue;
      }
      for (const Completion& completion : entry->second.completions) {
        release_completion(entry->first.session_id, completion);
      }
      if (entry->second.watermark_handle != 0) {
        get_storage().release(entry->second.watermark_handle);
      }
      entry = windows_.erase(entry);
    }
    std::erase_if(unindexed_windows_,
                  [this](const WindowKey& key) { return !windows_.contains(key); });
  }

  // Drops each completion record whose routing key lies in [first_key, last_key].
  void erase_completions(RoutingKey first_key, RoutingKey last_key) {
    for (const auto& [key, address] : find_records(first_key, last_key)) {
      WindowState& window = windows_.at(key.get_window_key());
      const auto position = find_position(window, key.request_id);
      release_completion(key.session_id, *position);
      window.completions.erase(position);
    }
  }

 private:
  struct WindowKey {
    SessionId session_id = 0;
    uint32_t index = 0;

    friend auto operator<=>(const WindowKey&, const WindowKey&) = default;
  };

  struct WindowKeyHash {
    size_t operator()(const WindowKey& key) const {
      return IntegerHash()(key.session_id ^ uint64_t{key.index} << 16);
    }
  };

  struct WindowState {
    uint64_t watermark = 0;
    Handle watermark_handle = 0;
    bool has_unindexed_completions = false;
    bool was_written = false;             // Since the clock hand passed it.
    std::vector<Completion> completions;  // Ordered by request ID.
  };

  struct IndexKey {
    RoutingKey routing_key = 0;
    SessionId session_id = 0;
    uint64_t request_id = 0;

    [[nodiscard]] WindowKey get_window_key() const {
      return {session_id, get_window_index(request_id)};
    }
    friend auto operator<=>(const IndexKey&, const IndexKey&) = default;
  };

  using KeyIndex = std::map<IndexKey, BlockAddress>;

  // Adding a record to the index and removing it takes as long as this many steps of a scan.
  static constexpr size_t kIndexCost = 32;
  static constexpr size_t kAddsPerClockStep = 16;

  static IndexKey make_index_key(SessionId session_id, const Completion& completion) {
    return {get_routing_key(completion.address.volume_id, completion.address.block_index),
            session_id, completion.request_id};
  }

  [[nodiscard]] RecordHeader make_header(const IndexKey& key, const BlockAddress& address) const {
    return {.volume_id = address.volume_id,
            .first_block = address.block_index,
            .session_id = key.session_id,
            .request_id = key.request_id,
            .watermark = windows_.at(key.get_window_key()).watermark};
  }

  // Most records are dropped by their window's next write. So queries scan the new ones, and index
  // them only once the scans have cost more than indexing each record when it was added.
  [[nodiscard]] KeyIndex find_records(RoutingKey first_key, RoutingKey last_key) const {
    if (scan_cost_ > kIndexCost * unindexed_windows_.size()) update_index();
    KeyIndex records(key_index_.lower_bound({first_key}),
                     key_index_.upper_bound({last_key, UINT64_MAX, UINT64_MAX}));
    for (const WindowKey& key : unindexed_windows_) prefetch_entry(windows_, key);
    for (const WindowKey& window_key : unindexed_windows_) {
      ++scan_cost_;
      for (const Completion& completion : windows_.at(window_key).completions) {
        ++scan_cost_;
        const IndexKey key = make_index_key(window_key.session_id, completion);
        if (key.routing_key >= first_key && key.routing_key <= last_key) {
          records.emplace(key, completion.address);
        }
      }
    }
    return records;
  }

  void update_index() const {
    scan_cost_ = 0;
    for (const WindowKey& key : std::exchange(unindexed_windows_, {})) index_window(key);
  }

  void index_window(const WindowKey& key) const {
    WindowState& window = windows_.at(key);
    window.has_unindexed_completions = false;
    for (Completion& completion : window.completions) {
      if (std::exchange(completion.is_indexed, true)) continue;
      key_index_.emplace(make_index_key(key.session_id, completion), completion.address);
    }
  }

  // A burst leaves many windows that are not written again, and which no query should scan.
  void index_next_idle_window() {
    clock_hand_ = (clock_hand_ + 1) % unindexed_windows_.size();
    WindowKey& key = unindexed_windows_[clock_hand_];
    if (std::exchange(windows_.at(key).was_written, false)) return;
    index_window(std::exchange(key, unindexed_windows_.back()));
    unindexed_windows_.pop_back();
  }

  void release_completion(SessionId session_id, const Completion& completion) {
    get_storage().release(completion.handle);
    if (completion.is_indexed) key_index_.erase(make_index_key(session_id, completion));
  }

  static std::vector<Completion>::const_iterator find_position(const WindowState& window,
                                                               uint64_t request_id) {
    const auto& completions = window.completions;
    if (completions.empty() || completions.back().request_id < request_id) return completions.end();
    return std::ranges::lower_bound(completions, request_id, {}, &Completion::request_id);
  }

  void raise_watermark(WindowState& window, const RecordHeader& header) {
    window.watermark = header.watermark;
    window.watermark_handle = get_storage().store_watermark(window.watermark_handle, header);
    const auto end = find_position(window, window.watermark);
    std::for_each(window.completions.cbegin(), end, [&](const Completion& completion) {
      release_completion(header.session_id, completion);
    });
    window.completions.erase(window.completions.cbegin(), end);
  }

  Storage& get_storage() { return storage_ != nullptr ? *storage_ : no_storage_; }

  Storage no_storage_;
  Storage* storage_ = nullptr;
  // A query changes the index, and the flags that say what it contains.
  mutable tsl::robin_map<WindowKey, WindowState, WindowKeyHash> windows_;
  mutable std::vector<WindowKey> unindexed_windows_;
  mutable KeyIndex key_index_;
  mutable size_t scan_cost_ = 0;
  size_t added_count_ = 0;
  size_t clock_hand_ = 0;  // In unindexed_windows_.
};

}  // namespace symblock
