#include "node/node_runtime.hpp"

#include <spdlog/spdlog.h>

#include "base/identifier.hpp"
#include "base/resource_shortage.hpp"
#include "control/release_probe.hpp"
#include "etcd/etcd_map_database.hpp"
#include "io/endpoint_text.hpp"
#include "map/map_format.hpp"
#include "node/nvme_service.hpp"
#include "node/process.hpp"
#include "node/storage_id.hpp"
#include "node/storage_lock.hpp"
#include "node/write_ahead_database.hpp"

namespace symblock {
namespace {

// Opening a cache or a pool file converts it, after which the earlier release cannot run the node.
Result<void> check_running_releases(const MapPointer& stored_map, const std::string& node_name,
                                    const Credential& credential) {
  if (stored_map == nullptr || stored_map->format_version >= kFirstClusterVersion) return {};
  const auto reactor = UringReactor::create(kControlReactorOptions);
  if (!reactor) return tl::unexpected(reactor.error());
  ReleaseProbe probe(**reactor, stored_map, node_name, credential);
  while (true) {
    if (const auto result = probe.get_result()) return *result;
    (*reactor)->run_once(std::chrono::milliseconds(10));
  }
}

}  // namespace

NodeRuntime::NodeRuntime(const ClusterConfig& config, const NodeConfig& node, NodeRole role)
    : config_(config),
      node_{.name = node.name,
            .role = role,
            .failure_domain = node.failure_domain,
            .control_endpoint = node.control_endpoint,
            .shard_count = node.shard_count,
            .incarnation = generate_identifier(),
            .max_cluster_version = kMaxClusterVersion},
      metrics_endpoint_(node.metrics_endpoint),
      map_writer_(node.data_directory),
      metrics_(node.shard_count) {
  if (const ControllerConfig* controller = find_config(config.controllers, node.name)) {
    node_.nvme_endpoint = get_advertised_nvme_endpoint(*controller);
  }
}

NodeRuntime::~NodeRuntime() {
  if (!control_thread_) return;
  stop_open_timer();
  control_thread_->run_and_wait([this] {
    control_loop_.reset();
    write_ahead_database_.reset();
    database_.reset();
  });
  // The control loop saves the map only at intervals, and a reseed must find the final version.
  if (has_served_ && store_.get_map()) map_writer_.submit_map(store_.get_map());
}

Result<std::unique_ptr<NodeRuntime>> NodeRuntime::create(
    const ClusterConfig& config, const NodeConfig& node, NodeRole role,
    const std::filesystem::path& storage_id_path) {
  if (auto initialized = initialize_process(node.name, node.control_endpoint.port); !initialized) {
    return tl::unexpected(initialized.error());
  }
  SYMBLOCK_CHECK(config.credential.key != Secret{});
  std::unique_ptr<NodeRuntime> runtime(new NodeRuntime(config, node, role));
  // The threads come first, so that a start without io_uring creates no file.
  return runtime->start_threads(role)
      .and_then([&] {
        runtime->start_open_timer(node.data_directory);
        return lock_data_directory(node.data_directory);
      })
      .and_then([&](FileDescriptor lock) {
        runtime->directory_lock_ = std::move(lock);
        return load_stored_map(node.data_directory, config.cluster_id, runtime->store_);
      })
      .and_then([&] {
        return check_running_releases(runtime->store_.get_map(), node.name, config.credential);
      })
      .map([&] {
        MachineId machine_id = lock_machine_id(get_machine_id_path(storage_id_path),
                                               find_config(config.controllers, node.name));
        runtime->node_.machine_id = machine_id.value;
        runtime->machine_lock_ = std::move(machine_id.lock);
        if (role == NodeRole::kController) runtime->stop_open_timer();
        runtime->create_control_loop();
        return std::move(runtime);
      });
}

Result<void> NodeRuntime::start_threads(NodeRole role) {
  return ReactorThread::start("control", kControlReactorOptions)
      .and_then([&](std::unique_ptr<ReactorThread> thread) {
        control_thread_ = std::move(thread);
        // Background destage alone would keep a pool shard polling (journal/destage.md).
        return start_thread_group("shard", node_.shard_count,
                                  role == NodeRole::kPool
                                      ? UringOptions{.max_poll_time = {}}
                                      : UringOptions{.receive_buffer_count = 512});
      })
      .and_then([&](ThreadGroup threads) {
        shard_threads_ = std::move(threads);
        return start_thread_group(
            "copy", role == NodeRole::kController ? node_.shard_count : 0,
            {.receive_buffer_count = 16, .receive_buffer_size = 64 * 1024, .max_poll_time = {}});
      })
      .map([this](ThreadGroup threads) { copy_threads_ = std::move(threads); });
}

void NodeRuntime::start_open_timer(const std::filesystem::path& data_directory) {
  control_thread_->run_and_wait([&] {
    open_timer_ =
        control_thread_->get_reactor().add_timer(ControlOptions().disk_timeout, [data_directory] {
          spdlog::warn("still opening data_dir {:?}: its disk is slow or makes no progress",
                       data_directory.string());
        });
  });
}

void NodeRuntime::stop_open_timer() {
  control_thread_->run_and_wait([this] { open_timer_.reset(); });
}

void NodeRuntime::create_control_loop() {
  ControlOptions options{.cluster_id = config_.cluster_id,
                         .base_slice_count = config_.slice_count,
                         .pool_replica_count = config_.pool_replica_count,
                         .credential = config_.credential,
                         .expected_node_count = static_cast<uint32_t>(config_.controllers.size() +
                                                                      config_.pools.size()),
                         .failure_timeout = config_.failure_timeout,
                         .is_timeout_adaptive = config_.is_timeout_adaptive};
  options.heartbeat_interval = std::min(options.heartbeat_interval, config_.failure_timeout / 10);
  options.mark_idle_timeout = std::max(config_.max_dirty_age, kMinMarkIdleTimeout);
  options.disk_timeout = std::max(options.disk_timeout, 4 * config_.failure_timeout);
  for (const NodeConfig& node : list_storage_nodes(config_)) {
    options.configured_endpoints.push_back(node.control_endpoint);
  }
  if (const auto checked = check_failure_domains(config_); !checked) {
    options.new_node_refusal = checked.error().message;
  }
  ControlHooks hooks{
      .handle_fatal_error = terminate_with_error,
      .save_map = [this](MapPointer map) { map_writer_.submit_map(std::move(map), &store_); },
      .save_map_wait = &map_writer_.get_wait_indicator(),
      .try_save_map =
          [this](MapVersion version) { return map_writer_.try_store_version(store_, version); },
      .add_process_metrics = [this](NodeMetrics& metrics) { add_process_metrics(metrics); },
      .get_busy_time =
          [this](uint32_t index) { return shard_threads_[index]->get_reactor().get_busy_time(); },
      .start_scrub =
          [this] {
            if (start_scrub_) start_scrub_();
          }};
  if (const ControllerConfig* controller = find_config(config_.controllers, node_.name);
      controller != nullptr && (controller->nbd || controller->nvme)) {
    hooks.map_confirmation = &map_confirmation_;
  }
  hooks.get_resource_shortage = get_recent_resource_shortage;
  hooks.get_cpu_time = [this](uint32_t index) { return shard_threads_[index]->read_cpu_time(); };
  control_thread_->run_and_wait([&] {
    Reactor& reactor = control_thread_->get_reactor();
    database_ = std::make_unique<EtcdMapDatabase>(reactor, config_);
    write_ahead_database_ = std::make_unique<WriteAheadDatabase>(
        reactor, *database_, store_, map_writer_, [this] { control_loop_->request_peer_reads(); });
    control_loop_ = std::make_unique<ControlLoop>(reactor, store_, *write_ahead_database_, node_,
                                                  metrics_, options, std::move(hooks));
  });
}

void NodeRuntime::add_process_metrics(NodeMetrics& metrics) {
  metrics.has_ecc_memory = has_ecc_memory_;
  metrics.etcd_members = database_->list_members();
  // The cache is on tmpfs or hugetlbfs, so this waits for no disk.
  std::error_code error;
  if (!cache_path_.empty() && !is_cache_file_deleted_ && !exists(cache_path_, error) && !error) {
    is_cache_file_deleted_ = true;
    spdlog::warn("cache_path {} was deleted, so a crash of this process would lose the cache",
                 cache_path_.string());
  }
  metrics.is_cache_file_deleted = is_cache_file_deleted_;
}

MetricSources NodeRuntime::make_metric_sources() {
  MetricSources sources{config_.cluster_id, node_.name, &store_, nbd_metrics_, &node_};
  sources.nvme_threads = nvme_metrics_;
  sources.read_node_metrics = [this] {
    NodeMetrics metrics;
    control_thread_->run_and_wait([&] { metrics = control_loop_->read_metrics(); });
    return metrics;
  };
  for (const ShardMetrics& shard : metrics_) sources.shards.push_back(&shard.requests);
  return sources;
}

Result<void> NodeRuntime::serve_until_terminated(const NodeStorage& storage,
                                                 std::function<void()> start_scrub) {
  stop_open_timer();
  const auto metrics_server = start_metrics_server(metrics_endpoint_, make_metric_sources());
  if (!metrics_server) return tl::unexpected(metrics_server.error());
  Result<void> result;
  control_thread_->run_and_wait([&] {
    start_scrub_ = std::move(start_scrub);
    result = control_loop_->start(storage);
  });
  if (result) {
    spdlog::info("symblock {} listens at {}, shards = {}, storage ID {:016x}", SYMBLOCK_VERSION,
                 format_endpoint_text(node_.control_endpoint), node_.shard_count, storage.id);
    has_served_ = true;
    notify_ready();
    result = wait_for_termination();
  }
  if (result) {
    spdlog::info("shutting down; a second signal skips the handover");
    control_thread_->run_and_wait([this] { control_loop_->shut_down(request_termination); });
    result = wait_for_termination();
  } else if (has_served_ && result.error().code == ENOENT) {
    // A service manager must not restart a removed node, which would then join again.
    spdlog::info("{}", result.error().message);
    result = {};
    if (!cache_path_.empty() && store_.get_map()->find_node(node_.name) == nullptr) {
      std::error_code error;
      if (remove(cache_path_, error)) spdlog::info("deleted the cache {}", cache_path_.string());
    }
  }
  spdlog::info("stopping");
  control_thread_->run_and_wait([this] { start_scrub_ = nullptr; });
  return result;
}

Identity NodeRuntime::get_identity(uint32_t shard_index) const {
  return {.cluster_id = config_.cluster_id,
          .kind = PeerKind::kNode,
          .name = node_.name,
          .shard = {.index = shard_index},
          .incarnation = node_.incarnation,
          .credential = config_.credential};
}

Endpoint NodeRuntime::get_endpoint(uint32_t shard_index) const {
  return node_.get_endpoint(shard_index);
}

}  // namespace symblock
