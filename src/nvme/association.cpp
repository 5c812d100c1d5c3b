#include "nvme/association.hpp"

#include <algorithm>
#include <utility>

namespace symblock::nvme {
namespace {

// Contiguous queues, a ready timeout of 15 s, and the NVM command set.
constexpr uint64_t kCapabilities = (kMaxQueueDepth - 1) | (uint64_t{1} << NVME_CAP_CQR_SHIFT) |
                                   (uint64_t{30} << NVME_CAP_TO_SHIFT) |
                                   (uint64_t{NVME_CAP_CSS_NVM} << NVME_CAP_CSS_SHIFT);
// The submission and the completion queues, each minus 1.
constexpr uint32_t kQueueCounts = (kMaxIoQueueCount - 1) * 0x10001;
constexpr uint32_t kRetainEventFlag = 1U << 15;
constexpr uint32_t kGroupsOnlyFlag = 1U << 8;
constexpr uint32_t kSaveFeatureFlag = 1U << 31;
constexpr uint64_t kNotAborted = 1;

struct NoticeType {
  uint32_t flag = 0;
  uint8_t information = 0;
  uint8_t log_id = 0;
};

constexpr NoticeType kAnaNoticeType{kAnaNotice, NVME_AER_NOTICE_ANA, NVME_LOG_LID_ANA};
constexpr std::array<NoticeType, 3> kNoticeTypes{
    {kAnaNoticeType,
     {kNamespaceNotice, NVME_AER_NOTICE_NS_CHANGED, NVME_LOG_LID_CHANGED_NS},
     {kDiscoveryNotice, NVME_AER_NOTICE_DISC_CHANGED, NVME_LOG_LID_DISCOVER}}};

// Returns the status of a command that cannot receive `size` bytes, and otherwise 0.
uint16_t check_destination(const Command& command, uint64_t size) {
  if (size > kMaxAdminTransferSize) return NVME_SC_INVALID_FIELD;
  if (command.data.type != DescriptorType::kTransport) return NVME_SC_SGL_INVALID_TYPE;
  return command.data.length == size ? NVME_SC_SUCCESS : NVME_SC_SGL_INVALID_DATA;
}

// The low bits of dword 10 give the size, which is 8 bytes only for CAP.
bool has_property_size(const Command& command) {
  return (command.dword10 & 7) == (command.dword11 == NVME_REG_CAP ? 1 : 0);
}

}  // namespace

Association::Association(ControllerIdentity identity, HostView view, Duration keep_alive_timeout)
    : identity_(identity),
      view_(std::move(view)),
      keep_alive_timeout_(keep_alive_timeout),
      discovery_generation_(view_.map_version) {
  for (const auto& [id, entry] : view_.namespaces) unaccepted_namespaces_.emplace(id, false);
}

bool Association::is_enabled_by(const Command& command) const {
  return command.is_fabrics_command(nvme_fabrics_type_property_set) &&
         command.dword11 == NVME_REG_CC && has_property_size(command) &&
         NVME_CC_EN(command.dword12) != 0 && !is_ready() && !has_ended_;
}

std::optional<Response> Association::execute_admin_command(const Command& command) {
  if (command.is_fabrics_command(nvme_fabrics_type_property_get)) return get_property(command);
  if (command.is_fabrics_command(nvme_fabrics_type_property_set)) return set_property(command);
  if (!is_ready()) return make_permanent_error(NVME_SC_CMD_SEQ_ERROR);
  switch (command.opcode) {
    case nvme_admin_identify:
      return identify(command);
    case nvme_admin_get_log_page:
      return get_log_page(command);
    case nvme_admin_get_features:
      return get_feature(command);
    case nvme_admin_set_features:
      return set_feature(command);
    case nvme_admin_keep_alive:
      return Response();
    case nvme_admin_abort_cmd:
      return Response{.result = kNotAborted};
    case nvme_admin_async_event:
      // AERL is 0.
      if (event_request_id_)
        return make_permanent_error(kCommandSpecificStatus | NVME_SC_ASYNC_LIMIT);
      event_request_id_ = command.id;
      return std::nullopt;
    default:
      return make_permanent_error(NVME_SC_INVALID_OPCODE);
  }
}

Response Association::get_property(const Command& command) const {
  if (!has_property_size(command)) return make_permanent_error(NVME_SC_INVALID_FIELD);
  switch (command.dword11) {
    case NVME_REG_CAP:
      return {.result = kCapabilities};
    case NVME_REG_VS:
      return {.result = kSpecificationVersion};
    case NVME_REG_CC:
      return {.result = configuration_};
    case NVME_REG_CSTS: {
      const bool is_shut_down = NVME_CC_SHN(configuration_) != NVME_CC_SHN_NONE;
      const bool has_failed = has_ended_ && NVME_CC_EN(configuration_) != 0 && !is_shut_down;
      return {.result = (uint64_t{is_ready()} << NVME_CSTS_RDY_SHIFT) |
                        (uint64_t{has_failed} << NVME_CSTS_CFS_SHIFT) |
                        (is_shut_down ? NVME_CSTS_SHST_CMPLT << NVME_CSTS_SHST_SHIFT : 0)};
    }
    default:
      return make_permanent_error(NVME_SC_INVALID_FIELD);
  }
}

Response Association::set_property(const Command& command) {
  if (command.dword11 != NVME_REG_CC || !has_property_size(command)) {
    return make_permanent_error(NVME_SC_INVALID_FIELD);
  }
  const bool was_ready = is_ready();
  configuration_ = command.dword12;
  if ((was_ready && !is_ready()) || NVME_CC_SHN(configuration_) != NVME_CC_SHN_NONE) end();
  return {};
}

Response Association::identify(const Command& command) {
  if (const uint16_t status = check_destination(command, NVME_IDENTIFY_DATA_SIZE)) {
    return make_permanent_error(status);
  }
  const auto selector = static_cast<uint8_t>(command.dword10);
  if (selector == NVME_IDENTIFY_CNS_CTRL) return {.data = encode_controller(identity_)};
  if (identity_.is_discovery || selector > NVME_IDENTIFY_CNS_NS_DESC_LIST) {
    return make_permanent_error(NVME_SC_INVALID_FIELD);
  }
  const uint32_t id = command.namespace_id;
  if (selector == NVME_IDENTIFY_CNS_NS_ACTIVE_LIST) {
    if (id >= kMaxNamespaceId) return make_permanent_error(NVME_SC_INVALID_NS);
    return {.data = encode_active_namespaces(view_, id)};
  }
  if (id == NVME_NSID_NONE || id == NVME_NSID_ALL) return make_permanent_error(NVME_SC_INVALID_NS);
  record_identification(id, selector);
  const auto found = view_.namespaces.find(id);
  const Namespace* entry = found == view_.namespaces.end() ? nullptr : &found->second;
  if (selector == NVME_IDENTIFY_CNS_NS) return {.data = encode_namespace(entry)};
  if (entry == nullptr) return make_permanent_error(NVME_SC_INVALID_NS);
  return {.data = encode_namespace_descriptors(*entry)};
}

// Linux rejects a namespace while any path still has its predecessor, which has the same UUID, and
// does not scan again by itself. Its scan reads the descriptors and then the namespace, and reads
// the namespace a second time only if it accepts it.
void Association::record_identification(uint32_t namespace_id, uint8_t selector) {
  const auto entry = unaccepted_namespaces_.find(namespace_id);
  if (entry == unaccepted_namespaces_.end()) return;
  if (selector == NVME_IDENTIFY_CNS_NS && entry->second) {
    unaccepted_namespaces_.erase(entry);
  } else {
    entry->second = selector == NVME_IDENTIFY_CNS_NS;
  }
}

void Association::repeat_namespace_notice(Timestamp now) {
  constexpr uint32_t kMaxDoublingCount = 5;
  if (now < repetition_time_) return;
  bool has_rejection = false;
  for (const auto& [id, is_identified] : unaccepted_namespaces_) {
    if (is_identified) record_namespace_change(id);
    has_rejection |= is_identified;
  }
  if (!has_rejection) return;
  repetition_time_ =
      now + kKeepAliveGranularity * (1 << std::min(repetition_count_++, kMaxDoublingCount));
}

void Association::record_namespace_change(uint32_t namespace_id) {
  if (changed_namespace_ids_.size() <= NVME_ID_NS_LIST_MAX)
    changed_namespace_ids_.insert(namespace_id);
  pending_notices_ |= kNamespaceNotice;
}

std::optional<ByteVector> Association::encode_log(const Command& command) const {
  const auto log_id = static_cast<uint8_t>(command.dword10);
  if (identity_.is_discovery != (log_id == NVME_LOG_LID_DISCOVER)) return std::nullopt;
  switch (log_id) {
    case NVME_LOG_LID_ERROR:
      return ByteVector(sizeof(nvme_error_log_page));
    case NVME_LOG_LID_SMART:
      return encode_health_log();
    case NVME_LOG_LID_FW_SLOT:
      return encode_firmware_log();
    case NVME_LOG_LID_CHANGED_NS:
      return encode_changed_namespaces(changed_namespace_ids_);
    case NVME_LOG_LID_CMD_EFFECTS:
      return encode_command_effects();
    case NVME_LOG_LID_ANA:
      return encode_ana_log(view_, ana_change_count_, (command.dword10 & kGroupsOnlyFlag) == 0);
    case NVME_LOG_LID_DISCOVER:
      return encode_discovery_log(identity_.cluster_id, view_, discovery_generation_);
    default:
      return std::nullopt;
  }
}

Response Association::get_log_page(const Command& command) {
  const uint64_t size = 4 * (uint64_t{(command.dword11 << 16) | (command.dword10 >> 16)} + 1);
  if (const uint16_t status = check_destination(command, size)) return make_permanent_error(status);
  std::optional<ByteVector> log = encode_log(command);
  if (!log) return make_permanent_error(kCommandSpecificStatus | NVME_SC_INVALID_LOG_PAGE);
  const uint64_t offset = (uint64_t{command.dword13} << 32) | command.dword12;
  if (offset % 4 != 0 || offset > log->size()) return make_permanent_error(NVME_SC_INVALID_FIELD);
  log->erase(log->begin(), log->begin() + static_cast<ptrdiff_t>(offset));
  log->resize(size);

  const auto* notice =
      std::ranges::find(kNoticeTypes, static_cast<uint8_t>(command.dword10), &NoticeType::log_id);
  if (notice != kNoticeTypes.end() && (command.dword10 & kRetainEventFlag) == 0) {
    masked_notices_ &= ~notice->flag;
    if (notice->flag == kNamespaceNotice) changed_namespace_ids_.clear();
  }
  return {.data = std::move(*log)};
}

Response Association::get_feature(const Command& command) const {
  switch (static_cast<uint8_t>(command.dword10)) {
    case NVME_FEAT_FID_VOLATILE_WC:
      return {.result = 1};
    case NVME_FEAT_FID_NUM_QUEUES:
      return {.result = kQueueCounts};
    case NVME_FEAT_FID_ASYNC_EVENT:
      return {.result = enabled_notices_};
    case NVME_FEAT_FID_KATO:
      return {.result = static_cast<uint64_t>(keep_alive_timeout_ / std::chrono::milliseconds(1))};
    default:
      return make_permanent_error(NVME_SC_INVALID_FIELD);
  }
}

Response Association::set_feature(const Command& command) {
  if ((command.dword10 & kSaveFeatureFlag) != 0) {
    return make_permanent_error(kCommandSpecificStatus | NVME_SC_FEATURE_NOT_SAVEABLE);
  }
  switch (static_cast<uint8_t>(command.dword10)) {
    case NVME_FEAT_FID_VOLATILE_WC:
      return make_permanent_error(kCommandSpecificStatus | NVME_SC_FEATURE_NOT_CHANGEABLE);
    case NVME_FEAT_FID_NUM_QUEUES:
      return {.result = kQueueCounts};  // A controller may allocate more than the host requests.
    case NVME_FEAT_FID_ASYNC_EVENT:
      enabled_notices_ = command.dword11 & get_supported_notices(identity_);
      return {};
    case NVME_FEAT_FID_KATO:
      keep_alive_timeout_ = std::chrono::milliseconds(command.dword11);
      return {};
    default:
      return make_permanent_error(NVME_SC_INVALID_FIELD);
  }
}

void Association::update_view(HostView view) {
  SYMBLOCK_CHECK(view.namespaces.size() <= kMaxNamespaceCount);
  const auto record_changes = [this](const HostView& source, const HostView& other) {
    for (const auto& [id, entry] : source.namespaces) {
      const auto found = other.namespaces.find(id);
      if (found != other.namespaces.end() && found->second == entry) continue;
      record_namespace_change(id);
      ++ana_change_count_;
    }
  };
  record_changes(view, view_);
  record_changes(view_, view);
  std::erase_if(unaccepted_namespaces_,
                [&](const auto& entry) { return !view.namespaces.contains(entry.first); });
  for (const auto& [id, entry] : view.namespaces) {
    if (view_.namespaces.contains(id)) continue;
    unaccepted_namespaces_.emplace(id, false);
    repetition_count_ = 0;
    repetition_time_ = {};
  }
  if (view.ports != view_.ports) {
    pending_notices_ |= kDiscoveryNotice;
    discovery_generation_ = view.map_version;
  }
  if (view.is_accessible != view_.is_accessible) {
    pending_notices_ |= kAnaNotice;
    ++ana_change_count_;
  }
  view_ = std::move(view);
}

// A change while its notice is masked stays pending, because the host may have scanned before it.
std::optional<Association::Notice> Association::poll_notice(bool needs_probe) {
  if (!event_request_id_ || !is_ready()) return std::nullopt;
  const auto complete_request = [this](const NoticeType& type) {
    const uint32_t result = NVME_AER_NOTICE | (type.information << 8) | (type.log_id << 16);
    return Notice{*std::exchange(event_request_id_, std::nullopt), {.result = result}};
  };
  for (const NoticeType& type : kNoticeTypes) {
    if ((type.flag & pending_notices_ & enabled_notices_ & ~masked_notices_) == 0) continue;
    pending_notices_ &= ~type.flag;
    masked_notices_ |= type.flag;
    return complete_request(type);
  }
  // Linux without native multipath never reads the ANA log, which would unmask the notice.
  return needs_probe ? std::optional(complete_request(kAnaNoticeType)) : std::nullopt;
}

}  // namespace symblock::nvme
