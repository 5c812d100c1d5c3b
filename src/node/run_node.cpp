#include "node/run_node.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cerrno>
#include <functional>
#include <future>

#include "base/files.hpp"
#include "base/huge_pages.hpp"
#include "base/machine_resources.hpp"
#include "cache/cache_file.hpp"
#include "control/admission.hpp"
#include "controller/controller_shard.hpp"
#include "controller/replication/copy_worker.hpp"
#include "etcd/etcd_member.hpp"
#include "etcd/member_watchdog.hpp"
#include "map/map_lineage.hpp"
#include "node/cache_image.hpp"
#include "node/cache_mapping.hpp"
#include "node/cache_owner.hpp"
#include "node/cache_salvage.hpp"
#include "node/cpu_placement.hpp"
#include "node/nbd_service.hpp"
#include "node/node_runtime.hpp"
#include "node/nvme_service.hpp"
#include "node/pool_history.hpp"
#include "node/pool_layout.hpp"
#include "node/preallocation.hpp"
#include "node/process.hpp"
#include "node/reseed.hpp"
#include "node/storage_id.hpp"
#include "node/storage_lock.hpp"
#include "pool/pool_shard.hpp"
#include "vhost/socket_directory.hpp"

namespace symblock {
namespace {

template <typename Entry>
Result<const Entry*> get_config(const std::vector<Entry>& entries, std::string_view role,
                                std::string_view name) {
  if (const Entry* entry = find_config(entries, name)) return entry;
  std::vector<std::string_view> names;
  names.reserve(entries.size());
  for (const Entry& entry : entries) names.push_back(entry.name);
  return make_error(ENOENT, "the cluster file has no {} named '{}'; its {} names are [{}]", role,
                    name, role, fmt::join(names, ", "));
}

// Returns the first error, and logs the others.
Result<void> combine_results(std::initializer_list<Result<void>> results) {
  Result<void> combined;
  for (const Result<void>& result : results) {
    if (combined) {
      combined = result;
    } else if (!result) {
      spdlog::error("{}", result.error().message);
    }
  }
  return combined;
}

// Without an image, the controller may start with any data_dir.
Result<void> remove_unneeded_storage_id(const ControllerConfig& controller,
                                        const std::filesystem::path& storage_id_path) {
  if (exists(get_cache_image_path(controller.data_directory))) return {};
  return remove_cache_image(controller.data_directory, storage_id_path);
}

// Returns the newest map version in which a dirty block was written.
Result<MapVersion> check_cache_regions(const ControllerConfig& controller,
                                       const NodeRuntime& runtime, CacheMapping& cache) {
  std::vector<MapVersion> versions(controller.shard_count);
  const auto check_region = [&](UringReactor& /*reactor*/, uint32_t index) -> Result<void> {
    const auto checked = check_or_salvage_region(controller, cache, index);
    return checked.map([&](MapVersion version) { versions[index] = version; });
  };
  return run_on_threads(runtime.get_shard_threads(), check_region).map([&] {
    return std::ranges::max(versions);
  });
}

Result<void> run_controller_shards(
    const ClusterConfig& config, const ControllerConfig& controller,
    const std::filesystem::path& storage_id_path, NodeRuntime& runtime, CacheMapping& cache,
    uint64_t cache_id, MapVersion written_version,
    const std::function<bool(const ClusterMap&)>& is_cache_in_history) {
  const MutableByteSpan memory = cache.get_memory();
  const ControllerOptions options{
      .max_dirty_age = config.max_dirty_age,
      .destage_threshold = std::min(config.destage_threshold, kMaxDestageThreshold),
      .failure_timeout = config.failure_timeout};
  PerThread<CopyWorker> copy_workers(runtime.get_copy_threads());
  (void)run_on_threads(runtime.get_copy_threads(), [&](UringReactor& reactor, uint32_t index) {
    copy_workers[index] = std::make_unique<CopyWorker>(
        reactor, runtime.get_map_store(), runtime.get_identity(index),
        get_shard_region(memory, controller.shard_count, index), config.failure_timeout);
    return Result<void>();
  });
  PerThread<ControllerShard> shards(runtime.get_shard_threads());
  const auto start_shard = [&](UringReactor& reactor, uint32_t index) -> Result<void> {
    const MutableByteSpan region = get_shard_region(memory, controller.shard_count, index);
    shards[index] = std::make_unique<ControllerShard>(
        reactor, runtime.get_map_store(), runtime.get_control_port(), runtime.get_metrics(index),
        runtime.get_identity(index), region, *copy_workers[index], options);
    prefault_heap(region.size() / 32);
    return shards[index]->listen(runtime.get_endpoint(index));
  };
  if (auto started = run_on_threads(runtime.get_shard_threads(), start_shard); !started) {
    return started;
  }

  Result<std::unique_ptr<NbdService>> nbd;
  if (controller.nbd) {
    nbd = NbdService::start(config, *controller.nbd, controller.name,
                            runtime.get_identity(0).incarnation, runtime.get_map_store(),
                            &runtime.get_map_confirmation());
    if (!nbd) return tl::unexpected(nbd.error());
    runtime.set_nbd_metrics((*nbd)->list_metrics());
  }
  Result<std::unique_ptr<NvmeService>> nvme;
  if (controller.nvme) {
    nvme = NvmeService::start(config, controller, runtime.get_identity(0).incarnation,
                              runtime.get_map_store(), runtime.get_map_confirmation());
    if (!nvme) return tl::unexpected(nvme.error());
    runtime.set_nvme_metrics((*nvme)->list_metrics());
  }
  disable_huge_page_faults();
  const std::jthread image_removal = start_cache_image_removal(
      controller, storage_id_path, runtime.get_map_store(), runtime.get_identity(0).incarnation);
  // The map has the slices and the dirty marks only of blocks from before the discarded versions.
  const auto may_join_distrusted = [&](const ClusterMap& map) {
    return written_version != 0 && written_version <= map.version &&
           !is_version_skipped(map, written_version) &&
           cache.get_history().is_admission_skipped(map);
  };
  return runtime.serve_until_terminated(
      {.id = cache_id,
       .external_change_time = cache.get_external_change_time(),
       .exited_start_version = cache.get_exited_start_version(),
       .update_cache_header = std::bind_front(&CacheMapping::update_header, &cache),
       .record_admission = std::bind_front(&CacheHistory::record_admission, &cache.get_history()),
       .is_admission_in_history = is_cache_in_history,
       .may_join_distrusted = may_join_distrusted,
       .exit_map_version = cache.get_exit_map_version(),
       .marks_final_state = true});
}

Result<void> serve_controller(const ClusterConfig& config, const ControllerConfig& controller,
                              const std::filesystem::path& storage_id_path) {
  const std::vector<int> shard_cpus = choose_shard_cpus(config, controller.control_endpoint.host);
  avoid_cpus(shard_cpus);
  // Declared first, so that the sockets close before the cache is unmapped.
  Result<std::unique_ptr<CacheMapping>> cache;
  auto created_runtime =
      NodeRuntime::create(config, controller, NodeRole::kController, storage_id_path);
  if (!created_runtime) return tl::unexpected(created_runtime.error());
  NodeRuntime& runtime = **created_runtime;

  if (auto checked = check_cache_owner(controller); !checked) return checked;
  // This also shows, long before the exit, that the file can be written.
  if (auto checked = check_data_directory_id(storage_id_path, controller); !checked) return checked;
  if (auto removed = remove_unneeded_storage_id(controller, storage_id_path); !removed)
    return removed;
  if (auto allocated = preallocate_cache_images(config, controller); !allocated) return allocated;
  const bool is_cache_new = !exists(controller.cache_path);
  cache = CacheMapping::open(controller.cache_path, controller.cache_size);
  if (!cache) return tl::unexpected(cache.error());
  if (auto restored = restore_cache_image(controller, **cache); !restored) return restored;
  runtime.set_cache_path(controller.cache_path);
  const MutableByteSpan memory = (*cache)->get_memory();
  const auto identity =
      open_or_salvage_header(config, controller, runtime.get_map_store().get_map().get(), **cache);
  if (!identity) return tl::unexpected(identity.error());
  // The cache of an earlier release names no owner.
  if (const MapPointer map = runtime.get_map_store().get_map()) {
    auto checked =
        check_storage_owner(*map, {.name = controller.name, .storage_id = identity->cache_id});
    if (!checked) {
      if (is_cache_new) remove(controller.cache_path);  // It came from the other node's image.
      return checked;
    }
  }
  if (auto recorded = record_cache_owner(controller, memory); !recorded) return recorded;

  const Result<MapVersion> written_version = check_cache_regions(controller, runtime, **cache);
  if (!written_version) return tl::unexpected(written_version.error());
  // An older map, or a fork of one, may call the slices of the dirty blocks clean.
  const auto is_cache_in_history = [&](const ClusterMap& map) {
    return map.version >= *written_version && (*cache)->get_history().is_admission_in_history(map);
  };

  std::vector<FileDescriptor> cpu_claims(controller.shard_count);
  (void)run_on_threads(runtime.get_shard_threads(), [&](UringReactor& /*reactor*/, uint32_t index) {
    cpu_claims[index] = claim_cpu(shard_cpus);
    return Result<void>();
  });
  const Result<void> served =
      run_controller_shards(config, controller, storage_id_path, runtime, **cache,
                            identity->cache_id, *written_version, is_cache_in_history);
  const MapPointer map = runtime.get_map_store().get_map();
  const bool needs_image =
      may_need_cache(map.get(), controller.name, runtime.get_identity(0).incarnation) ||
      !is_cache_in_history(*map);
  // Peers see the exit before the save, which may take minutes.
  created_runtime->reset();
  (*cache)->record_exit(map == nullptr ? nullptr : map->find_node(controller.name),
                        map == nullptr ? 0 : map->version);
  if (!needs_image) {
    return combine_results(
        {served, remove_cache_image(controller.data_directory, storage_id_path)});
  }
  return combine_results({served, check_data_directory_id(storage_id_path, controller),
                          save_cache_image(config, controller, memory),
                          remove_unneeded_storage_id(controller, storage_id_path)});
}

Result<void> run_pool_shards(const ClusterConfig& config, const PoolConfig& pool,
                             const std::filesystem::path& storage_id_path, NodeRuntime& runtime) {
  const Result<SequenceRecord> final_record = load_final_record(pool);
  if (!final_record) return tl::unexpected(final_record.error());
  const bool is_preallocated = should_preallocate(config, pool) && preallocate_shard_files(pool);
  std::vector<std::promise<Result<uint64_t>>> disk_ids(pool.shard_count);
  PerThread<PoolShard> shards(runtime.get_shard_threads());
  const auto open_shard = [&](UringReactor& reactor, uint32_t index) {
    return open_shard_file(reactor, pool, index).map([&](std::unique_ptr<File> file) {
      shards[index] = std::make_unique<PoolShard>(
          reactor, runtime.get_map_store(), runtime.get_control_port(), runtime.get_metrics(index),
          runtime.get_identity(index), std::move(file),
          PoolOptions{.failure_timeout = config.failure_timeout,
                      .index_cache_bytes = pool.index_cache_size,
                      .page_delta_bytes = kPageDeltaCacheRatio * pool.index_cache_size,
                      .max_index_memory_bytes = get_memory_limit() / 2 / pool.shard_count,
                      .is_file_preallocated = is_preallocated});
      shards[index]->open([&disk_ids, index](Result<uint64_t> disk_id) {
        disk_ids[index].set_value(std::move(disk_id));
      });
    });
  };
  if (auto opened = run_on_threads(runtime.get_shard_threads(), open_shard); !opened) return opened;

  // The loss of any shard's file changes the node's storage ID.
  uint64_t storage_id = 0;
  for (uint32_t index = 0; index < pool.shard_count; ++index) {
    const Result<uint64_t> disk_id = disk_ids[index].get_future().get();
    if (!disk_id) {
      return make_error(disk_id.error().code, "cannot open shard {} in data_dir {}: {}", index,
                        pool.data_directory.string(), disk_id.error().message);
    }
    storage_id ^= *disk_id;
  }
  if (auto checked = check_storage_id(storage_id_path, pool, storage_id); !checked) return checked;
  const auto is_in_history = track_pool_history(pool, storage_id, runtime.get_map_writer());
  if (!is_in_history) return tl::unexpected(is_in_history.error());
  const auto listen = [&](UringReactor& /*reactor*/, uint32_t index) {
    return shards[index]->listen(runtime.get_endpoint(index));
  };
  const auto start_scrub = [&] {
    for (uint32_t index = 0; index < pool.shard_count; ++index) {
      runtime.get_shard_threads()[index]->get_reactor().post(
          [shard = shards[index].get()] { shard->start_scrub(); });
    }
  };
  return run_on_threads(runtime.get_shard_threads(), listen).and_then([&] {
    return runtime.serve_until_terminated({.id = storage_id,
                                           .is_admission_in_history = *is_in_history,
                                           .final_record = *final_record},
                                          start_scrub);
  });
}

// No shard may be running. A process that was not admitted keeps its predecessor's record.
void record_pool_exit(const PoolConfig& pool, NodeRuntime& runtime) {
  SequenceRecord record{.incarnation = runtime.get_identity(0).incarnation, .is_exact = true};
  const MapPointer map = runtime.get_map_store().get_map();
  const Node* node = map == nullptr ? nullptr : map->find_node(pool.name);
  if (node == nullptr || node->incarnation != record.incarnation) return;
  for (uint32_t index = 0; index < pool.shard_count; ++index) {
    record.numbers.push_back(runtime.get_metrics(index).get_sequence_number());
  }
  if (const auto saved = save_final_record(pool, record); !saved) {
    spdlog::warn("the next start will treat this exit as a crash: {}", saved.error().message);
  }
}

Result<void> serve_pool(const ClusterConfig& config, const PoolConfig& pool,
                        const std::filesystem::path& storage_id_path) {
  const auto created_runtime = NodeRuntime::create(config, pool, NodeRole::kPool, storage_id_path);
  if (!created_runtime) return tl::unexpected(created_runtime.error());
  NodeRuntime& runtime = **created_runtime;
  if (auto checked = check_pool_layout(config.cluster_id, pool, should_preallocate(config, pool));
      !checked)
    return checked;
  const Result<void> served = run_pool_shards(config, pool, storage_id_path, runtime);
  record_pool_exit(pool, runtime);
  return served;
}

Result<void> serve_agent(
    uint64_t cluster_id, const AgentConfig& agent,
    const std::filesystem::path& vhost_user_directory,
    const std::function<Result<std::unique_ptr<NbdService>>(MapStore&)>& start_nbd) {
  if (auto initialized = initialize_process(agent.name, agent.nbd.endpoint.port); !initialized) {
    return initialized;
  }
  register_as_io_flusher();
  avoid_claimed_cpus(agent.nbd.thread_count);
  // Before the start, which closes the sessions of any other agent with this name.
  Result<FileDescriptor> directory;
  if (!vhost_user_directory.empty()) {
    directory = vhost::SocketDirectory::lock_directory(vhost_user_directory);
    if (!directory) return tl::unexpected(directory.error());
  }
  MapStore store{MapSupport{.is_read_only = true}};
  const auto nbd = start_nbd(store);
  if (!nbd) return tl::unexpected(nbd.error());
  if (directory->is_open()) {
    if (auto served = (*nbd)->serve_vhost_user(std::move(*directory)); !served) return served;
    spdlog::info("serving vhost-user-blk in {}", vhost_user_directory.string());
  }
  const auto metrics_server = start_metrics_server(
      agent.metrics_endpoint, {cluster_id, agent.name, &store, (*nbd)->list_metrics()});
  if (!metrics_server) return tl::unexpected(metrics_server.error());
  notify_ready();
  return wait_for_termination();
}

Result<void> execute_etcd(const ClusterConfig& config, const EtcdConfig& member,
                          bool is_bootstrap) {
  if (auto initialized = initialize_etcd_process(member.name); !initialized) return initialized;
  // etcd inherits the lock, which keeps a second start from replacing a running member.
  const auto lock = lock_data_directory(member.data_directory);
  if (!lock) return tl::unexpected(lock.error());
  maintain_etcd_reserve(config, member);
  auto command = prepare_etcd_member(config, member, is_bootstrap,
                                     std::bind_front(restore_member_history, std::cref(config)),
                                     std::bind_front(fetch_newest_node_version, std::cref(config)));
  if (!command) return tl::unexpected(command.error());
  if (auto started = start_member_watchdog(config, member); !started) return started;
  SYMBLOCK_CHECK(fcntl(lock->get(), F_SETFD, 0) == 0);
  return execute_etcd_command(std::move(*command));
}

}  // namespace

Result<void> run_controller(const ClusterConfig& config, std::string_view name,
                            const std::filesystem::path& storage_id_path) {
  return get_config(config.controllers, "controller", name).and_then([&](const auto* controller) {
    return serve_controller(config, *controller, storage_id_path);
  });
}

Result<void> run_pool(const ClusterConfig& config, std::string_view name,
                      const std::filesystem::path& storage_id_path) {
  return get_config(config.pools, "pool", name).and_then([&](const auto* pool) {
    avoid_cpus(choose_shard_cpus(config, pool->control_endpoint.host));
    return serve_pool(config, *pool, storage_id_path);
  });
}

Result<void> run_agent(const ClusterConfig& config, std::string_view name,
                       const std::filesystem::path& vhost_user_directory) {
  return get_config(config.agents, "agent", name).and_then([&](const auto* agent) {
    return serve_agent(config.cluster_id, *agent, vhost_user_directory, [&](MapStore& store) {
      return NbdService::start(config, agent->nbd, agent->name, /*incarnation=*/0, store);
    });
  });
}

Result<void> run_host_agent(const ClientConfig& config, const NbdConfig& nbd,
                            const std::optional<Endpoint>& metrics_endpoint,
                            const std::filesystem::path& vhost_user_directory) {
  return serve_agent(config.cluster_id, {config.host_name, nbd, metrics_endpoint},
                     vhost_user_directory,
                     [&](MapStore& store) { return NbdService::start(config, nbd, store); });
}

Result<void> run_etcd(const ClusterConfig& config, std::string_view name, bool is_bootstrap) {
  return get_config(config.etcd_members, "etcd", name).and_then([&](const auto* member) {
    avoid_cpus(choose_shard_cpus(config, member->address));
    return execute_etcd(config, *member, is_bootstrap);
  });
}

}  // namespace symblock
