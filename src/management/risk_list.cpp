#include "management/risk_list.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "management/description.hpp"

namespace symblock {

void RiskList::add_risk(Health health, std::string text) {
  health_ = std::max(health_, health);
  entries_.push_back({.condition = std::move(text)});
}

void RiskList::add_node_risk(Health health, std::string node_name, std::string condition,
                             std::string action) {
  health_ = std::max(health_, health);
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& candidate) {
    return candidate.condition == condition && candidate.action == action;
  });
  if (entry == entries_.end()) {
    entries_.push_back({std::move(condition), {std::move(node_name)}, std::move(action)});
  } else {
    entry->node_names.push_back(std::move(node_name));
  }
}

Health RiskList::get_health() const { return health_; }

bool RiskList::has_node(const std::string& node_name) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return std::ranges::count(entry.node_names, node_name) != 0;
  });
}

std::vector<std::string> RiskList::format_entries(bool is_abbreviated) const {
  std::vector<std::string> texts;
  for (const auto& [condition, node_names, action] : entries_) {
    std::string& text = texts.emplace_back(condition);
    if (node_names.empty()) continue;
    text += is_abbreviated ? fmt::format(": {}.", format_name_list(node_names))
                           : fmt::format(": {}.", fmt::join(node_names, ", "));
    if (!action.empty()) text += " " + action;
  }
  return texts;
}

}  // namespace symblock
