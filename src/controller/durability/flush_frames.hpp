// Encodes and decodes the arrays of flush_messages.hpp.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/test_hooks.hpp"
#include "wire/messenger.hpp"

namespace symblock {

template <PackedValue Entry>
void send_flush_entries(Channel& channel, MessageType type, const std::vector<Entry>& entries) {
  const size_t max_entry_count = is_rule_enabled("share_flush_messages") ? 1024 : 1;
  for (std::span<const Entry> rest = entries; !rest.empty();) {
    const auto part = rest.first(std::min(rest.size(), max_entry_count));
    store_bytes(channel.append_frame(type, part.size_bytes()), std::as_bytes(part));
    rest = rest.subspan(part.size());
  }
}

// Returns false if `body` is malformed, or once `handle_entry(const Entry&)` does.
template <PackedValue Entry>
bool handle_flush_entries(ByteSpan body, auto&& handle_entry) {
  while (const auto entry = consume_value<Entry>(body)) {
    record_probe("controller.flush_step");
    if (!handle_entry(*entry)) return false;
  }
  return body.empty();
}

}  // namespace symblock
