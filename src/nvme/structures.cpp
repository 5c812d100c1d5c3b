#include "nvme/structures.hpp"

#include <boost/endian/conversion.hpp>

#include <algorithm>
#include <bit>
#include <ranges>

namespace symblock::nvme {
namespace {

constexpr uint32_t kMemoryPageSize = 4096;  // CAP.MPSMIN is 0.
constexpr uint32_t kCapsuleUnitSize = 16;
constexpr uint16_t kLastSectorOfBlock = kBlockSize / kSectorSize - 1;

template <typename Structure>
ByteVector encode_structure(const Structure& structure) {
  const ByteSpan bytes = std::as_bytes(std::span(&structure, 1));
  return {bytes.begin(), bytes.end()};
}

void store_text(std::span<char> field, std::string_view text, char padding = ' ') {
  SYMBLOCK_CHECK(text.size() <= field.size());
  std::fill(std::ranges::copy(text, field.begin()).out, field.end(), padding);
}

// Serves as the NGUID and as a UUID of version 8.
std::array<uint8_t, 16> make_namespace_uuid(const Namespace& entry) {
  std::array<uint8_t, 16> uuid{};
  SYMBLOCK_CHECK(entry.volume_id >> 40 == 0);
  boost::endian::store_big_u48(uuid.data(), entry.uuid_tag >> 16);
  uuid[6] = uuid[8] = 0x80;
  boost::endian::store_big_u16(&uuid[9], static_cast<uint16_t>(entry.uuid_tag));
  boost::endian::store_big_u40(&uuid[11], entry.volume_id);
  return uuid;
}

template <std::ranges::range Ids>
ByteVector encode_namespace_list(const Ids& ids) {
  ByteVector bytes;
  for (const uint32_t id : ids | std::views::take(NVME_ID_NS_LIST_MAX)) append_value(bytes, id);
  bytes.resize(sizeof(nvme_ns_list));
  return bytes;
}

void describe_io_controller(nvme_id_ctrl& data) {
  data.cntrltype = NVME_CTRL_CNTRLTYPE_IO;
  data.cmic =
      NVME_CTRL_CMIC_MULTI_PORT | NVME_CTRL_CMIC_MULTI_CTRL | NVME_CTRL_CMIC_MULTI_ANA_REPORTING;
  data.ctratt = NVME_CTRL_CTRATT_128_ID;
  data.frmw = NVME_CTRL_FRMW_1ST_RO | (1U << 1);  // One slot.
  data.lpa |= NVME_CTRL_LPA_CMD_EFFECTS;
  data.anatt = 10;  // Seconds. The state "change" is never reported.
  data.anacap =
      NVME_CTRL_ANACAP_OPT | NVME_CTRL_ANACAP_INACCESSIBLE | NVME_CTRL_ANACAP_GRPID_NO_CHG;
  data.anagrpmax = kAnaGroupId;
  data.nanagrpid = 1;
  // The minimum and the maximum size of an entry, as powers of two.
  data.sqes = 0x66;
  data.cqes = 0x44;
  data.nn = kMaxNamespaceId;
  data.mnan = kMaxNamespaceCount;
  data.oncs = NVME_CTRL_ONCS_DSM | NVME_CTRL_ONCS_WRITE_ZEROES;
  // Without a volatile cache, Linux would send neither flushes nor FUA.
  data.vwc = NVME_CTRL_VWC_PRESENT | (2U << 1);  // A flush names one namespace.
  data.ioccsz = (sizeof(Command) + kMaxCapsuleDataSize) / kCapsuleUnitSize;
  data.iorcsz = 1;
}

}  // namespace

uint32_t get_supported_notices(const ControllerIdentity& controller) {
  return controller.is_discovery ? kDiscoveryNotice : kNamespaceNotice | kAnaNotice;
}

ByteVector encode_controller(const ControllerIdentity& controller) {
  nvme_id_ctrl data{};
  store_text(data.sn, fmt::format("{:016x}", controller.cluster_id));
  store_text(data.mn, "symblock");
  store_text(data.fr, SYMBLOCK_VERSION);
  store_text(
      data.subnqn,
      controller.is_discovery ? NVME_DISC_SUBSYS_NAME : get_subsystem_nqn(controller.cluster_id),
      '\0');
  data.mdts = std::countr_zero(
      (controller.is_discovery ? kMaxAdminTransferSize : kMaxTransferSize) / kMemoryPageSize);
  data.cntlid = controller.id;
  data.ver = kSpecificationVersion;
  data.oaes = get_supported_notices(controller);
  data.cntrltype = NVME_CTRL_CNTRLTYPE_DISCOVERY;
  data.lpa = NVME_CTRL_LPA_EXTENDED;
  data.kas = kKeepAliveGranularity / std::chrono::milliseconds(100);
  data.maxcmd = kMaxQueueDepth;
  data.sgls = 1U | NVME_CTRL_SGLS_OFFSET | NVME_CTRL_SGLS_TPORT;  // 1: without an alignment.
  data.msdbd = 1;
  if (!controller.is_discovery) describe_io_controller(data);
  return encode_structure(data);
}

ByteVector encode_namespace(const Namespace* entry) {
  nvme_id_ns data{};
  if (entry == nullptr) return encode_structure(data);
  data.nsze = data.ncap = data.nuse = entry->size / kSectorSize;
  data.nsfeat = NVME_NS_FEAT_NATOMIC | NVME_NS_FEAT_IO_OPT;
  data.nmic = NVME_NS_NMIC_SHARED;
  data.dlfeat = NVME_NS_DLFEAT_RB_ALL_0S | NVME_NS_DLFEAT_WRITE_ZEROES;
  // Larger writes are atomic too, but these fields also cover concurrent reads.
  data.nawun = data.nawupf = data.nabsn = data.nabspf = kLastSectorOfBlock;
  data.npwg = data.npwa = data.npdg = data.npda = data.nows = kLastSectorOfBlock;
  data.anagrpid = kAnaGroupId;
  data.nsattr = entry->is_writable ? 0 : NVME_NS_NSATTR_WRITE_PROTECTED;
  std::ranges::copy(make_namespace_uuid(*entry), data.nguid);
  data.lbaf[0].ds = std::countr_zero(kSectorSize);
  return encode_structure(data);
}

ByteVector encode_namespace_descriptors(const Namespace& entry) {
  const auto uuid = make_namespace_uuid(entry);
  ByteVector bytes;
  for (const uint8_t type : {NVME_NIDT_NGUID, NVME_NIDT_UUID}) {
    append_bytes(bytes, encode_structure(nvme_ns_id_desc{.nidt = type, .nidl = sizeof uuid}));
    append_value(bytes, uuid);
  }
  bytes.resize(NVME_IDENTIFY_DATA_SIZE);
  return bytes;
}

ByteVector encode_active_namespaces(const HostView& view, uint32_t previous_id) {
  std::vector<uint32_t> ids;
  for (auto entry = view.namespaces.upper_bound(previous_id); entry != view.namespaces.end();
       ++entry) {
    ids.push_back(entry->first);
  }
  return encode_namespace_list(ids);
}

ByteVector encode_health_log() {
  nvme_smart_log log{};
  log.avail_spare = 100;
  return encode_structure(log);
}

ByteVector encode_firmware_log() {
  nvme_firmware_slot log{.afi = 1};
  store_text(log.frs[0], SYMBLOCK_VERSION);
  return encode_structure(log);
}

ByteVector encode_changed_namespaces(const std::set<uint32_t>& ids) {
  return ids.size() > NVME_ID_NS_LIST_MAX ? encode_namespace_list(std::array{NVME_NSID_ALL})
                                          : encode_namespace_list(ids);
}

ByteVector encode_command_effects() {
  nvme_cmd_effects_log log{};
  for (const uint8_t opcode :
       {nvme_admin_get_log_page, nvme_admin_identify, nvme_admin_abort_cmd, nvme_admin_set_features,
        nvme_admin_get_features, nvme_admin_async_event, nvme_admin_keep_alive}) {
    log.acs[opcode] = NVME_CMD_EFFECTS_CSUPP;
  }
  log.iocs[nvme_cmd_flush] = log.iocs[nvme_cmd_read] = NVME_CMD_EFFECTS_CSUPP;
  for (const uint8_t opcode : {nvme_cmd_write, nvme_cmd_write_zeroes, nvme_cmd_dsm}) {
    log.iocs[opcode] = NVME_CMD_EFFECTS_CSUPP | NVME_CMD_EFFECTS_LBCC;
  }
  return encode_structure(log);
}

ByteVector encode_ana_log(const HostView& view, uint64_t change_count, bool includes_namespaces) {
  const uint32_t id_count = includes_namespaces ? view.namespaces.size() : 0;
  const uint8_t state = view.is_accessible ? NVME_ANA_STATE_OPTIMIZED : NVME_ANA_STATE_INACCESSIBLE;
  ByteVector bytes = encode_structure(nvme_ana_log{.chgcnt = change_count, .ngrps = 1});
  append_bytes(
      bytes,
      encode_structure(nvme_ana_group_desc{
          .grpid = kAnaGroupId, .nnsids = id_count, .chgcnt = change_count, .state = state}));
  if (includes_namespaces) {
    for (const auto& [id, entry] : view.namespaces) append_value(bytes, id);
  }
  return bytes;
}

ByteVector encode_discovery_log(uint64_t cluster_id, const HostView& view, uint64_t generation) {
  ByteVector bytes =
      encode_structure(nvmf_discovery_log{.genctr = generation, .numrec = view.ports.size()});
  for (const Port& port : view.ports) {
    nvmf_disc_log_entry entry{.trtype = NVMF_TRTYPE_TCP,
                              .subtype = NVME_NQN_NVME,
                              .portid = port.id,
                              .cntlid = kDynamicControllerId,
                              .asqsz = kMaxQueueDepth};
    const bool is_ipv6 = port.endpoint.host.find(':') != std::string::npos;
    entry.adrfam = is_ipv6 ? NVMF_ADDR_FAMILY_IP6 : NVMF_ADDR_FAMILY_IP4;
    store_text(entry.trsvcid, std::to_string(port.endpoint.port));
    store_text(entry.traddr, port.endpoint.host);
    store_text(entry.subnqn, get_subsystem_nqn(cluster_id), '\0');
    append_bytes(bytes, encode_structure(entry));
  }
  return bytes;
}

}  // namespace symblock::nvme
