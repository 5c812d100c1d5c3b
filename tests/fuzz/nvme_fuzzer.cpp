// The input is what a host sends on two NVMe/TCP connections, in turns that start with a
// TurnHeader.
#include "fuzz/fuzz_target.hpp"
#include "fuzz/raw_stream.hpp"
#include "map/catalog_transitions.hpp"
#include "unit/nvme/fake_gateway.hpp"
#include "unit/nvme/host_pdus.hpp"

namespace symblock::fuzz {
namespace {

// What the cluster does after a turn.
enum class ClusterEvent : uint8_t { kNone, kResize, kChallenge, kRegrant, kSessionClose };

struct TurnHeader {
  uint8_t connection_index = 0;
  ClusterEvent event{};
  uint16_t size = 0;
};

class SeedBuilder {
 public:
  SeedBuilder(const std::string& subsystem_nqn, const std::string& host_nqn, uint8_t digest_flags)
      : digest_flags_(digest_flags) {
    for (const uint8_t index : {0, 1}) {
      add_turn(index, nvme::encode_pdu(nvme::PduType::kInitializeRequest,
                                       nvme::InitializeHeader{.digest_flags = digest_flags}));
    }
    add_turn(0, nvme::encode_connect({subsystem_nqn, host_nqn}, digest_flags));
  }

  void add_turn(uint8_t connection_index, const ByteVector& bytes, ClusterEvent event = {}) {
    append_value(input, TurnHeader{connection_index, event, static_cast<uint16_t>(bytes.size())});
    append_bytes(input, bytes);
  }

  void add_command(uint8_t connection_index, const nvme::Command& command, ByteSpan data = {},
                   ClusterEvent event = {}) {
    add_turn(connection_index, nvme::encode_capsule(command, digest_flags_, data), event);
  }

  ByteVector input;

 private:
  uint8_t digest_flags_;
};

ByteVector encode_session(const std::string& subsystem_nqn, uint8_t digest_flags) {
  SeedBuilder seed(subsystem_nqn, "nqn.host", digest_flags);
  for (const nvme::Command& command :
       std::vector<nvme::Command>{nvme::make_set_configuration(1),
                                  nvme::make_identify(NVME_IDENTIFY_CNS_CTRL),
                                  nvme::make_identify(NVME_IDENTIFY_CNS_NS, 1),
                                  {.opcode = nvme_admin_set_features,
                                   .dword10 = NVME_FEAT_FID_ASYNC_EVENT,
                                   .dword11 = UINT32_MAX},
                                  {.opcode = nvme_admin_async_event},
                                  nvme::make_get_log_page(NVME_LOG_LID_CHANGED_NS, 64),
                                  nvme::make_get_log_page(NVME_LOG_LID_DISCOVER, 2048)}) {
    seed.add_command(0, command, {}, ClusterEvent::kResize);
  }
  seed.add_turn(1, nvme::encode_connect({subsystem_nqn, "nqn.host", 1, 1}, digest_flags));
  const ByteVector sector(kSectorSize);
  seed.add_command(1, nvme::make_capsule_write(1, 0, kSectorSize), sector,
                   ClusterEvent::kChallenge);
  seed.add_command(0, {.opcode = nvme_admin_async_event});
  seed.add_command(1, nvme::make_transfer(nvme_cmd_write, 1, 0, 2 * kSectorSize));
  for (const uint32_t offset : {0U, kSectorSize}) {
    const nvme::DataHeader header{.transfer_tag = 1, .offset = offset, .length = kSectorSize};
    seed.add_turn(1, nvme::encode_pdu(nvme::PduType::kHostData, header, sector, digest_flags));
  }
  seed.add_command(1, nvme::make_deallocation(1, 1), get_value_bytes(nvme_dsm_range{0, 9, 3}));
  seed.add_command(1, nvme::make_transfer(nvme_cmd_write_zeroes, 1, 0, kSectorSize));
  seed.add_command(1, {.opcode = nvme_cmd_flush, .namespace_id = 1}, {}, ClusterEvent::kRegrant);
  seed.add_command(1, nvme::make_transfer(nvme_cmd_read, 2, 0, 2 * kBlockSize));
  seed.add_command(1, nvme::make_transfer(nvme_cmd_write, 2, 0, kBlockSize), {},
                   ClusterEvent::kSessionClose);
  return seed.input;
}

ByteVector encode_authentication() {
  SeedBuilder seed(get_subsystem_nqn(fake::kClusterId), "nqn.secure", 0);
  for (const ByteVector& message : {nvme::encode_chap_negotiation(), nvme::encode_chap_reply(2)}) {
    seed.add_command(0, nvme::make_authentication(nvme_fabrics_type_auth_send, message.size()),
                     message);
    seed.add_command(0, nvme::make_authentication(nvme_fabrics_type_auth_receive, 4096));
  }
  return seed.input;
}

void apply_event(ClusterEvent event, MapEditor& editor) {
  const std::array names{std::string("first")};
  if (event == ClusterEvent::kResize) {
    SYMBLOCK_CHECK(
        resize_volume(editor, names[0], editor.get_map().find_volume(names[0])->size + kBlockSize));
  } else if (event == ClusterEvent::kRegrant) {
    SYMBLOCK_CHECK(revoke_volumes(editor, "host", names) &&
                   grant_volumes(editor, "host", names, GrantMode::kExclusive));
  } else if (event == ClusterEvent::kSessionClose) {
    close_sessions(editor, [](const Session&) { return true; });
  }
}

}  // namespace

bool run_input(ByteSpan input) {
  // Crosses an extent, and keeps the largest request cheap.
  nvme::FakeGateway fake_gateway(kExtentSize + 8 * kBlockSize);
  simulation::World& world = fake_gateway.world;
  fake::Cluster& cluster = fake_gateway.cluster;
  std::array<RawStream, 2> streams{RawStream(fake_gateway.host_reactor, fake_gateway.endpoint),
                                   RawStream(fake_gateway.host_reactor, fake_gateway.endpoint)};
  bool is_challenging = false;
  cluster.choose_status = [&](fake::ReceivedRequest& request) -> std::optional<IoStatus> {
    if (!is_challenging || !is_mutation(request.header.operation) ||
        request.confirmation_count != 0) {
      return IoStatus::kOk;
    }
    cluster.challenge(request);
    return std::nullopt;
  };
  while (const auto turn = consume_value<TurnHeader>(input)) {
    is_challenging = turn->event == ClusterEvent::kChallenge;
    streams[turn->connection_index % streams.size()].send(consume_bytes(input, turn->size));
    world.run_for(std::chrono::milliseconds(50));
    fake_gateway.edit_map(std::bind_front(apply_event, turn->event));
  }
  world.run_for(std::chrono::seconds(15));
  // A seed that connects an I/O queue must also get the data of its read.
  return streams[0].get_received_size() > NVME_IDENTIFY_DATA_SIZE &&
         (cluster.requests.empty() || streams[1].get_received_size() > 2 * size_t{kBlockSize});
}

std::vector<ByteVector> generate_seeds() {
  return {encode_session(get_subsystem_nqn(fake::kClusterId), 0),
          encode_session(get_subsystem_nqn(fake::kClusterId), nvme::kBothDigests),
          encode_session(NVME_DISC_SUBSYS_NAME, 0), encode_authentication()};
}

}  // namespace symblock::fuzz
