// Counts the control plane's work in a large simulated cluster with the product's default timeouts.
// Prints one line of JSON per phase, and fails if a healthy node is evicted or a promise is broken.
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <map>

#include "map/map_format.hpp"
#include "simulation/cluster/simulated_cluster.hpp"

namespace symblock::simulation {
namespace {

using Json = nlohmann::ordered_json;

constexpr uint64_t kVolumeSize = 4 * kExtentSize;
constexpr double kWriteFraction = 0.7;
constexpr double kLogFraction = 0.075;

struct ScaleOptions {
  uint32_t controller_count = 128;
  uint32_t domain_count = 0;
  uint32_t host_count = 600;
  uint32_t volume_count = 3000;
  uint32_t slice_count = 4096;
  uint32_t cache_mebibytes = 16;
  uint32_t rate = 120;
  uint32_t load_seconds = 10;
  uint32_t steady_seconds = 1;
  uint32_t database_milliseconds = 2;
};

ClusterOptions make_cluster_options(const ScaleOptions& options) {
  return {
      .controller_count = options.controller_count,
      .pool_count = options.controller_count,
      .host_count = options.host_count,
      .has_shared_machines = true,
      .domain_count = options.domain_count,
      .shard_cache_size = size_t{options.cache_mebibytes} << 20,
      .has_shared_maps = true,
      .control = {.cluster_id = kClusterId,
                  .base_slice_count = options.slice_count,
                  .credential = kNodeCredential,
                  // Saving is local to a node, and would take a quarter of the simulator's time.
                  .map_save_interval = 30s},
      .controller = {},
      .pool = {},
      .client = {}};
}

bool is_control_frame(MessageType type) {
  using enum MessageType;
  return type == kMapRequest || type == kMapUpdate || type == kMapNotice || type >= kAdminRequest;
}

class ScaleSimulation {
 public:
  explicit ScaleSimulation(const ScaleOptions& options)
      : options_(options), cluster_(make_cluster_options(options)) {
    DatabaseOptions& database = cluster_.get_environment().database.get_options();
    database = {.max_delay = options.database_milliseconds * 1ms};
    database.min_delay = database.max_delay / 2;
    cluster_.get_frame_tap().add_observer([this](const Frame& frame) { count_frame(frame); });
  }

  void run_simulation() {
    measure_phase("admission", [&] {
      for (SimulatedNode& node : cluster_.get_nodes()) node.start();
      cluster_.wait_for_redundancy();
    });
    measure_phase("host_start", [&] {
      cluster_.start_all();
      cluster_.wait_for_hosts();
      create_volumes();
      cluster_.refresh_host_maps();
    });
    measure_phase("idle", [&] { cluster_.run_for(1s); });
    schedule_request();
    measure_phase("load", [&] { cluster_.run_for(options_.load_seconds * 1s); });
    measure_phase("steady_load", [&] { cluster_.run_for(options_.steady_seconds * 1s); });
    const MapPointer healthy_map = cluster_.get_map();
    const std::vector<const Node*> victims = list_planner_domain(*healthy_map);
    measure_phase("power_loss", [&] {
      for (const Node* node : victims) cluster_.cut_power(node->control_endpoint.host);
      cluster_.poll_until("the failed nodes are evicted", [&] {
        return std::ranges::none_of(
            victims, [&](const Node* node) { return cluster_.get_map()->is_node_up(node->id); });
      });
    });
    measure_phase("repair", [&] {
      cluster_.poll_until("every slice has a mirror", [&] {
        return std::ranges::all_of(cluster_.get_map()->get_slices(),
                                   [](const Slice& slice) { return slice.mirror.has_value(); });
      });
      cluster_.wait_for_requests();
    });
    measure_phase("return", [&] {
      cluster_.start_all();
      cluster_.wait_for_redundancy();
      cluster_.run_for(options_.load_seconds * 1s / 2);
    });
    is_loading_ = false;
    cluster_.wait_for_requests();
    cluster_.check_history();
    if (eviction_count_ != victims.size()) {
      throw SimulationFailure(
          fmt::format("{} nodes were evicted, not {}", eviction_count_, victims.size()));
    }
  }

 private:
  struct Traffic {
    uint64_t frame_count = 0;
    uint64_t byte_count = 0;
  };

  void count_frame(const Frame& frame) {
    if (frame.header.type == MessageType::kHeartbeat) ++heartbeat_count_;
    if (is_control_frame(frame.header.type)) {
      for (const std::string& host :
           {frame.stream.source->get_host(), *frame.stream.destination_host}) {
        ++control_traffic_[host].frame_count;
        control_traffic_[host].byte_count += frame.get_size();
      }
    }
    count_evictions();
  }

  void count_evictions() {
    const MapPointer map = cluster_.get_map();
    if (map == counted_map_) return;
    if (const MapPointer previous = std::exchange(counted_map_, map)) {
      for (const auto& [id, node] : *previous->nodes) {
        if (node.is_up && !map->is_node_up(id)) ++eviction_count_;
      }
    }
  }

  void measure_phase(const char* name, const std::function<void()>& run_phase) {
    const Timestamp start_time = cluster_.get_world().get_time();
    const MapVersion start_version = cluster_.get_map() ? cluster_.get_map()->version : 0;
    const MemoryDatabase& database = cluster_.get_environment().database;
    const uint64_t start_appended_bytes = database.get_appended_bytes();
    heartbeat_count_ = 0;
    control_traffic_.clear();
    const std::vector<uint64_t> start_counts = list_operation_counts();
    run_phase();
    count_evictions();

    const double seconds =
        std::chrono::duration<double>(cluster_.get_world().get_time() - start_time).count();
    const auto node_count = static_cast<double>(cluster_.get_nodes().size());
    Traffic total;
    Traffic maximum;
    for (const auto& [machine, traffic] : control_traffic_) {
      total.frame_count += traffic.frame_count;
      total.byte_count += traffic.byte_count;
      maximum.frame_count = std::max(maximum.frame_count, traffic.frame_count);
      maximum.byte_count = std::max(maximum.byte_count, traffic.byte_count);
    }
    const MapPointer map = cluster_.get_map();
    const Json line{{"phase", name},
                    {"seconds", seconds},
                    {"map_versions", map->version - start_version},
                    {"map_bytes", encode_map_snapshot(*map).size()},
                    {"proposed_bytes", database.get_appended_bytes() - start_appended_bytes},
                    {"slices", std::ranges::distance(map->get_slices())},
                    {"operations_ratio", compute_operations_ratio(start_counts)},
                    {"heartbeats_per_node_second",
                     std::lround(static_cast<double>(heartbeat_count_) / node_count / seconds)},
                    {"control_frames", total.frame_count / 2},
                    {"control_bytes", total.byte_count / 2},
                    {"max_control_frames_per_machine", maximum.frame_count},
                    {"max_control_bytes_per_machine", maximum.byte_count},
                    {"max_connections_per_machine", count_max_connections()},
                    {"evictions", eviction_count_}};
    fmt::print("{}\n", line.dump());
    std::fflush(stdout);
  }

  // Returns each controller's host operations since the start of its process.
  std::vector<uint64_t> list_operation_counts() {
    std::vector<uint64_t> counts(options_.controller_count);
    for (size_t index = 0; index < counts.size(); ++index) {
      const SimulatedNode& node = cluster_.get_nodes()[index];
      if (!node.is_running()) continue;
      for (const ShardMetrics& metrics : node.get_metrics()) {
        counts[index] += metrics.host_operation_count;
      }
    }
    return counts;
  }

  // Returns the busiest controller's increase since `start_counts`, over the mean increase.
  double compute_operations_ratio(const std::vector<uint64_t>& start_counts) {
    const std::vector<uint64_t> counts = list_operation_counts();
    uint64_t max_increase = 0;
    uint64_t total_increase = 0;
    for (size_t index = 0; index < counts.size(); ++index) {
      const uint64_t increase = counts[index] - std::min(counts[index], start_counts[index]);
      max_increase = std::max(max_increase, increase);
      total_increase += increase;
    }
    return static_cast<double>(max_increase * counts.size()) /
           static_cast<double>(std::max<uint64_t>(total_increase, 1));
  }

  uint64_t count_max_connections() {
    std::map<std::string, uint64_t> counts;
    uint64_t max_count = 0;
    for (const StreamInfo& stream : cluster_.get_network().list_streams()) {
      max_count = std::max(max_count, ++counts[*stream.destination_host]);
    }
    return max_count;
  }

  static std::vector<const Node*> list_planner_domain(const ClusterMap& map) {
    const Node* planner = map.list_up_nodes(NodeRole::kController).front();
    std::vector<const Node*> nodes;
    for (const auto& [id, node] : *map.nodes) {
      if (node.failure_domain == planner->failure_domain) nodes.push_back(&node);
    }
    return nodes;
  }

  void create_volumes() {
    AdminRequest request{.operation = AdminOperation::kCreateVolumes, .size = kVolumeSize};
    for (uint32_t index = 0; index < options_.volume_count; ++index) {
      request.names.push_back(fmt::format("volume-{}", index));
    }
    cluster_.run_admin_request(request);
    const auto volumes = std::views::values(*cluster_.get_map()->volumes);
    volumes_.assign(volumes.begin(), volumes.end());
  }

  // The first extent of the first volume is the log.
  void schedule_request() {
    const Duration interval = Duration(1s) / (options_.rate * options_.controller_count);
    cluster_.get_world().schedule(interval, [this] {
      if (!is_loading_) return;
      Random& random = cluster_.get_world().get_random();
      const bool is_log = random.draw_chance(kLogFraction);
      const bool is_write = is_log || random.draw_chance(kWriteFraction);
      const uint64_t block_index =
          is_log ? log_position_++ % kBlocksPerExtent
                 : random.draw_between(uint64_t{0}, (kVolumeSize / kBlockSize) - 1);
      random.draw_element(cluster_.get_hosts())
          .submit(make_request(is_write ? RequestType::kWrite : RequestType::kRead,
                               is_log ? volumes_.front() : random.draw_element(volumes_),
                               block_index * kBlockSize, kBlockSize));
      schedule_request();
    });
  }

  const ScaleOptions options_;
  std::vector<Volume> volumes_;
  uint64_t log_position_ = 0;
  bool is_loading_ = true;
  MapPointer counted_map_;
  uint64_t eviction_count_ = 0;
  // Of the current phase.
  uint64_t heartbeat_count_ = 0;
  std::map<std::string, Traffic> control_traffic_;  // Sent and received, by machine.
  SimulatedCluster cluster_;
};

}  // namespace
}  // namespace symblock::simulation

int main(int argument_count, char** arguments) try {
  symblock::simulation::ScaleOptions options;
  CLI::App parser("Counts the control plane's work in a large simulated cluster.");
  const auto add_option = [&](const char* name, uint32_t& value, uint32_t minimum,
                              const char* help) {
    parser.add_option(name, value, help)
        ->capture_default_str()
        ->check(CLI::Range(minimum, 32'768U));
  };
  add_option("--controllers", options.controller_count, 3,
             "Machines with a controller and a pool node");
  add_option("--domains", options.domain_count, 3, "Failure domains, by default one per machine");
  add_option("--hosts", options.host_count, 1, "Hosts");
  add_option("--volumes", options.volume_count, 1, "Volumes");
  add_option("--slices", options.slice_count, 2, "Base slices");
  parser.add_option("--cache-size", options.cache_mebibytes, "Of each controller, in MiB")
      ->capture_default_str()
      ->check(CLI::Range(16U, 1U << 20));
  add_option("--rate", options.rate, 1, "Requests per second and controller");
  add_option("--seconds", options.load_seconds, 1, "Of load in which the balancer converges");
  add_option("--steady-seconds", options.steady_seconds, 1,
             "Of further load before the power loss");
  add_option("--database-delay", options.database_milliseconds, 1,
             "The longest delay to or from the map database, in milliseconds");
  CLI11_PARSE(parser, argument_count, arguments);
  symblock::simulation::ScaleSimulation(options).run_simulation();
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
