// A range of a list that is ordered by name. The defaults select everything.
#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace symblock {

struct NameSelection {
  std::string prefix;
  std::string search_text;    // Only names that contain it, in either case.
  std::string previous_name;  // Only names after this one.
  size_t max_count = SIZE_MAX;

  [[nodiscard]] bool matches_search(std::string_view name) const {
    return search_text.empty() ||
           !std::ranges::search(name, search_text, {}, absl::ascii_tolower, absl::ascii_tolower)
                .empty();
  }

  // Keeps the selected entries, and sorts them.
  template <typename Entry>
  void select_entries(std::vector<Entry>& entries, const auto& get_name) const {
    std::erase_if(entries, [&](const Entry& entry) {
      return get_name(entry) <= previous_name || !get_name(entry).starts_with(prefix) ||
             !matches_search(get_name(entry));
    });
    const auto end = entries.begin() + static_cast<ptrdiff_t>(std::min(entries.size(), max_count));
    std::ranges::partial_sort(entries, end, {}, get_name);
    entries.erase(end, entries.end());
  }
};

}  // namespace symblock
