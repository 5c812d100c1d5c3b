#include "simulation/scenarios/scenario.hpp"

#include <gtest/gtest.h>

#include <cstdlib>

#include "base/test_hooks.hpp"
#include "map/pool_placement.hpp"
#include "simulation/cluster/slice_moves.hpp"

namespace symblock::simulation {
namespace {

// Some interleavings depend on the seed, so a disabled rule gets more attempts to fail.
constexpr uint64_t kMaxSeedCountWithoutRule = 24;

TraceLevel get_trace_level() {
  const char* level = std::getenv("SYMBLOCK_TRACE");
  return level == nullptr ? TraceLevel::kOff : static_cast<TraceLevel>(std::stoi(level));
}

}  // namespace

ClusterOptions make_scenario_options() {
  ClusterOptions options;
  options.control.planner.max_moves_per_shard = 0;
  options.controller.probe_interval = {};
  options.datagrams.max_size = 0;
  return options;
}

std::function<bool(const Frame&)> match_frames(MessageType type, std::string source_host,
                                               std::string destination_host) {
  return [type, source = std::move(source_host),
          destination = std::move(destination_host)](const Frame& frame) {
    return frame.header.type == type &&
           (source.empty() || frame.stream.source->get_host() == source) &&
           (destination.empty() || *frame.stream.destination_host == destination);
  };
}

Scenario::Scenario(const ClusterOptions& options) : SimulatedCluster(options, get_trace_level()) {
  const auto apply_traps = [this](const Frame& frame) {
    for (FrameTrap& trap : traps_) {
      if (!trap.is_armed || !trap.matches(frame)) continue;
      trap.held_streams.insert(frame.stream.id);
      get_network().set_held(frame.stream.id, true);
    }
  };
  get_frame_tap().add_observer(apply_traps);
  if (options.has_datagram_traps) datagram_tap_.emplace(get_world(), get_frame_tap(), apply_traps);
  start_all();
  wait_for_quiescence();
  use_new_volume(WritePolicy::kWriteBack);
}

RoutingKey Scenario::get_key(uint64_t block) const { return get_routing_key(volume.id, block); }

Slice Scenario::get_slice(uint64_t block) const { return get_map()->get_slice(get_key(block)); }

SimulatedNode& Scenario::get_spare_node(NodeRole role) {
  const MapPointer map = get_map();
  const auto& replicas = map->get_base_slice(get_key()).pool_replicas;
  for (const auto& [id, node] : *map->nodes) {
    const auto is_on_node = [&](const PoolReplica& replica) { return replica.shard.node == id; };
    if (node.role == role && !has_copy_on_node(get_slice(), id) &&
        std::ranges::none_of(replicas, is_on_node)) {
      return get_node(node.name);
    }
  }
  throw SimulationFailure("script: every node has a copy of the slice");
}

SimulatedNode& Scenario::get_uninvolved_node(const SimulatedNode* excluded) {
  for (SimulatedNode& node : get_nodes()) {
    if (node.is_controller() && &node != excluded && &node != &get_home(kNextBlock) &&
        !has_copy_on_node(get_slice(), get_shard(node).node)) {
      return node;
    }
  }
  throw SimulationFailure("script: every controller is involved");
}

ShardId Scenario::get_shard(const SimulatedNode& node) const {
  return {get_map()->find_node(node.get_name())->id, 0};
}

bool Scenario::is_mirrored_or_clean() const {
  return std::ranges::all_of(get_map()->get_slices(), [](const Slice& slice) {
    return slice.mirror || !slice.may_be_dirty;
  });
}

SimulatedNode& Scenario::get_replica(size_t index) {
  return get_node(get_map()->get_base_slice(get_key()).pool_replicas.at(index).shard);
}

void Scenario::use_new_volume(WritePolicy policy) {
  const bool has_spare =
      get_environment().options.controller_count > 2 && get_map()->base_slices.size() > 2;
  do {
    volume = create_volume(fmt::format("volume-{}", get_map()->settings.next_volume_id),
                           uint64_t{1024} * kExtentSize, policy);
  } while (&get_home(kNextBlock) == &get_home() ||
           (has_spare && &get_home(kNextBlock) == &get_mirror()));
  prepare_volume();
}

void Scenario::prepare_volume() {
  if (needs_mark(volume)) {
    SimulatedNode& home = get_home();
    wait_until("the home has the volume",
               [&] { return home.get_map()->find_volume(volume.id) != nullptr; });
    home.get_control_port().report_written_volumes({volume.id});
    wait_until("the volume is marked",
               [&] { return !needs_mark(*get_map()->find_volume(volume.id)); });
    refresh_host_maps();
  }
  for (SimulatedHost& host : get_hosts()) open_volume(host, volume);
}

RequestPointer Scenario::submit(size_t host_index, RequestType type, uint64_t block,
                                uint64_t block_count) {
  RequestPointer request = make_request(type, volume, block * kBlockSize, block_count * kBlockSize);
  get_host(host_index).submit(request);
  return request;
}

RequestPointer Scenario::submit_fua_write(size_t host_index, uint64_t block, uint64_t block_count) {
  RequestPointer request =
      make_request(RequestType::kWrite, volume, block * kBlockSize, block_count * kBlockSize);
  request->is_fua = true;
  get_host(host_index).submit(request);
  return request;
}

RequestPointer Scenario::submit_flush(size_t host_index) {
  return submit(host_index, RequestType::kFlush, 0, 0);
}

void Scenario::wait_for(const RequestPointer& request, int expected_error) {
  wait_until("the request completes", [&] { return request->is_complete; });
  check_history();
  require(request->error == expected_error,
          fmt::format("errno {}, not {}", expected_error, request->error));
}

void Scenario::write(size_t host_index, uint64_t block, uint64_t block_count) {
  wait_for(submit(host_index, RequestType::kWrite, block, block_count));
}

void Scenario::read(size_t host_index, uint64_t block) {
  wait_for(submit(host_index, RequestType::kRead, block));
}

void Scenario::trim(size_t host_index, uint64_t block) {
  wait_for(submit(host_index, RequestType::kTrim, block));
}

void Scenario::flush(size_t host_index) { wait_for(submit_flush(host_index)); }

FrameTrap& Scenario::add_trap(std::function<bool(const Frame&)> matches) {
  return traps_.emplace_back(FrameTrap{std::move(matches)});
}

void Scenario::wait_for_trap(FrameTrap& trap) {
  wait_until("a frame is trapped", [&] { return !trap.held_streams.empty(); });
  trap.is_armed = false;
}

void Scenario::release_trap(FrameTrap& trap) {
  trap.is_armed = false;
  for (const StreamId id : trap.held_streams) get_network().set_held(id, false);
}

void Scenario::wait_for_probe(std::string_view name) {
  const uint64_t& count = test_hooks.probe_counts[name];
  wait_until(name, [&count, initial_count = count] { return count != initial_count; });
}

void Scenario::cut_off(const std::set<std::string>& hosts) {
  std::set<std::string> others{MemoryDatabase::kHost, "operator"};
  for (const SimulatedNode& node : get_nodes()) others.insert(node.get_host());
  for (const SimulatedHost& host : get_hosts()) others.insert(host.get_name());
  for (const std::string& host : hosts) {
    for (const std::string& other : others) {
      if (hosts.contains(other)) continue;
      get_network().block(host, other);
      get_network().block(other, host);
    }
  }
}

void Scenario::destroy_node(SimulatedNode& node) {
  node.kill();
  node.erase_storage();
}

void Scenario::restart_host(size_t index) {
  get_host(index).kill();
  get_host(index).start();
}

void Scenario::wait_for_eviction(const SimulatedNode& node) {
  wait_until(node.get_name() + " is evicted",
             [&] { return !get_map()->find_node(node.get_name())->is_up; });
}

void Scenario::wait_for_home(const SimulatedNode& node) {
  wait_until(node.get_name() + " is the home",
             [&] { return get_slice().home && &get_home() == &node; });
}

void Scenario::propose(Transition transition) {
  wait_until("a pool node has no replica of the slice",
             [&] { return get_map()->get_base_slice(get_key()).pool_replicas.size() <= 2; });
  SimulatedNode& proposer = get_spare_node(NodeRole::kPool);
  wait_until("the proposer has the newest map",
             [&] { return proposer.get_map()->version == get_map()->version; });
  proposer.get_control_port().propose(std::move(transition));
}

void Scenario::swap_slice() {
  SimulatedNode& mirror = get_mirror();
  propose(make_forced_swap(get_key()));
  wait_for_home(mirror);
}

void Scenario::start_copy(SimulatedNode& target) {
  propose(make_forced_copy(get_key(), get_shard(target)));
  wait_until("the slice has a syncing copy", [&] { return get_slice().syncing.has_value(); });
}

void Scenario::move_slice(SimulatedNode& target) {
  start_copy(target);
  wait_until("the copy is in sync", [&] { return !get_slice().syncing; });
  swap_slice();
}

void Scenario::split_slice() {
  propose(make_forced_split({get_key()}));
  wait_until("the slice is split", [&] { return get_slice().first_key == get_key(); });
}

void Scenario::empty_caches() {
  run_admin_request({.operation = AdminOperation::kStopCluster});
  for (SimulatedNode& node : get_nodes()) node.cut_power();
  start_all();
  wait_for_quiescence();
  refresh_host_maps();
}

void Scenario::lose_all_caches() {
  for (SimulatedNode& node : get_nodes()) node.cut_power();
  end_faults();
  for (const VolumeId id : summarize_health(*get_map()).lost_volumes) {
    accept_loss(Volume(*get_map()->find_volume(id)));
  }
  const MapPointer map = get_map();
  for (const auto& [id, survivor] : *map->volumes) read_back(survivor);
  check_history();
}

void Scenario::end_faults() {
  for (FrameTrap& trap : traps_) trap.is_armed = false;
  get_network().heal();
  start_all();
  for (SimulatedNode& node : get_nodes()) {
    node.get_process().set_paused(false);
    node.set_proposals_held(false);
  }
  wait_for_redundancy();
}

void Scenario::finish_scenario() {
  end_faults();
  wait_for_requests();
  run_for(kShortDelay);
  read_back(volume);
  check_history();
  // A lost slice also covers the volumes that use_new_volume has left unused.
  for (const VolumeId id : summarize_health(*get_map()).lost_volumes) {
    require(id != volume.id && get_checker().list_written_blocks(id).empty(),
            fmt::format("that volume {} has no lost range", id));
    accept_loss(Volume(*get_map()->find_volume(id)));
  }
  require(summarize_health(*get_map()).health == Health::kOk, "a healthy cluster");
}

void Scenario::require(bool condition, std::string_view description) {
  if (!condition) throw SimulationFailure(fmt::format("script: expected {}", description));
}

uint64_t get_seed_count() {
  const char* count = std::getenv("SYMBLOCK_SEED_COUNT");
  return count == nullptr ? 4 : std::stoul(count);
}

std::string run_script(const std::function<void(Scenario&)>& script, ClusterOptions options,
                       uint64_t seed, std::string_view disabled_rule) {
  options.seed = seed;
  test_hooks = {.disabled_rule = disabled_rule};
  std::string failure;
  try {
    Scenario scenario(options);
    script(scenario);
  } catch (const SimulationFailure& exception) {
    failure = exception.what();
  }
  test_hooks = {};
  return failure;
}

void run_scenario(std::string_view rule, const std::function<void(Scenario&)>& script,
                  const ClusterOptions& options, RuleKind rule_kind) {
  for (uint64_t seed = 1; seed <= get_seed_count(); ++seed) {
    ASSERT_EQ(run_script(script, options, seed, {}), "") << "seed " << seed;
  }
  if (rule.empty()) return;
  std::string failure;
  for (uint64_t seed = 1; seed <= kMaxSeedCountWithoutRule; ++seed) {
    failure = run_script(script, options, seed, rule);
    if (failure.empty() || failure.starts_with("script")) continue;
    if (failure.starts_with("timeout") == (rule_kind == RuleKind::kLiveness)) return;
  }
  // A home also drops most delayed writes, because their writers confirm no challenge.
  if (masking_rule.empty()) {
    masking_rule = "confirm_senders";
    run_scenario(rule, script, options, rule_kind);
    masking_rule = {};
    return;
  }
  ADD_FAILURE() << "no promise was broken without the rule " << rule << ". " << failure;
}

void run_on_both_transports(std::string_view rule, const std::function<void(Scenario&)>& script,
                            ClusterOptions options, RuleKind rule_kind) {
  run_scenario(rule, script, options, rule_kind);
  SCOPED_TRACE("with datagrams");
  options.datagrams = {};
  options.has_datagram_traps = true;
  run_scenario(rule, script, options, rule_kind);
}

}  // namespace symblock::simulation
