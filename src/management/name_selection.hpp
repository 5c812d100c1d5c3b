// A range of a list that is ordered by name. The defaults select everything.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

namespace symblock {

struct NameSelection {
  std::string prefix;
  std::string previous_name;  // Only names after this one.
  size_t max_count = SIZE_MAX;

  // Keeps the selected entries, and sorts them.
  template <typename Entry>
  void select_entries(std::vector<Entry>& entries, const auto& get_name) const {
    std::erase_if(entries, [&](const Entry& entry) {
      return get_name(entry) <= previous_name || !get_name(entry).starts_with(prefix);
    });
    const auto end = entries.begin() + static_cast<ptrdiff_t>(std::min(entries.size(), max_count));
    std::ranges::partial_sort(entries, end, {}, get_name);
    entries.erase(end, entries.end());
  }
};

}  // namespace symblock
