// The input is what a host sends on two NVMe/TCP connections, in turns that start with a
// TurnHeader.
#include "fuzz/fuzz_target.hpp"
#include "fuzz/raw_stream.hpp"
#include "nvme/target.hpp"
#include "simulation/engine/process.hpp"
#include "simulation/engine/world.hpp"
#include "unit/nvme/host_pdus.hpp"

namespace symblock::fuzz {
namespace {

struct TurnHeader {
  uint16_t connection_index = 0;
  uint16_t size = 0;
};

ByteVector encode_session(const std::string& subsystem_nqn, uint8_t digest_flags) {
  ByteVector input;
  const auto add_turn = [&input](uint16_t connection_index, const ByteVector& bytes) {
    append_value(input, TurnHeader{connection_index, static_cast<uint16_t>(bytes.size())});
    append_bytes(input, bytes);
  };
  for (const uint16_t index : {0, 1}) {
    add_turn(index, nvme::encode_pdu(nvme::PduType::kInitializeRequest,
                                     nvme::InitializeHeader{.digest_flags = digest_flags}));
  }
  add_turn(0, nvme::encode_connect({.subsystem_nqn = subsystem_nqn}, digest_flags));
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
    add_turn(0, nvme::encode_capsule(command, digest_flags));
  }
  add_turn(1,
           nvme::encode_connect({.subsystem_nqn = subsystem_nqn, .controller_id = 1, .queue_id = 1},
                                digest_flags));
  add_turn(1, nvme::encode_pdu(nvme::PduType::kHostData, nvme::DataHeader(), ByteVector(8),
                               digest_flags));
  return input;
}

}  // namespace

bool run_input(ByteSpan input) {
  simulation::World world;
  simulation::Process target_process(world, "target");
  Reactor& target_reactor = target_process.add_reactor();
  nvme::HostView view{.ports = {{1, {"127.0.0.1", 4420}}}};
  nvme::Target target(
      target_reactor,
      {.cluster_id = 1, .find_host = [&view](const auto&, const auto&) { return view; }});
  const Endpoint endpoint{"target", 4420};
  const auto listener =
      target_reactor.listen(endpoint, std::bind_front(&nvme::Target::accept_connection, &target))
          .value();
  simulation::Process host_process(world, "host");
  Reactor& host_reactor = host_process.add_reactor();
  std::array<RawStream, 2> streams{RawStream(host_reactor, endpoint),
                                   RawStream(host_reactor, endpoint)};
  while (const auto turn = consume_value<TurnHeader>(input)) {
    streams[turn->connection_index % streams.size()].send(consume_bytes(input, turn->size));
    view.namespaces[1].size += kBlockSize;
    target_reactor.post([&target] { target.refresh_views(); });
    world.run_for(std::chrono::milliseconds(100));
  }
  world.run_for(std::chrono::seconds(15));
  return streams[0].get_received_size() > NVME_IDENTIFY_DATA_SIZE;
}

std::vector<ByteVector> generate_seeds() {
  return {encode_session(get_subsystem_nqn(1), 0),
          encode_session(get_subsystem_nqn(1), nvme::kBothDigests),
          encode_session(NVME_DISC_SUBSYS_NAME, 0)};
}

}  // namespace symblock::fuzz
