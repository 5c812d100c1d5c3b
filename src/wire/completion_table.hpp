// Which write requests have been applied: a watermark and the completion records of each session.
#pragma once

#include <tsl/robin_map.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/hash.hpp"
#include "base/types.hpp"
#include "map/routing.hpp"
#include "wire/record.hpp"

namespace symblock {

// Both kinds of fact stay true wherever they are copied, so tables merge by union. A completion
// record is dropped only by a watermark in the same table, so whoever copies records to another
// table must copy every watermark too.
class CompletionTable {
 public:
  // Chosen by the table's owner for each stored fact, and handed back when the fact is dropped.
  using Handle = uint32_t;

  struct Completion {
    uint64_t request_id = 0;
    BlockAddress address;
    Handle handle = 0;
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
  }

  // Calls `visit(const RecordHeader&)` for every watermark, and for each completion record whose
  // routing key lies in [first_key, last_key].
  void for_each_record(RoutingKey first_key, RoutingKey last_key, auto&& visit) const {
    for (const auto& [session_id, session] : sessions_) {
      RecordHeader header{.session_id = session_id, .watermark = session.watermark};
      visit(header);
      for (const Completion& completion : session.completions) {
        const auto [volume_id, block_index] = completion.address;
        const RoutingKey key = get_routing_key(volume_id, block_index);
        if (key < first_key || key > last_key) continue;
        header.volume_id = volume_id;
        header.first_block = block_index;
        header.request_id = completion.request_id;
        visit(header);
      }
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
        get_storage().release(completion.handle);
      }
      if (entry->second.watermark_handle != 0) {
        get_storage().release(entry->second.watermark_handle);
      }
      entry = sessions_.erase(entry);
    }
  }

  // Drops each completion record for which `is_dropped(const BlockAddress&)` holds.
  void erase_completions(auto&& is_dropped) {
    for (auto entry = sessions_.begin(); entry != sessions_.end(); ++entry) {
      std::erase_if(entry.value().completions, [&](const Completion& completion) {
        if (!is_dropped(completion.address)) return false;
        get_storage().release(completion.handle);
        return true;
      });
    }
  }

 private:
  struct SessionState {
    uint64_t watermark = 0;
    Handle watermark_handle = 0;
    std::vector<Completion> completions;  // Ordered by request ID.
  };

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
    std::for_each(session.completions.cbegin(), end,
                  [&](const Completion& completion) { get_storage().release(completion.handle); });
    session.completions.erase(session.completions.cbegin(), end);
  }

  Storage& get_storage() { return storage_ != nullptr ? *storage_ : no_storage_; }

  Storage no_storage_;
  Storage* storage_ = nullptr;
  tsl::robin_map<SessionId, SessionState, IntegerHash> sessions_;
};

}  // namespace symblock
