#include "node/surviving_cache.hpp"

#include <algorithm>
#include <array>
#include <fstream>

#include "cache/cache_file.hpp"
#include "management/cluster_status.hpp"

namespace symblock {
namespace {

constexpr Duration kControllerReplyTimeout = std::chrono::seconds(5);

bool has_local_cache_file(const ControllerConfig& controller, const ClusterMap& map) {
  const Node* node = map.find_node(controller.name);
  std::error_code error;
  if (node == nullptr || !is_regular_file(controller.cache_path, error)) return false;
  std::array<char, kBlockSize> first_block{};
  std::ifstream(controller.cache_path).read(first_block.data(), first_block.size());
  return get_cache_id(std::as_bytes(std::span(first_block))) == node->storage_id;
}

// Only an admitted process answers a request.
bool has_admitted_controller(const ClusterConfig& config, const ClusterMap& map) {
  ClientConfig client_config = make_client_config(config);
  client_config.controller_endpoints.clear();
  for (const Node* node : map.list_up_nodes(NodeRole::kController)) {
    client_config.controller_endpoints.push_back(node->control_endpoint);
  }
  if (client_config.controller_endpoints.empty()) return false;
  ClusterConnection connection(client_config, [](NoticeKind, std::string_view) {});
  return fetch_status(connection, kControllerReplyTimeout).has_value();
}

}  // namespace

bool has_surviving_cache(const ClusterConfig& config, const ClusterMap& map) {
  const auto has_file = [&map](const ControllerConfig& controller) {
    return has_local_cache_file(controller, map);
  };
  return std::ranges::any_of(config.controllers, has_file) || has_admitted_controller(config, map);
}

}  // namespace symblock
