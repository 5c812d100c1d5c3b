// Which write requests have been applied: the watermark and completion records of each ID window.
#pragma once

#include <tsl/robin_map.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <utility>

#include "base/hash.hpp"
#include "base/prefetch_entry.hpp"
#include "base/types.hpp"
#include "block/completion_index.hpp"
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
    CompletionIndex::EntryId entry_id = 0;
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

  // The next stage, for what `add` replaces. Calls `prefetch_fact(Handle)` for the stored facts.
  void prefetch_replaced_facts(SessionId session_id, uint64_t request_id,
                               const auto& prefetch_fact) const {
    const auto entry = windows_.find({session_id, get_window_index(request_id)});
    if (entry == windows_.end()) return;
    const WindowState& window = entry->second;
    if (window.watermark_handle != 0) prefetch_fact(window.watermark_handle);
    if (window.completions.empty()) return;
    prefetch_fact(window.completions.front().handle);
    index_.prefetch_entry(window.completions.front().entry_id);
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
    const BlockAddress address{header.volume_id, get_anchor_block(header.first_block)};
    const CompletionIndex::Entry entry{get_routing_key(address.volume_id, address.block_index),
                                       header.session_id, header.request_id};
    window.completions.insert(position,
                              {header.request_id, address, get_storage().store_completion(header),
                               index_.add_entry(entry)});
  }

  // Calls `visit(const RecordHeader&)` for each completion record whose routing key lies in
  // [first_key, last_key]. The header also has its window's watermark.
  void for_each_record(RoutingKey first_key, RoutingKey last_key, auto&& visit) const {
    for (const auto& [key, session_id, request_id] : index_.find_entries(first_key, last_key)) {
      const WindowState& window = windows_.at({session_id, get_window_index(request_id)});
      const BlockAddress address = find_position(window, request_id)->address;
      visit(RecordHeader{.volume_id = address.volume_id,
                         .first_block = address.block_index,
                         .session_id = session_id,
                         .request_id = request_id,
                         .watermark = window.watermark});
    }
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
        release_completion(completion);
      }
      if (entry->second.watermark_handle != 0) {
        get_storage().release(entry->second.watermark_handle);
      }
      entry = windows_.erase(entry);
    }
  }

  // Drops each completion record whose routing key lies in [first_key, last_key].
  void erase_completions(RoutingKey first_key, RoutingKey last_key) {
    for (const auto& [key, session_id, request_id] : index_.find_entries(first_key, last_key)) {
      WindowState& window = windows_.at({session_id, get_window_index(request_id)});
      const auto position = find_position(window, request_id);
      release_completion(*position);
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

  // A host's previous write in a shard is normally answered before its next one arrives there.
  using CompletionList = boost::container::small_vector<Completion, 1>;

  struct WindowState {
    uint64_t watermark = 0;
    Handle watermark_handle = 0;
    CompletionList completions;  // Ordered by request ID.
  };

  void release_completion(const Completion& completion) {
    get_storage().release(completion.handle);
    index_.remove_entry(completion.entry_id);
  }

  static CompletionList::const_iterator find_position(const WindowState& window,
                                                      uint64_t request_id) {
    const auto& completions = window.completions;
    if (completions.empty() || completions.back().request_id < request_id) return completions.end();
    return std::ranges::lower_bound(completions, request_id, {}, &Completion::request_id);
  }

  void raise_watermark(WindowState& window, const RecordHeader& header) {
    window.watermark = header.watermark;
    window.watermark_handle = get_storage().store_watermark(window.watermark_handle, header);
    const auto end = find_position(window, window.watermark);
    std::for_each(window.completions.cbegin(), end,
                  [&](const Completion& completion) { release_completion(completion); });
    window.completions.erase(window.completions.cbegin(), end);
  }

  Storage& get_storage() { return storage_ != nullptr ? *storage_ : no_storage_; }

  Storage no_storage_;
  Storage* storage_ = nullptr;
  tsl::robin_map<WindowKey, WindowState, WindowKeyHash> windows_;
  CompletionIndex index_;
};

}  // namespace symblock
