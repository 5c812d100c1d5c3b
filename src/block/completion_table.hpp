// Which write requests have been applied: a watermark and the completion records of each session.
#pragma once

#include <tsl/robin_map.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "base/hash.hpp"
#include "base/types.hpp"
#include "block/record.hpp"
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
    // `handle` is the session's previous watermark handle, or 0 for the first.
    virtual Handle store_watermark(Handle /*handle*/, const RecordHeader& /*header*/) { return 1; }
    virtual Handle store_completion(const RecordHeader& /*header*/) { return 1; }
    virtual void release(Handle /*handle*/) {}
  };

  CompletionTable() = default;
  explicit CompletionTable(Storage& storage) : storage_(&storage) {}

  // Whether the request has a completion record or is below its session's watermark.
  [[nodiscard]] bool contains(SessionId session_id, uint64_t request_id) const {
    const auto entry = sessions_.find(session_id);
    if (entry == sessions_.end()) return false;
    const SessionState& session = entry->second;
    if (request_id < session.watermark) return true;
    const auto position = find_position(session, request_id);
    return position != session.completions.end() && position->request_id == request_id;
  }

  [[nodiscard]] uint64_t get_watermark(SessionId session_id) const {
    const auto entry = sessions_.find(session_id);
    return entry == sessions_.end() ? 0 : entry->second.watermark;
  }

  // Adds the watermark and the completion record of `header`, if it has them.
  void add(const RecordHeader& header) {
    if (header.session_id == 0) return;
    SessionState& session = sessions_[header.session_id];
    if (header.watermark > session.watermark) raise_watermark(session, header);
    if (header.request_id == 0 || header.request_id < session.watermark) return;
    const auto position = find_position(session, header.request_id);
    if (position != session.completions.end() && position->request_id == header.request_id) return;
    session.completions.insert(position, {header.request_id,
                                          {header.volume_id, get_anchor_block(header.first_block)},
                                          get_storage().store_completion(header)});
    if (!std::exchange(session.has_unindexed_completions, true)) {
      unindexed_sessions_.insert(header.session_id);
    }
  }

  // Calls `visit(const RecordHeader&)` for each completion record whose routing key lies in
  // [first_key, last_key]. The header also has its session's watermark. The amortized time is
  // proportional to the number of those records.
  void for_each_record(RoutingKey first_key, RoutingKey last_key, auto&& visit) const {
    update_index();
    for (auto entry = key_index_.lower_bound({first_key});
         entry != key_index_.end() && entry->first.routing_key <= last_key; ++entry) {
      visit(make_header(entry->first, entry->second));
    }
  }

  // Calls `visit(const RecordHeader&)` with the watermark of each session.
  void for_each_watermark(auto&& visit) const {
    for (const auto& [session_id, session] : sessions_) {
      visit(RecordHeader{.session_id = session_id, .watermark = session.watermark});
    }
  }

  // Drops every session for which `is_closed(SessionId)` holds.
  void erase_sessions(auto&& is_closed) {
    for (auto entry = sessions_.begin(); entry != sessions_.end();) {
      if (!is_closed(entry->first)) {
        ++entry;
        continue;
      }
      for (const Completion& completion : entry->second.completions) {
        release_completion(entry->first, completion);
      }
      unindexed_sessions_.erase(entry->first);
      if (entry->second.watermark_handle != 0) {
        get_storage().release(entry->second.watermark_handle);
      }
      entry = sessions_.erase(entry);
    }
  }

  // Drops each completion record whose routing key lies in [first_key, last_key].
  void erase_completions(RoutingKey first_key, RoutingKey last_key) {
    update_index();
    for (auto entry = key_index_.lower_bound({first_key});
         entry != key_index_.end() && entry->first.routing_key <= last_key;) {
      const IndexKey key = (entry++)->first;
      SessionState& session = sessions_.at(key.session_id);
      const auto position = find_position(session, key.request_id);
      release_completion(key.session_id, *position);
      session.completions.erase(position);
    }
  }

 private:
  struct SessionState {
    uint64_t watermark = 0;
    Handle watermark_handle = 0;
    bool has_unindexed_completions = false;
    std::vector<Completion> completions;  // Ordered by request ID.
  };

  struct IndexKey {
    RoutingKey routing_key = 0;
    SessionId session_id = 0;
    uint64_t request_id = 0;

    friend auto operator<=>(const IndexKey&, const IndexKey&) = default;
  };

  static IndexKey make_index_key(SessionId session_id, const Completion& completion) {
    return {get_routing_key(completion.address.volume_id, completion.address.block_index),
            session_id, completion.request_id};
  }

  [[nodiscard]] RecordHeader make_header(const IndexKey& key, const BlockAddress& address) const {
    return {.volume_id = address.volume_id,
            .first_block = address.block_index,
            .session_id = key.session_id,
            .request_id = key.request_id,
            .watermark = get_watermark(key.session_id)};
  }

  // Most records are dropped by their session's next write, so only a query indexes them.
  void update_index() const {
    for (const SessionId session_id : std::exchange(unindexed_sessions_, {})) {
      SessionState& session = sessions_.at(session_id);
      session.has_unindexed_completions = false;
      for (Completion& completion : session.completions) {
        if (std::exchange(completion.is_indexed, true)) continue;
        key_index_.emplace(make_index_key(session_id, completion), completion.address);
      }
    }
  }

  void release_completion(SessionId session_id, const Completion& completion) {
    get_storage().release(completion.handle);
    if (completion.is_indexed) key_index_.erase(make_index_key(session_id, completion));
  }

  static std::vector<Completion>::const_iterator find_position(const SessionState& session,
                                                               uint64_t request_id) {
    const auto& completions = session.completions;
    if (completions.empty() || completions.back().request_id < request_id) return completions.end();
    return std::ranges::lower_bound(completions, request_id, {}, &Completion::request_id);
  }

  void raise_watermark(SessionState& session, const RecordHeader& header) {
    session.watermark = header.watermark;
    session.watermark_handle = get_storage().store_watermark(session.watermark_handle, header);
    const auto end = find_position(session, session.watermark);
    std::for_each(session.completions.cbegin(), end, [&](const Completion& completion) {
      release_completion(header.session_id, completion);
    });
    session.completions.erase(session.completions.cbegin(), end);
  }

  Storage& get_storage() { return storage_ != nullptr ? *storage_ : no_storage_; }

  Storage no_storage_;
  Storage* storage_ = nullptr;
  // A query changes the index, and the flags that say what it contains.
  mutable tsl::robin_map<SessionId, SessionState, IntegerHash> sessions_;
  mutable std::set<SessionId> unindexed_sessions_;
  mutable std::map<IndexKey, BlockAddress> key_index_;
};

}  // namespace symblock
