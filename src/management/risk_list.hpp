// The findings of `status`, each with the nodes that it concerns and its effect on the health.
#pragma once

#include <string>
#include <vector>

#include "map/map_health.hpp"

namespace symblock {

// The cluster's health is at best the `health` of each risk.
class RiskList {
 public:
  // Adds a risk of the whole cluster. `text` consists of complete sentences.
  void add_risk(Health health, std::string text);
  // Adds "CONDITION: NODE. ACTION". Nodes with the same `condition` and `action` share one entry.
  void add_node_risk(Health health, std::string node_name, std::string condition,
                     std::string action = {});

  [[nodiscard]] Health get_health() const;
  [[nodiscard]] bool has_node(const std::string& node_name) const;
  // Returns one text per entry. If `is_abbreviated`, each names only its first few nodes.
  [[nodiscard]] std::vector<std::string> format_entries(bool is_abbreviated) const;

 private:
  struct Entry {
    std::string condition;
    std::vector<std::string> node_names;
    std::string action;
  };

  std::vector<Entry> entries_;
  Health health_ = Health::kOk;
};

}  // namespace symblock
