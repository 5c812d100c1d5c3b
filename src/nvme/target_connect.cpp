// The target's part that executes Connect commands.
#include <algorithm>
#include <cerrno>
#include <cstddef>

#include "nvme/target.hpp"

namespace symblock::nvme {
namespace {

// The fields of a Connect command, by their offsets.
constexpr uint32_t kQueueIdOffset = 42;
constexpr uint32_t kQueueSizeOffset = 44;
// Marks an offset in the command's data instead.
constexpr uint32_t kDataOffsetFlag = 1U << 16;
// In the result of a Connect command.
constexpr uint32_t kAuthenticationRequiredFlag = 1U << 17;

uint16_t get_queue_id(const Command& connect) { return connect.dword10 >> 16; }
uint32_t get_queue_depth(const Command& connect) { return (connect.dword11 & 0xffff) + 1; }

std::string decode_nqn(std::span<const char> field) {
  return {field.begin(), std::ranges::find(field, '\0')};
}

Response reject_parameter(uint32_t offset) {
  return make_permanent_error(kCommandSpecificStatus | NVME_SC_CONNECT_INVALID_PARAM, offset);
}

}  // namespace

std::optional<Response> Target::connect_queue(Queue& queue, const Command& command, ByteSpan data) {
  if (data.size() != sizeof(nvmf_connect_data))
    return make_permanent_error(NVME_SC_SGL_INVALID_DATA);
  if (static_cast<uint16_t>(command.dword10) != 0) {
    return make_permanent_error(kCommandSpecificStatus | NVME_SC_CONNECT_FORMAT);
  }
  const uint32_t depth = get_queue_depth(command);
  if (depth < 2 || depth > kMaxQueueDepth) return reject_parameter(kQueueSizeOffset);
  const auto connect_data = load_value<nvmf_connect_data>(data.data());
  return get_queue_id(command) == 0 ? connect_admin_queue(queue, command, connect_data)
                                    : connect_io_queue(queue, command, connect_data);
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
  const std::string& address = queue.get_remote_address();
  Result<HostView> view = options_.find_host(host_nqn, address);
  const auto is_same_client = [&](const AssociationEntry& entry) {
    return entry.host_nqn == host_nqn && entry.queues[0]->get_remote_address() == address;
  };
  if (view && associations_.size() >= options_.controller_id_count) {
    view = make_error(EBUSY, "its thread has the limit of {} associations", associations_.size());
  } else if (view && std::ranges::count_if(std::views::values(associations_), is_same_client) >=
                         kMaxHostAssociationCount) {
    view = make_error(EBUSY, "it has the limit of {} associations", kMaxHostAssociationCount);
  }
  if (!view) {
    report_warning(fmt::format("refusing the NVMe host {:?} at {}: {}", host_nqn, address,
                               view.error().message));
    // After a permanent error, Linux deletes the path.
    return view.error().code == EACCES
               ? make_permanent_error(kCommandSpecificStatus | NVME_SC_CONNECT_INVALID_HOST)
               : Response{kCommandSpecificStatus | NVME_SC_CONNECT_CTRL_BUSY};
  }
  const uint16_t id = allocate_controller_id();
  AssociationEntry entry{Association({options_.cluster_id, id, is_discovery}, std::move(*view),
                                     std::chrono::milliseconds(command.dword12)),
                         std::move(host_nqn), std::to_array(data.hostid), reactor_.get_time()};
  accept_queue(associations_.emplace(id, std::move(entry)).first->second, queue, command);
  return std::nullopt;
}

// A discovery controller shows only the ports, and nvme-cli passes it no secret.
void Target::accept_queue(AssociationEntry& entry, Queue& queue, const Command& command) const {
  const uint16_t queue_id = get_queue_id(command);
  const ControllerIdentity& controller = entry.association.get_identity();
  const std::optional<ChapSecrets>& secrets = entry.association.get_view().secrets;
  const bool needs_authentication = secrets && !controller.is_discovery;
  entry.queues[queue_id] = &queue;
  if (needs_authentication) {
    entry.authenticators[queue_id] = std::make_unique<Authenticator>(
        *secrets, entry.host_nqn, get_subsystem_nqn(options_.cluster_id));
  }
  queue.join_association(controller.id, queue_id, get_queue_depth(command));
  queue.send_response(
      command.id,
      {.result = controller.id | (needs_authentication ? kAuthenticationRequiredFlag : 0)});
}

std::optional<Response> Target::connect_io_queue(Queue& queue, const Command& command,
                                                 const nvmf_connect_data& data) {
  const auto found = associations_.find(data.cntlid);
  // The association may have ended while this connection was on its way, so the host may retry.
  if (found == associations_.end() || found->second.association.get_identity().is_discovery ||
      found->second.host_nqn != decode_nqn(data.hostnqn) ||
      found->second.host_id != std::to_array(data.hostid) ||
      found->second.queues[0]->get_remote_address() != queue.get_remote_address()) {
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
  accept_queue(entry, queue, command);
  return std::nullopt;
}

// In turn, so that a delayed connection of an old association rarely meets its ID's next one.
uint16_t Target::allocate_controller_id() {
  while (true) {
    const uint16_t id = options_.first_controller_id + next_controller_index_;
    next_controller_index_ = (next_controller_index_ + 1) % options_.controller_id_count;
    if (!associations_.contains(id)) return id;
  }
}

}  // namespace symblock::nvme
