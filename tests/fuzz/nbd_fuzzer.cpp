// The input is everything that a client sends to the NBD server.
#include <algorithm>

#include "base/byte_string.hpp"
#include "fuzz/fuzz_target.hpp"
#include "fuzz/raw_stream.hpp"
#include "nbd/nbd_server.hpp"
#include "nbd/protocol.hpp"
#include "unit/client/fake_cluster.hpp"

namespace symblock::fuzz {
namespace {

// Crosses an extent, and keeps the largest request cheap.
constexpr uint64_t kVolumeSize = kExtentSize + 8 * kBlockSize;

ByteVector encode_option(uint32_t option, ByteSpan data = {}) {
  ByteVector bytes =
      pack_values(nbd::OptionHeader{nbd::kOptionMagic, option, static_cast<uint32_t>(data.size())});
  append_bytes(bytes, data);
  return bytes;
}

ByteVector encode_string(std::string_view text) {
  ByteVector bytes = pack_values(nbd::Uint32(text.size()));
  append_bytes(bytes, as_byte_span(text));
  return bytes;
}

ByteVector concatenate_bytes(std::initializer_list<ByteVector> parts) {
  ByteVector bytes;
  for (const ByteVector& part : parts) append_bytes(bytes, part);
  return bytes;
}

ByteVector encode_command(uint16_t command, uint64_t offset, uint32_t length) {
  return pack_values(nbd::RequestHeader{nbd::kRequestMagic, 0, command, offset, offset, length});
}

}  // namespace

bool run_input(ByteSpan input) {
  simulation::World world;
  fake::Cluster cluster(world, 1);
  cluster.create_volume("volume", kVolumeSize);
  simulation::Process agent(world, "agent");
  MapStore store;
  NbdServer server(store, {.cluster_id = fake::kClusterId,
                           .control_endpoints = cluster.get_control_endpoints(),
                           .owner_name = "agent"});
  const auto worker = server.add_worker(agent.add_reactor());
  const Endpoint endpoint{"agent", 1};
  SYMBLOCK_CHECK(worker->listen(endpoint));
  simulation::Process guest(world, "127.0.0.1");
  Reactor& reactor = guest.add_reactor();
  RawStream client(reactor, endpoint);
  // The server refuses writes that precede the end of the handshake.
  const auto first_command =
      std::ranges::search(input, pack_values(nbd::Uint32(nbd::kRequestMagic))).begin();
  for (const ByteSpan part :
       {ByteSpan(input.begin(), first_command), ByteSpan(first_command, input.end())}) {
    client.send(part);
    world.run_for(std::chrono::milliseconds(50));
  }
  return !cluster.requests.empty() && client.get_received_size() > kBlockSize;
}

std::vector<ByteVector> generate_seeds() {
  const ByteVector flags = pack_values(nbd::Uint32(nbd::kHandshakeFixedNewstyle));
  const ByteVector name = encode_string("volume");
  const ByteVector export_request =
      concatenate_bytes({name, pack_values(nbd::Uint16(1), nbd::Uint16(nbd::kInfoBlockSize))});
  const ByteVector context_request =
      concatenate_bytes({name, pack_values(nbd::Uint32(1)), encode_string("base:allocation")});
  const ByteVector commands = concatenate_bytes(
      {encode_command(nbd::kCommandWrite, kExtentSize - kSectorSize, kSectorSize),
       ByteVector(kSectorSize), encode_command(nbd::kCommandRead, 0, kBlockSize),
       encode_command(nbd::kCommandFlush, 0, 0), encode_command(nbd::kCommandTrim, 0, kBlockSize),
       encode_command(nbd::kCommandWriteZeroes, kExtentSize - kSectorSize, 2 * kBlockSize),
       encode_command(nbd::kCommandBlockStatus, 0, kVolumeSize)});
  return {concatenate_bytes({flags, encode_option(nbd::kOptionExportName, as_byte_span("volume")),
                             commands, encode_command(nbd::kCommandDisconnect, 0, 0)}),
          concatenate_bytes({flags, encode_option(nbd::kOptionList),
                             encode_option(nbd::kOptionInfo, export_request),
                             encode_option(nbd::kOptionStructuredReply),
                             encode_option(nbd::kOptionListMetaContext, context_request),
                             encode_option(nbd::kOptionSetMetaContext, context_request),
                             encode_option(nbd::kOptionGo, export_request), commands})};
}

}  // namespace symblock::fuzz
