#include "nvme/target.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstddef>
#include <cstring>

namespace symblock::nvme {
namespace {

// The fields of a Connect command, by their offsets.
constexpr uint32_t kQueueIdOffset = 42;
constexpr uint32_t kQueueSizeOffset = 44;
// Marks an offset in the command's data instead.
constexpr uint32_t kDataOffsetFlag = 1U << 16;

uint16_t get_queue_id(const Command& connect) { return connect.dword10 >> 16; }
uint32_t get_queue_depth(const Command& connect) { return (connect.dword11 & 0xffff) + 1; }

std::string decode_nqn(std::span<const char> field) {
  return {field.begin(), std::ranges::find(field, '\0')};
}

Response reject_parameter(uint32_t offset) {
  return make_permanent_error(kCommandSpecificStatus | NVME_SC_CONNECT_INVALID_PARAM, offset);
}

}  // namespace

Target::Target(Reactor& reactor, TargetOptions options)
    : reactor_(reactor),
      options_(std::move(options)),
      timer_(reactor.add_timer(kKeepAliveGranularity, [this] { check_timeouts(); })) {}

void Target::accept_connection(std::unique_ptr<Connection> connection) {
  if (unconnected_count_ >= options_.max_unconnected_count) return;
  ++unconnected_count_;
  queues_.emplace_back(std::move(connection), static_cast<Queue::Handler&>(*this)).close_time =
      reactor_.get_time() + options_.connect_timeout;
}

void Target::handle_command(Queue& queue, const Command& command, ByteSpan data) {
  const bool is_connect = command.is_fabrics_command(nvme_fabrics_type_connect);
  std::optional<Response> response;
  if (is_connect == queue.get_controller_id().has_value()) {
    response = make_permanent_error(NVME_SC_CMD_SEQ_ERROR);
  } else if (is_connect) {
    response = connect_queue(queue, command, data);
  } else if (queue.get_id() != 0) {
    response = make_permanent_error(NVME_SC_INVALID_OPCODE);
  } else {
    AssociationEntry& entry = associations_.at(*queue.get_controller_id());
    // An association that has ended is only kept for the host's last property commands.
    if (!entry.association.has_ended()) entry.keep_alive_time = reactor_.get_time();
    if (const auto result = entry.association.execute_admin_command(command)) {
      queue.send_response(command.id, *result);
    }
    if (entry.association.has_ended()) close_io_queues(entry);
    send_notice(entry);
  }
  if (response) queue.send_response(command.id, *response);
}

std::optional<Response> Target::connect_queue(Queue& queue, const Command& command, ByteSpan data) {
  if (data.size() != sizeof(nvmf_connect_data))
    return make_permanent_error(NVME_SC_SGL_INVALID_DATA);
  if (static_cast<uint16_t>(command.dword10) != 0) {
    return make_permanent_error(kCommandSpecificStatus | NVME_SC_CONNECT_FORMAT);
  }
  const uint32_t depth = get_queue_depth(command);
  if (depth < 2 || depth > kMaxQueueDepth) return reject_parameter(kQueueSizeOffset);
  const auto connect_data = load_value<nvmf_connect_data>(data.data());
  auto error = get_queue_id(command) == 0 ? connect_admin_queue(queue, command, connect_data)
                                          : connect_io_queue(queue, command, connect_data);
  if (!error) --unconnected_count_;
  return error;
}

std::optional<Response> Target::connect_admin_queue(Queue& queue, const Command& command,
                                                    const nvmf_connect_data& data) {
  const std::string subsystem_nqn = decode_nqn(data.subsysnqn);
  const bool is_discovery = subsystem_nqn == NVME_DISC_SUBSYS_NAME;
  if (!is_discovery && subsystem_nqn != get_subsystem_nqn(options_.cluster_id)) {
    return reject_parameter(kDataOffsetFlag | offsetof(nvmf_connect_data, subsysnqn));
  }
  if (data.cntlid != kDynamicControllerId) {
    return reject_parameter(kDataOffsetFlag | offsetof(nvmf_connect_data, cntlid));
  }
  std::string host_nqn = decode_nqn(data.hostnqn);
  std::optional<HostView> view = options_.find_host(host_nqn, queue.get_remote_endpoint().host);
  if (!view) {
    spdlog::warn("refusing the NVMe host {:?} at {}", host_nqn, queue.get_remote_endpoint().host);
    return make_permanent_error(kCommandSpecificStatus | NVME_SC_CONNECT_INVALID_HOST);
  }
  const std::optional<uint16_t> id = allocate_controller_id();
  // After a permanent error, Linux would delete the path.
  if (!id) return Response{kCommandSpecificStatus | NVME_SC_CONNECT_CTRL_BUSY};
  associations_.emplace(
      *id, AssociationEntry{Association({options_.cluster_id, *id, is_discovery}, std::move(*view),
                                        std::chrono::milliseconds(command.dword12)),
                            std::move(host_nqn),
                            std::to_array(data.hostid),
                            reactor_.get_time(),
                            {&queue}});
  queue.accept_connect(command, 0, get_queue_depth(command), *id);
  return std::nullopt;
}

std::optional<Response> Target::connect_io_queue(Queue& queue, const Command& command,
                                                 const nvmf_connect_data& data) {
  const auto found = associations_.find(data.cntlid);
  // The association may have ended while this connection was on its way, so the host may retry.
  if (found == associations_.end() || found->second.association.get_identity().is_discovery ||
      found->second.host_nqn != decode_nqn(data.hostnqn) ||
      found->second.host_id != std::to_array(data.hostid) ||
      found->second.queues[0]->get_remote_endpoint().host != queue.get_remote_endpoint().host) {
    return Response{kCommandSpecificStatus | NVME_SC_CONNECT_INVALID_PARAM,
                    kDataOffsetFlag | offsetof(nvmf_connect_data, cntlid)};
  }
  if (decode_nqn(data.subsysnqn) != get_subsystem_nqn(options_.cluster_id)) {
    return reject_parameter(kDataOffsetFlag | offsetof(nvmf_connect_data, subsysnqn));
  }
  const uint16_t queue_id = get_queue_id(command);
  if (queue_id > kMaxIoQueueCount) return reject_parameter(kQueueIdOffset);
  AssociationEntry& entry = found->second;
  if (!entry.association.is_ready() || entry.queues[queue_id] != nullptr) {
    return Response{NVME_SC_CMD_SEQ_ERROR};
  }
  entry.queues[queue_id] = &queue;
  queue.accept_connect(command, queue_id, get_queue_depth(command), data.cntlid);
  return std::nullopt;
}

// In turn, so that a delayed connection of an old association rarely meets its ID's next one.
std::optional<uint16_t> Target::allocate_controller_id() {
  if (associations_.size() >= options_.controller_id_count) return std::nullopt;
  while (true) {
    const uint16_t id = options_.first_controller_id + next_controller_index_;
    next_controller_index_ = (next_controller_index_ + 1) % options_.controller_id_count;
    if (!associations_.contains(id)) return id;
  }
}

// A host fails over all of an association's commands together, so no queue outlives another.
void Target::handle_queue_end(Queue& queue) {
  if (!queue.get_controller_id()) return;
  const auto found = associations_.find(*queue.get_controller_id());
  SYMBLOCK_CHECK(found != associations_.end());
  AssociationEntry& entry = found->second;
  if (queue.get_id() != 0) entry.queues[queue.get_id()] = nullptr;
  entry.association.end();
  close_io_queues(entry);
  if (queue.get_id() == 0) associations_.erase(found);
}

void Target::close_io_queues(AssociationEntry& entry) {
  for (Queue* const& queue : std::span(entry.queues).subspan(1)) {
    if (queue != nullptr) queue->close();
  }
}

void Target::send_notice(AssociationEntry& entry) {
  if (const auto notice = entry.association.poll_notice()) {
    entry.queues[0]->send_response(notice->command_id, notice->response);
  }
}

void Target::refresh_views() {
  for (auto next = associations_.begin(); next != associations_.end();) {
    AssociationEntry& entry = next++->second;
    Queue& admin_queue = *entry.queues[0];
    if (auto view = options_.find_host(entry.host_nqn, admin_queue.get_remote_endpoint().host)) {
      entry.association.update_view(std::move(*view));
      send_notice(entry);
    } else {
      admin_queue.close();
    }
  }
}

void Target::check_timeouts() {
  const Timestamp now = reactor_.get_time();
  for (auto next = associations_.begin(); next != associations_.end();) {
    AssociationEntry& entry = next++->second;
    const Duration timeout = entry.association.get_keep_alive_timeout();
    if (now - entry.keep_alive_time >
        (timeout == Duration() ? options_.default_keep_alive_timeout : timeout)) {
      spdlog::warn("the keep-alive timeout of the NVMe host {:?} has expired", entry.host_nqn);
      entry.queues[0]->close();
    }
  }
  std::erase_if(queues_, [&](QueueEntry& entry) {
    const bool was_connected = entry.queue.get_controller_id().has_value();
    if (was_connected && !entry.queue.has_ended()) {
      entry.close_time.reset();
      return false;
    }
    if (!entry.close_time) entry.close_time = now + options_.connect_timeout;
    if (entry.queue.is_open() && now < *entry.close_time) return false;
    if (!was_connected) --unconnected_count_;
    return true;
  });
}

}  // namespace symblock::nvme
