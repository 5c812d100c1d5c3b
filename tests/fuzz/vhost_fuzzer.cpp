// The input is a sequence of steps of a vhost-user front end and of its guest.
#include "fuzz/fuzz_target.hpp"
#include "unit/vhost/simulated_agent.hpp"

namespace symblock::fuzz {
namespace {

using vhost::MessageCode;
using vhost::ScriptedGuest;
using File = ScriptedGuest::File;

constexpr size_t kMaxStepCount = 64;

enum class Action : uint8_t {
  kSendMessage,    // With `value` as its code.
  kSendBytes,      // Without a header.
  kWriteMemory,    // At the guest address `value`.
  kWriteInflight,  // At the offset `value` of the in-flight table.
  kRunAgent,
  kToggleReplies,  // The controller holds requests, or answers all of them.
  kReconnect,
  kCount,
};

// `size` bytes follow it.
struct Step {
  uint8_t action = 0;
  uint8_t file = 0;
  uint16_t flags = 0;
  uint16_t value = 0;
  uint16_t size = 0;
};

void append_step(ByteVector& input, Action action, uint16_t value = 0, ByteSpan data = {},
                 File file = File::kNone) {
  append_value(input, Step{static_cast<uint8_t>(action), static_cast<uint8_t>(file), 0, value,
                           static_cast<uint16_t>(data.size())});
  append_bytes(input, data);
}

void append_setting(ByteVector& input, const ScriptedGuest::Setting& setting) {
  append_step(input, Action::kSendMessage, static_cast<uint16_t>(setting.code), setting.payload,
              setting.file);
}

ByteVector make_seed(uint64_t features) {
  ScriptedGuest guest(1);
  ByteVector input;
  const auto append_message = [&](MessageCode code, File file, const auto&... values) {
    append_setting(input, ScriptedGuest::make_setting(code, file, values...));
  };
  const auto append_start = [&] {
    append_message(MessageCode::kSetLogBase, File::kLog,
                   vhost::FileRange{ScriptedGuest::kMemorySize / vhost::kLogPageSize / 8});
    for (const auto& setting : guest.list_start_settings(features)) append_setting(input, setting);
    append_message(MessageCode::kSetRingEnable, File::kNone, vhost::RingState{0, 1});
    append_step(input, Action::kRunAgent);
  };
  guest.add_request(0, VIRTIO_BLK_T_DISCARD, 0, sizeof(virtio_blk_discard_write_zeroes));
  store_value(guest.get_buffer(0, 16).data(), virtio_blk_discard_write_zeroes{1, 16, 0});
  guest.add_request(1, VIRTIO_BLK_T_OUT, kExtentSize - kSectorSize, kBlockSize);
  guest.add_request(2, VIRTIO_BLK_T_IN, 0, kBlockSize);
  guest.add_request(3, VIRTIO_BLK_T_FLUSH, 0, 0);
  // The first request gets an indirect table.
  const MutableByteSpan memory = guest.get_memory();
  constexpr uint64_t kIndirectAddress = ScriptedGuest::kBufferAddress + 16;
  store_bytes(&memory[kIndirectAddress], memory.first(3 * sizeof(vring_desc)));
  store_value(memory.data(),
              vring_desc{kIndirectAddress, 3 * sizeof(vring_desc), VRING_DESC_F_INDIRECT, 0});
  append_step(input, Action::kWriteMemory, 0, memory.first(kIndirectAddress + 48));

  append_message(MessageCode::kGetFeatures, File::kNone);
  append_message(MessageCode::kSetProtocolFeatures, File::kNone, vhost::kProtocolReplyAck);
  append_message(MessageCode::kGetConfig, File::kNone, vhost::ConfigHeader{0, 8}, uint64_t{0});
  append_message(MessageCode::kGetInflightDescriptor, File::kNone,
                 vhost::InflightDescription{{}, 1, ScriptedGuest::kQueueSize});
  append_message(MessageCode::kSetRingCall, File::kEvent, uint64_t{0});
  append_step(input, Action::kToggleReplies);
  append_start();
  append_step(input, Action::kReconnect);
  append_start();
  append_message(MessageCode::kGetRingBase, File::kNone, vhost::RingState{});
  append_step(input, Action::kToggleReplies);
  return input;
}

}  // namespace

bool run_input(ByteSpan input) {
  vhost::SimulatedAgent agent;
  const ScriptedGuest guest(agent.volume_id);
  std::optional<vhost::MessageSocket> socket = agent.connect();
  agent.settle();
  for (size_t count = 0; count < kMaxStepCount; ++count) {
    const auto step = consume_value<Step>(input);
    if (!step) break;
    const ByteSpan data = consume_bytes(input, step->size);
    switch (static_cast<Action>(step->action % static_cast<uint8_t>(Action::kCount))) {
      case Action::kSendMessage:
        guest.send_setting(*socket,
                           {static_cast<MessageCode>(step->value),
                            {data.begin(), data.end()},
                            static_cast<File>(step->file % (static_cast<int>(File::kLog) + 1))},
                           step->flags);
        break;
      case Action::kSendBytes:
        send(socket->get_descriptor(), data.data(), data.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
        break;
      case Action::kWriteMemory:
        store_bytes(&guest.get_memory()[step->value], data);
        break;
      case Action::kWriteInflight:
        // It fails beyond the end of the sealed file.
        std::ignore =
            pwrite(guest.get_file(File::kInflight).get(), data.data(), data.size(), step->value);
        break;
      case Action::kToggleReplies:
        if (agent.cluster.choose_status) {
          agent.cluster.answer_all();
        } else {
          agent.cluster.choose_status = fake::hold_request;
        }
        break;
      case Action::kReconnect:
        socket.emplace(agent.connect());
        break;
      default:
        agent.settle();
    }
  }
  agent.settle();
  return !socket->is_closed_by_peer() && guest.get_used_index() == ScriptedGuest::kSlotCount;
}

std::vector<ByteVector> generate_seeds() {
  return {make_seed(0), make_seed(vhost::make_feature(VIRTIO_RING_F_EVENT_IDX) |
                                  vhost::make_feature(VIRTIO_BLK_F_FLUSH) | vhost::kFeatureLogAll |
                                  vhost::kFeatureProtocolFeatures)};
}

}  // namespace symblock::fuzz
