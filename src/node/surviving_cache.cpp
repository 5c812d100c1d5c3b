#include "node/surviving_cache.hpp"

#include <algorithm>
#include <array>
#include <fstream>

#include "cache/cache_file.hpp"
#include "cache/cache_history.hpp"
#include "management/cluster_status.hpp"

namespace symblock {
namespace {

constexpr Duration kControllerReplyTimeout = std::chrono::seconds(5);

// Returns zeros if the cache file is not on this machine.
std::array<std::byte, kBlockSize> read_cache_header(const ControllerConfig& controller) {
  std::array<std::byte, kBlockSize> first_block{};
  std::error_code error;
  if (is_regular_file(controller.cache_path, error)) {
    std::ifstream(controller.cache_path)
        .read(reinterpret_cast<char*>(first_block.data()), first_block.size());
  }
  return first_block;
}

bool has_local_cache_file(const ControllerConfig& controller, const ClusterMap& map) {
  const Node* node = map.find_node(controller.name);
  return node != nullptr && get_cache_id(read_cache_header(controller)) == node->storage_id;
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

std::vector<std::string> list_controllers_with_newer_cache(const ClusterConfig& config,
                                                           const ClusterMap& map) {
  std::vector<std::string> names;
  for (const ControllerConfig& controller : config.controllers) {
    const auto header = read_cache_header(controller);
    if (is_cache_formatted(header) && !CacheHistory::is_header_in_history(header, map)) {
      names.push_back(controller.name);
    }
  }
  return names;
}

bool has_surviving_cache(const ClusterConfig& config, const ClusterMap& map) {
  const auto has_file = [&map](const ControllerConfig& controller) {
    return has_local_cache_file(controller, map);
  };
  return std::ranges::any_of(config.controllers, has_file) || has_admitted_controller(config, map);
}

}  // namespace symblock
