// One bit of a message's fields is flipped in transit.
#include <gtest/gtest.h>

#include <cstddef>

#include "block/record.hpp"
#include "controller/replication/peer_messages.hpp"
#include "simulation/scenarios/scenario.hpp"
#include "wire/frame_checksums.hpp"
#include "wire/pool_messages.hpp"

namespace symblock::simulation {
namespace {

// Flips the lowest bit of the byte at `body_offset` in each of the next `frame_count` frames of
// `type` that carry a block.
void damage_frames(Scenario& scenario, MessageType type, size_t body_offset, int frame_count = 1,
                   const std::string& destination_host = {}) {
  scenario.add_trap([=, &scenario](const Frame& frame) mutable {
    if (match_frames(type, {}, destination_host)(frame) && frame.body.size() > kBlockSize &&
        frame_count-- > 0) {
      flip_frame_bit(scenario.get_network(), frame, 8 * (sizeof(ChecksummedHeader) + body_offset));
    }
    return false;
  });
}

TEST(DamagedFrame, WriteDoesNotReachAnotherOffset) {
  run_scenario("messenger.verify_frames", [](Scenario& scenario) {
    damage_frames(scenario, MessageType::kIoRequest, offsetof(IoRequest, offset) + 2);
    scenario.write(0);
    scenario.finish_scenario();
  });
}

TEST(DamagedFrame, MirrorDoesNotStoreARecordAtAnotherBlock) {
  run_scenario("messenger.verify_frames", [](Scenario& scenario) {
    scenario.write(0);
    scenario.wait_for_quiescence();
    damage_frames(scenario, MessageType::kMirrorRecord,
                  sizeof(MirrorRecordHeader) + offsetof(RecordHeader, first_block));
    scenario.write(0);
    scenario.destroy_node(scenario.get_home());
    scenario.finish_scenario();
  });
}

TEST(DamagedFrame, MirrorDoesNotAcknowledgeADamagedBlock) {
  run_scenario("mirror_verifies_blocks", [](Scenario& scenario) {
    scenario.write(0);
    scenario.wait_for_quiescence();
    damage_frames(scenario, MessageType::kMirrorRecord, kBlockSize);
    scenario.write(0);
    scenario.destroy_node(scenario.get_home());
    scenario.finish_scenario();
  });
}

// Flips one bit in the middle of the next packet of `kind` that carries a block.
void damage_block_in_datagram(Scenario& scenario, PacketKind kind) {
  DatagramNetwork& network = scenario.get_network().get_datagrams();
  network.set_filter([&scenario, &network, kind, is_armed = true](Datagram datagram) mutable {
    if (datagram.bytes.size() < kBlockSize ||
        load_value<PacketHeader>(datagram.bytes.data()).kind != kind ||
        !std::exchange(is_armed, false)) {
      return true;
    }
    datagram.bytes[kBlockSize / 2] ^= std::byte{1};
    scenario.get_world().schedule(10us,
                                  [&network, datagram] { network.inject_datagram(datagram); });
    return false;
  });
}

// A packet's checksum omits the block, so only the block's own can detect the damage.
TEST(DamagedFrame, BlockInADatagramIsVerifiedByItsReceiver) {
  ClusterOptions options = make_scenario_options();
  options.datagrams = {};
  const auto warm_up_links = [](Scenario& scenario) {
    for (int count = 0; count < 8; ++count) {
      scenario.write(0);
      scenario.run_for(kShortDelay);
    }
  };
  for (const PacketKind kind : {PacketKind::kRequest, PacketKind::kReply}) {
    const auto script = [&](Scenario& scenario) {
      warm_up_links(scenario);
      damage_block_in_datagram(scenario, kind);
      scenario.write(0);
      scenario.read(0);
      Scenario::require(scenario.get_host(0).get_client().get_metrics().checksum_failure_count == 1,
                        "one checksum failure");
      scenario.finish_scenario();
    };
    run_scenario({}, script, options);
  }
  const auto script = [&](Scenario& scenario) {
    warm_up_links(scenario);
    damage_block_in_datagram(scenario, PacketKind::kSegment);
    scenario.write(0);
    scenario.destroy_node(scenario.get_home());
    scenario.finish_scenario();
  };
  run_scenario("mirror_verifies_blocks", script, options);
}

TEST(DamagedFrame, PoolDoesNotStoreARecordAtAnotherBlock) {
  run_scenario("messenger.verify_frames", [](Scenario& scenario) {
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    damage_frames(scenario, MessageType::kPoolWrite,
                  sizeof(PoolWriteRequest) + offsetof(RecordHeader, first_block), 2);
    scenario.write(0);
    scenario.empty_caches();
    scenario.finish_scenario();
  });
}

TEST(DamagedFrame, HomeDoesNotCacheADamagedBlockFromThePool) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.write(0);
    scenario.empty_caches();
    damage_frames(scenario, MessageType::kPoolReply, kBlockSize);
    scenario.read(1);
    scenario.finish_scenario();
  });
}

TEST(DamagedFrame, LongTrimSkipsNoExtentWithData) {
  run_scenario("messenger.verify_frames", [](Scenario& scenario) {
    constexpr uint64_t kExtentCount = kMaxRequestSize / kExtentSize + 2;
    for (uint64_t extent = 0; extent < kExtentCount; ++extent) {
      scenario.write(0, extent * kBlocksPerExtent);
    }
    // The last entry of the list then names the preceding extent.
    damage_frames(scenario, MessageType::kIoReply,
                  sizeof(IoReply) + (kExtentCount + 1) * sizeof(uint32_t), 1,
                  scenario.get_host(0).get_name());
    scenario.wait_for(scenario.submit(0, RequestType::kTrim, 0, kExtentCount * kBlocksPerExtent));
    scenario.finish_scenario();
  });
}

TEST(DamagedFrame, ReadIsRepeatedUntilItsReplyArrivesIntact) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.write(0);
    damage_frames(scenario, MessageType::kIoReply, kBlockSize, 6);
    scenario.read(0);
    scenario.finish_scenario();
  });
}

}  // namespace
}  // namespace symblock::simulation
