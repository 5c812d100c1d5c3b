#include "simulation/cluster/front_end_workload.hpp"

#include <spdlog/spdlog.h>

#include "base/test_hooks.hpp"

namespace symblock::simulation {
namespace {

constexpr const char* kGuestName = "guest";
constexpr const char* kGuestAddress = "127.0.0.1";
constexpr Duration kHandshakeTimeout = 2s;

enum class PathFault : uint8_t { kPause, kKill, kHoldGuestStreams, kHoldClusterStreams };

void append_block(ByteVector& bytes, uint64_t write_id) {
  for (size_t offset = 0; offset < kBlockSize; offset += sizeof write_id) {
    append_value(bytes, write_id);
  }
}

}  // namespace

FrontEndWorkload::FrontEndWorkload(SimulatedCluster& cluster)
    : cluster_(cluster),
      volume_(cluster.create_volume(kGuestName, 2 * kExtentSize, WritePolicy::kWriteBack)),
      guest_process_(world_, kGuestAddress) {
  if (uses_nvme_) {
    cluster_.run_admin_request({.operation = AdminOperation::kCreateHost,
                                .host_name = kGuestName,
                                .nvme = {kGuestNqn, {kGuestAddress}}});
    cluster_.run_admin_request({.operation = AdminOperation::kGrantVolumes,
                                .names = {volume_.name},
                                .host_name = kGuestName});
  }
  for (size_t index = 0; index < kPathCount; ++index) restart_server(index);
  handle_tick();
}

void FrontEndWorkload::finish() {
  is_finishing_ = true;
  cluster_.poll_until("the guest's commands complete", [this] {
    return commands_.empty() && std::ranges::none_of(paths_, &PathState::is_faulty);
  });
  cluster_.run_for(4 * kFailureTimeout);  // Abandoned writes may arrive meanwhile.
  add_command(RequestType::kRead, 0, kBlockCount);
  cluster_.poll_until("the guest reads its blocks", [this] { return commands_.empty(); });
  is_stopped_ = true;
  for (PathState& state : paths_) {
    state.path.reset();
    state.agent.reset();
    state.gateway.reset();
  }
}

void FrontEndWorkload::handle_tick() {
  if (is_stopped_) return;
  for (size_t index = 0; index < kPathCount; ++index) poll_path(index);
  if (!is_finishing_ && random_.draw_chance(0.5)) add_random_command();
  submit_commands();
  world_.schedule(random_.draw_duration(50us, 8ms), [this] { handle_tick(); });
}

Endpoint FrontEndWorkload::get_endpoint(size_t path_index) {
  if (uses_nvme_) return SimulatedGateway::get_endpoint(path_index);
  return {fmt::format("agent-{}", path_index),
          random_.draw_between<uint16_t>(1, NbdAgent::kThreadCount)};
}

void FrontEndWorkload::restart_server(size_t path_index) {
  PathState& state = paths_[path_index];
  if (!uses_nvme_) {
    state.agent.emplace(cluster_.get_environment(), get_endpoint(path_index).host);
    return;
  }
  const MapPointer map = cluster_.get_map();
  const std::vector<const Node*> controllers = map->list_up_nodes(NodeRole::kController);
  if (controllers.empty()) return;
  const Node& owner = *random_.draw_element(controllers);
  state.owner_name = owner.name;
  state.owner_incarnation = owner.incarnation;
  state.gateway.emplace(cluster_.get_environment(), owner, path_index);
}

void FrontEndWorkload::poll_path(size_t path_index) {
  PathState& state = paths_[path_index];
  // Until then, the gateway runs on like that of an evicted controller.
  if (uses_nvme_ && !state.is_faulty && random_.draw_chance(0.02)) {
    const MapPointer map = cluster_.get_map();
    const Node* owner = map->find_node(state.owner_name);
    if (owner == nullptr || !owner->is_up || owner->incarnation != state.owner_incarnation) {
      restart_server(path_index);
    }
  }
  if (state.path == nullptr) {
    if (world_.get_time() < state.connect_time) return;
    state.connect_time = world_.get_time();
    const Endpoint endpoint = get_endpoint(path_index);
    state.path = uses_nvme_
                     ? connect_nvme_path(
                           world_, guest_reactor_, endpoint,
                           cluster_.get_map()->find_host(kGuestName)->grants.at(0).namespace_id)
                     : connect_nbd_path(guest_reactor_, endpoint, volume_.name);
  }
  for (const GuestResponse& response : state.path->receive_responses()) handle_response(response);
  const auto is_late = [&](const PendingCommand& pending) {
    return pending.path_index == path_index && world_.get_time() > pending.deadline;
  };
  if (state.path->has_failed() || std::ranges::any_of(std::views::values(commands_), is_late) ||
      (!state.path->is_ready() && world_.get_time() - state.connect_time > kHandshakeTimeout)) {
    abandon_path(path_index);
  }
}

void FrontEndWorkload::abandon_path(size_t path_index) {
  spdlog::info("the guest abandons path {}", path_index);
  paths_[path_index].path.reset();
  paths_[path_index].connect_time = world_.get_time() + random_.draw_duration(1ms, 100ms);
  for (PendingCommand& pending : std::views::values(commands_)) {
    if (pending.path_index != path_index) continue;
    pending.path_index.reset();
    if (pending.write_id != 0) record_probe("simulation.guest_write_repeated");
  }
}

// Each fault begins within about a round trip after a command, at any step of its execution. A held
// stream also holds the guest's close, which a server on the guest's own machine would see.
void FrontEndWorkload::inject_path_fault(size_t path_index) {
  PathState& state = paths_[path_index];
  if (std::ranges::any_of(paths_, &PathState::is_faulty)) return;
  state.is_faulty = true;
  Process& process = uses_nvme_ ? state.gateway->process : state.agent->process;
  const Duration duration = random_.draw_duration(5ms, 3 * kFailureTimeout);
  using enum PathFault;
  const auto fault =
      static_cast<PathFault>(random_.draw_between(0, static_cast<int>(kHoldClusterStreams)));
  world_.schedule(random_.draw_duration(1us, 2ms), [=, this, &state, &process] {
    const std::string host = get_endpoint(path_index).host;
    spdlog::info("fault {} of {}", static_cast<int>(fault), host);
    Network& network = cluster_.get_network();
    std::vector<StreamId> held_ids;
    if (fault == kPause) process.set_paused(true);
    if (fault == kKill) process.kill();
    for (const StreamInfo& stream : network.list_streams()) {
      if (fault == kPause || fault == kKill || stream.source == nullptr) continue;
      const bool is_from_guest = stream.source == &guest_reactor_;
      const bool is_held =
          fault == kHoldGuestStreams
              ? is_from_guest && *stream.destination_host == host
              : stream.source->get_host() == host && stream.destination != &guest_reactor_;
      if (!is_held) continue;
      network.set_held(stream.id, true);
      held_ids.push_back(stream.id);
    }
    world_.schedule(duration, [=, this, &state, &process, &network] {
      if (fault == kPause) process.set_paused(false);
      if (fault == kKill) restart_server(path_index);
      for (const StreamId id : held_ids) network.set_held(id, false);
      state.is_faulty = false;
    });
  });
}

void FrontEndWorkload::add_random_command() {
  using enum RequestType;
  const RequestType type = random_.draw_value({kRead, kRead, kRead, kWrite, kWrite, kWrite, kTrim});
  if (random_.draw_chance(0.03)) return add_command(kFlush, 0, 0);
  const uint32_t block_count = random_.draw_value({1U, 1U, 2U, 3U});
  add_command(type, random_.draw_between(0U, kBlockCount - block_count), block_count);
}

void FrontEndWorkload::add_command(RequestType type, uint32_t first_index, uint32_t block_count) {
  GuestCommand command{.type = type,
                       .offset = block_count != 0 ? (kFirstBlock + first_index) * kBlockSize : 0,
                       .length = block_count * uint32_t{kBlockSize}};
  const auto is_conflicting = [&](const PendingCommand& pending) {
    const GuestCommand& other = pending.command;
    return other.offset == command.offset || (other.offset < command.offset + command.length &&
                                              command.offset < other.offset + other.length);
  };
  if (std::ranges::any_of(std::views::values(commands_), is_conflicting)) return;
  ++command_count_;
  while (commands_.contains(command.id)) ++command.id;
  const uint64_t write_id = type == RequestType::kWrite ? command_count_ : 0;
  if (type == RequestType::kWrite) {
    command.is_fua = random_.draw_chance(0.1);
    for (uint32_t index = 0; index < block_count; ++index) append_block(command.data, write_id);
  }
  commands_[command.id] = {.command = command, .write_id = write_id};
}

void FrontEndWorkload::submit_commands() {
  for (PendingCommand& pending : std::views::values(commands_)) {
    const size_t index = random_.draw_below(kPathCount);
    GuestPath* path = paths_[index].path.get();
    if (pending.path_index || path == nullptr || !path->is_ready()) continue;
    spdlog::info("the guest sends type {} with write {} for {} bytes at {} on path {}",
                 static_cast<int>(pending.command.type), pending.write_id, pending.command.length,
                 pending.command.offset, index);
    path->submit(pending.command);
    pending.path_index = index;
    // The servers still execute each abandoned write, so a fixed timeout could overload them.
    pending.deadline =
        world_.get_time() + first_timeout_ * (1 << std::min(pending.attempt_count++, 10U));
    if (!is_finishing_ && random_.draw_chance(fault_probability_)) inject_path_fault(index);
  }
}

void FrontEndWorkload::handle_response(const GuestResponse& response) {
  const PendingCommand pending = std::move(commands_.extract(response.id).mapped());
  const GuestCommand& command = pending.command;
  Environment& environment = cluster_.get_environment();
  if (response.status != 0) {
    return environment.report_failure("a guest's command of type {} failed with status {:#x}",
                                      static_cast<int>(command.type), response.status);
  }
  ByteVector expected_data;
  for (uint64_t offset = 0; offset < command.length; offset += kBlockSize) {
    uint64_t& write_id = write_ids_.at((command.offset + offset) / kBlockSize - kFirstBlock);
    if (command.type != RequestType::kRead) {
      write_id = pending.write_id;
      continue;
    }
    record_probe("simulation.guest_block_checked");
    append_block(expected_data, write_id);
    if (response.data.size() == command.length &&
        std::ranges::equal(expected_data, ByteSpan(response.data).first(expected_data.size()))) {
      continue;
    }
    return environment.report_failure("the guest's block at offset {} differs from its write {}",
                                      command.offset + offset, write_id);
  }
}

}  // namespace symblock::simulation
