#include "control/audit_log.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/admin_operations.hpp"
#include "base/units.hpp"
#include "control/admin_transition.hpp"
#include "map/administrators.hpp"
#include "map/volume_access.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxRequestTextSize = 512;
// For each administrator and controller. It also bounds how fast refusals displace other entries.
constexpr int kMaxRefusalBurstCount = 100;
constexpr Duration kRefusalInterval = std::chrono::seconds(10);
constexpr const char* kClusterKeyName = "(cluster key)";

std::string_view get_grant_option(GrantMode mode) {
  if (mode == GrantMode::kExclusive) return "";
  return mode == GrantMode::kShared ? " --shared" : " --read-only";
}

// Returns the command's arguments, with escaped names and a space before each.
std::string format_arguments(const AdminRequest& request) {
  std::string text;
  for (const std::string* name : {&request.host_name, &request.name, &request.new_name}) {
    if (!name->empty()) text += fmt::format(" {:?}", *name);
  }
  if ((request.name.empty() || request.operation == AdminOperation::kCloneVolumes) &&
      !request.names.empty())
    text += fmt::format(" {:?}", fmt::join(request.names, " "));
  const AdminOperation operation = request.operation;
  if (operation == AdminOperation::kMoveSlice)
    text += fmt::format(" {:016x}", fmt::join(request.ids, " "));
  if (operation == AdminOperation::kSetPoolReplicas)
    text += fmt::format(" --replicas {}", request.count);
  if (operation == AdminOperation::kUpgradeCluster)
    text += fmt::format(" to version {}", request.count);
  if (operation == AdminOperation::kCreateAdministrator)
    text += fmt::format(" --role {}", get_admin_role_name(request.admin_role));
  if (request.size != 0) text += " --size " + format_exact_size(request.size);
  if (operation == AdminOperation::kCreateVolumes ||
      operation == AdminOperation::kSetVolumePolicy) {
    text += fmt::format(" --policy {}", get_policy_name(request.policy));
  }
  text += format_limit_options(request.limits);
  text += get_grant_option(request.grant_mode);
  if (!request.nvme.nqn.empty()) text += fmt::format(" --nqn {:?}", request.nvme.nqn);
  for (const std::string& address : request.nvme.addresses) {
    text += fmt::format(" --nvme-address {:?}", address);
  }
  if (request.accept_data_loss) text += " --accept-data-loss";
  if (request.is_powered_off) text += " --powered-off";
  if (request.detaches_clients) text += " --detach";
  if (request.purges) text += " --purge";
  if (operation == AdminOperation::kUndeleteVolume) {
    text += fmt::format(" --id {}", fmt::join(request.ids, " "));
  }
  if (request.includes_snapshots) {
    text += operation == AdminOperation::kGrantVolumes ? " --snapshots" : " --with-snapshots";
  }
  return text;
}

// Routine rounds of replication would displace all other entries.
bool is_audited(const AdminRequest& request) {
  if (request.operation == AdminOperation::kBeginReplication) return request.accept_data_loss;
  return request.operation != AdminOperation::kCommitReplication && is_command(request);
}

// Also names the operations that are logged only if the sender's role is too low.
std::string format_request(const AdminRequest& request) {
  std::string name(get_operation_traits(request.operation).name);
  if (request.operation == AdminOperation::kOpenSessions) name = "session open";
  if (request.operation == AdminOperation::kSealVolumes) name = "volume delete";
  if (name.empty()) name = fmt::format("operation {}", static_cast<int>(request.operation));
  return name + format_arguments(request);
}

// Never splits a UTF-8 sequence.
std::string truncate_text(const std::string& text, size_t max_size) {
  if (text.size() <= max_size) return text;
  while (max_size > 0 && (static_cast<uint8_t>(text[max_size]) & 0xc0U) == 0x80) --max_size;
  return fmt::format("{}... ({} bytes)", text.substr(0, max_size), text.size());
}

}  // namespace

void AuditLog::record_request(const ClusterMap& map, const Identity& sender,
                              const AdminEnvelope& envelope) {
  const AdminRequest& request = envelope.request;
  if (map.find_receipt(envelope.token) != nullptr || entries_.contains(envelope.token) ||
      (!is_audited(request) &&
       check_admin_role(map, request.sender_id, get_required_role(request)))) {
    return;
  }
  Entry& entry = entries_[envelope.token] = {sender.name, "", envelope};
  if (const Administrator* administrator = find_administrator(map, request.sender_id)) {
    entry.administrator_name = administrator->name;
    entry.omitted_refusal_count = std::exchange(refusals_[administrator->id].omitted_count, 0);
  } else if (sender.credential.role == CredentialRole::kNode) {
    entry.administrator_name = kClusterKeyName;
  }
}

bool AuditLog::admit_refusal(AdministratorId id, Timestamp now) {
  Refusals& refusals = refusals_[id];
  if (refusals.sustained_time - now >= kMaxRefusalBurstCount * kRefusalInterval) {
    ++refusals.omitted_count;
    return false;
  }
  refusals.sustained_time = std::max(refusals.sustained_time, now) + kRefusalInterval;
  return true;
}

void AuditLog::add_entry(MapEditor& editor, const AdminEnvelope& envelope,
                         uint64_t wall_time) const {
  const auto found = entries_.find(envelope.token);
  if (found == entries_.end() || found->second.administrator_name.empty()) return;
  const Error& error = editor.get_map().find_receipt(envelope.token)->error;
  editor.add_audit_entry(
      {.time = wall_time,
       .administrator_name = found->second.administrator_name,
       .request = truncate_text(format_request(envelope.request), kMaxRequestTextSize),
       .error = error,
       .omitted_refusal_count = found->second.omitted_refusal_count});
}

void AuditLog::log_outcomes(const ClusterMap& map) {
  std::erase_if(entries_, [&](const auto& pair) {
    const Entry& entry = pair.second;
    const Receipt* receipt = map.find_receipt(entry.envelope.token);
    if (receipt == nullptr) return is_receipt_expired(map, entry.envelope);
    spdlog::info(
        "audit: {}, from {:?}{}, at map version {}: {}", format_request(entry.envelope.request),
        entry.process_name,
        entry.administrator_name.empty() ? "" : fmt::format(" as {:?}", entry.administrator_name),
        receipt->version,
        receipt->error.code == 0 ? "done" : fmt::format("refused: {:?}", receipt->error.message));
    return true;
  });
}

}  // namespace symblock
