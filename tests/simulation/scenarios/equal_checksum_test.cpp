// Damage in transit that leaves every CRC32C valid. The hosts' blocks all have the same one.
#include <gtest/gtest.h>

#include "base/test_hooks.hpp"
#include "block/record.hpp"
#include "simulation/scenarios/scenario.hpp"
#include "wire/datagram_packet.hpp"

namespace symblock::simulation {
namespace {

constexpr uint64_t kFrameBlockCount = 16;

// Applies `edit` to the bodies of the next `frame_count` frames of `type` with kFrameBlockCount
// blocks.
void edit_frames(Scenario& scenario, MessageType type, void (*edit)(MutableByteSpan),
                 int frame_count = 1) {
  scenario.add_trap([=, &scenario](const Frame& frame) mutable {
    if (frame.header.type != type || frame.body.size() < kFrameBlockCount * kBlockSize ||
        frame_count-- <= 0) {
      return false;
    }
    ByteVector body(frame.body.begin(), frame.body.end());
    edit(body);
    std::vector<size_t> distances;
    for (size_t bit = 0; bit < 8 * body.size(); ++bit) {
      if (((body[bit / 8] ^ frame.body[bit / 8]) >> bit % 8 & std::byte{1}) != std::byte{0}) {
        distances.push_back(8 * (body.size() + frame.trailing_size) - 1 - bit);
      }
    }
    scenario.get_network().flip_bits(frame.stream.id, std::move(distances));
    return false;
  });
}

void exchange_last_blocks(MutableByteSpan body) {
  std::ranges::swap_ranges(body.last(kBlockSize), body.last(2 * kBlockSize).first(kBlockSize));
}

void invert_late_checksum(MutableByteSpan body) {
  std::byte* checksum = body.last(kFrameBlockCount * kBlockSize + 2 * sizeof(uint32_t)).data();
  store_value(checksum, ~load_value<uint32_t>(checksum));
}

// Adds the generator polynomial of CRC32C.
void add_polynomial(MutableByteSpan bytes) {
  std::byte* word = bytes.last(kSectorSize).data();
  store_value(word, load_value<uint64_t>(word) ^ 0x1'05ec'76f1U);
}

void read_blocks(Scenario& scenario) {
  scenario.wait_for(scenario.submit(1, RequestType::kRead, 0, kFrameBlockCount));
}

// Writes with one damaged mirror record, and then destroys the home.
void write_to_mirror(Scenario& scenario, void (*edit)(MutableByteSpan)) {
  scenario.write(0, 0);
  scenario.wait_for_quiescence();
  edit_frames(scenario, MessageType::kMirrorRecord, edit);
  scenario.write(0, 0, kFrameBlockCount);
  scenario.destroy_node(scenario.get_home(0));
  read_blocks(scenario);
  scenario.finish_scenario();
}

TEST(EqualChecksums, BlocksAreNotExchangedInAnyFrame) {
  for (const MessageType type : {MessageType::kIoRequest, MessageType::kPoolWrite,
                                 MessageType::kPoolReply, MessageType::kIoReply}) {
    SCOPED_TRACE(static_cast<int>(type));
    const auto script = [type](Scenario& scenario) {
      if (type == MessageType::kPoolWrite) scenario.use_new_volume(WritePolicy::kWriteThrough);
      scenario.write(0, 0);
      edit_frames(scenario, type, exchange_last_blocks, type == MessageType::kPoolWrite ? 2 : 1);
      scenario.write(0, 0, kFrameBlockCount);
      scenario.empty_caches();
      read_blocks(scenario);
      scenario.finish_scenario();
    };
    run_scenario("messenger.hash_blocks", script);
  }
  run_scenario("messenger.hash_blocks",
               [](Scenario& scenario) { write_to_mirror(scenario, exchange_last_blocks); });
}

TEST(EqualChecksums, BlockIsNotReplacedInADatagram) {
  ClusterOptions options = make_scenario_options();
  options.datagrams = {};
  for (const PacketKind kind : {PacketKind::kRequest, PacketKind::kReply}) {
    const auto script = [kind](Scenario& scenario) {
      for (int count = 0; count < 8; ++count) {
        scenario.write(0);
        scenario.run_for(kShortDelay);
      }
      DatagramNetwork& network = scenario.get_network().get_datagrams();
      network.set_filter([&scenario, &network, kind, is_armed = true](Datagram datagram) mutable {
        if (datagram.bytes.size() < kBlockSize ||
            load_value<PacketHeader>(datagram.bytes.data()).kind != kind ||
            !std::exchange(is_armed, false)) {
          return true;
        }
        add_polynomial(datagram.bytes);
        scenario.get_world().schedule(10us,
                                      [&network, datagram] { network.inject_datagram(datagram); });
        return false;
      });
      scenario.write(0);
      scenario.read(0);
      scenario.finish_scenario();
    };
    run_scenario("messenger.hash_blocks", script, options);
  }
}

TEST(InvertedChecksum, IsNoMarkOfDamage) {
  const auto script = [](Scenario& scenario) { write_to_mirror(scenario, invert_late_checksum); };
  run_scenario("messenger.verify_frames", script);

  // As from a home of 0.4.0, whose frame's checksum omits that word.
  missing_rule = "messenger.hash_blocks";
  masking_rule = "messenger.verify_frames";
  run_scenario("mirror_confirms_marks", script);
  missing_rule = masking_rule = {};
}

}  // namespace
}  // namespace symblock::simulation
