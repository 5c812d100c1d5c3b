#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/test_hooks.hpp"
#include "map/volume_limits.hpp"
#include "unit/vhost/simulated_agent.hpp"

namespace symblock::vhost {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr uint64_t kEventIndexFeature = make_feature(VIRTIO_RING_F_EVENT_IDX);

class VhostConnectionTest : public testing::Test {
 protected:
  void TearDown() override { test_hooks.disabled_rule = {}; }

  void reconnect(uint64_t features = make_feature(VIRTIO_BLK_F_FLUSH)) {
    socket.emplace(agent.connect());
    guest.start_queue(*socket, features);
    agent.world.run_for(std::chrono::milliseconds(200));
  }

  void add_write(uint16_t slot, uint32_t length = kBlockSize) {
    store_bytes(guest.get_buffer(slot, length).data(), fake::make_pattern(length, slot));
    guest.add_request(slot, VIRTIO_BLK_T_OUT, uint64_t{slot} * length, length);
    agent.settle();
  }

  // Slot 1 of three writes finishes before the connection ends.
  void interrupt_writes(uint64_t features = 0) {
    guest.set_ring_indices(UINT16_MAX - 1);
    reconnect(features);
    agent.cluster.choose_status = fake::hold_request;
    for (uint16_t slot = 0; slot < 3; ++slot) add_write(slot);
    agent.cluster.answer(agent.cluster.requests.at(1));
    agent.settle();
    socket.reset();
    agent.settle();
    agent.cluster.answer_all();
    agent.settle();
    ASSERT_THAT(guest.list_used_slots(), ElementsAre(1));
  }

  // Returns whether a write was applied that was challenged after the front end's unnoticed close.
  bool is_write_of_closed_connection_applied() {
    reconnect();
    agent.cluster.choose_status = fake::hold_request;
    add_write(0);
    agent.delivers_events = false;
    socket.reset();
    agent.cluster.choose_status = {};
    agent.cluster.challenge(agent.cluster.requests.at(0));
    agent.settle();
    return agent.cluster.read_bytes(agent.volume_id, 0, kBlockSize) != ByteVector(kBlockSize);
  }

  void store_inflight_entry(uint16_t slot, InflightEntry entry) const {
    const size_t offset = InflightTable::compute_file_size(0) + 4 * sizeof entry * slot;
    ASSERT_EQ(pwrite(guest.get_file(ScriptedGuest::File::kInflight).get(), &entry, sizeof entry,
                     static_cast<off_t>(offset)),
              sizeof entry);
  }

  // The destination gets the guest's memory, and a new in-flight table.
  void connect_destination(uint64_t features = 0) {
    for (uint16_t slot = 0; slot < ScriptedGuest::kSlotCount; ++slot) {
      store_inflight_entry(slot, slot == 0 ? kEntryUnstarted : kEntryFree);
    }
    reconnect(features);
  }

  // Another guest of the volume has begun to write.
  void record_other_guest() {
    agent.cluster.edit_map([&](MapEditor& editor) {
      Volume volume = *editor.get_map().find_volume(agent.volume_id);
      volume.newest_guest = {2, editor.get_map().version, volume.newest_guest.version};
      editor.put_volume(volume);
    });
    agent.settle();
  }

  // Returns whether a write is executed that the guest has added while it had no connection.
  bool is_write_inherited_after_other_guest() {
    socket.reset();
    agent.settle();
    add_write(0);
    record_other_guest();
    reconnect();
    return guest.get_used_index() == 1;
  }

  void send_stop() const {
    ASSERT_TRUE(socket->send_message(MessageCode::kGetRingBase, 0, get_value_bytes(RingState{})));
  }

  // The last of three writes has no memory yet when the stop arrives.
  void stop_with_untaken_write() {
    reconnect();
    agent.cluster.choose_status = fake::hold_request;
    for (uint16_t slot = 0; slot < 3; ++slot) add_write(slot, 128 << 10);
    send_stop();
    agent.settle();
    agent.cluster.answer_all();
    ASSERT_TRUE(agent.world.run_until([&] { return socket->receive_message()->has_value(); }));
  }

  SimulatedAgent agent{{.max_connection_bytes = 256 << 10}};
  ScriptedGuest guest{agent.volume_id};
  std::optional<MessageSocket> socket;
};

TEST_F(VhostConnectionTest, ReconnectionRepeatsExactlyTheUnfinishedRequests) {
  interrupt_writes(kEventIndexFeature);
  add_write(3);
  reconnect(kEventIndexFeature);
  EXPECT_THAT(guest.list_used_slots(), UnorderedElementsAre(0, 1, 2, 3));
}

TEST_F(VhostConnectionTest, WriteThatFinishesAfterItsConnectionIsNotRepeated) {
  reconnect();
  agent.cluster.choose_status = fake::hold_request;
  add_write(0);
  reconnect();
  EXPECT_THAT(guest.list_used_slots(), IsEmpty());
  agent.cluster.answer_all();
  agent.settle();
  EXPECT_THAT(guest.list_used_slots(), ElementsAre(0));
  EXPECT_EQ(agent.cluster.requests.size(), 1);
}

TEST_F(VhostConnectionTest, ReconnectionEndsTheRetentionOfItsPredecessor) {
  const auto count_retentions = [this] {
    const MapPointer map = agent.cluster.get_map();
    size_t count = 0;
    for (const auto& [id, attachment] : *map->attachments) count += attachment.retentions.size();
    return count;
  };
  interrupt_writes();
  EXPECT_EQ(count_retentions(), 1);
  reconnect();
  agent.world.run_for(std::chrono::seconds(3));
  EXPECT_EQ(agent.cluster.get_map()->attachments->size(), 2);
  EXPECT_EQ(count_retentions(), 1);
}

TEST_F(VhostConnectionTest, DroppedWriteOfAClosedConnectionIsRepeated) {
  ASSERT_FALSE(is_write_of_closed_connection_applied());
  agent.delivers_events = true;
  reconnect();
  EXPECT_EQ(agent.cluster.read_bytes(agent.volume_id, 0, kBlockSize),
            fake::make_pattern(kBlockSize, 0));
}

TEST_F(VhostConnectionTest, WriteThatFailsAfterItsConnectionIsReportedAsFailed) {
  reconnect();
  agent.cluster.choose_status = fake::hold_request;
  add_write(0);
  socket.reset();
  agent.settle();
  agent.cluster.answer(agent.cluster.requests.at(0), IoStatus::kNoSpace);
  reconnect();
  EXPECT_THAT(guest.list_used_slots(), ElementsAre(0));
  EXPECT_EQ(guest.get_memory()[ScriptedGuest::kStatusAddress], std::byte{VIRTIO_BLK_S_IOERR});
}

// An agent of 0.4.0 clears the used ring's flags, and may then take other writes at the same heads.
TEST_F(VhostConnectionTest, ReceiptsAreIgnoredAfterAnAgentThatDoesNotUpdateThem) {
  interrupt_writes();
  store_value(&guest.get_memory()[ScriptedGuest::kUsedAddress], uint16_t{0});
  reconnect();
  EXPECT_EQ(agent.cluster.requests.size(), 5);
}

TEST_F(VhostConnectionTest, WithoutRecoveryAReconnectionLosesARequest) {
  test_hooks.disabled_rule = "vhost.recover_inflight_requests";
  interrupt_writes();
  reconnect();
  EXPECT_THAT(guest.list_used_slots(), ElementsAre(1, 1, 2));
}

TEST_F(VhostConnectionTest, GuestThatWasMigratedAfterACrashIsRefused) {
  interrupt_writes();
  for (const uint64_t features : {uint64_t{0}, kEventIndexFeature}) {
    connect_destination(features);
    EXPECT_TRUE(socket->is_closed_by_peer());
    EXPECT_THAT(guest.list_used_slots(), ElementsAre(1));
  }
}

TEST_F(VhostConnectionTest, WithoutTheRefusalAMigrationAfterACrashRepeatsAFinishedWrite) {
  test_hooks.disabled_rule = "vhost.refuse_foreign_requests";
  interrupt_writes();
  connect_destination();
  EXPECT_THAT(guest.list_used_slots(), ElementsAre(1, 1, 2));
}

TEST_F(VhostConnectionTest, MigratedWriteThatTheSourceCanStillExecuteIsRefused) {
  reconnect(kEventIndexFeature);
  socket.reset();
  agent.settle();
  add_write(0);
  connect_destination(kEventIndexFeature);
  EXPECT_TRUE(socket->is_closed_by_peer());
  EXPECT_THAT(guest.list_used_slots(), IsEmpty());
}

TEST_F(VhostConnectionTest, InheritedWriteIsRefusedAfterAnotherGuestsFirstWrite) {
  reconnect();
  EXPECT_FALSE(is_write_inherited_after_other_guest());
  reconnect();
  EXPECT_TRUE(socket->is_closed_by_peer());
  EXPECT_THAT(agent.cluster.requests, IsEmpty());
}

TEST_F(VhostConnectionTest, WithoutTheSuccessorCheckAnInheritedWriteIsExecuted) {
  test_hooks.disabled_rule = "vhost.refuse_inherited_writes";
  reconnect();
  EXPECT_TRUE(is_write_inherited_after_other_guest());
}

TEST_F(VhostConnectionTest, GuestThatWroteDuringTheConnectionIsNoSuccessor) {
  reconnect();
  record_other_guest();
  add_write(0);  // Its record brings the agent the other guest's.
  agent.world.run_for(std::chrono::milliseconds(200));
  socket.reset();
  agent.settle();
  add_write(1);
  reconnect();
  EXPECT_THAT(guest.list_used_slots(), ElementsAre(0, 1));
}

TEST_F(VhostConnectionTest, InheritedReadIsExecutedAfterAnotherGuestsFirstWrite) {
  guest.add_request(0, VIRTIO_BLK_T_IN, 0, kBlockSize);
  record_other_guest();
  reconnect();
  add_write(1);
  EXPECT_THAT(guest.list_used_slots(), ElementsAre(0, 1));
}

TEST_F(VhostConnectionTest, GuestThatWroteBeforeAnInheritedReadFinishedIsNoSuccessor) {
  guest.add_request(0, VIRTIO_BLK_T_IN, 0, kBlockSize);
  record_other_guest();
  agent.cluster.choose_status = fake::hold_request;
  reconnect();
  agent.cluster.choose_status = {};
  agent.cluster.answer_all();
  agent.world.run_for(std::chrono::milliseconds(200));
  socket.reset();
  agent.settle();
  add_write(1);
  reconnect();
  EXPECT_THAT(guest.list_used_slots(), ElementsAre(0, 1));
}

TEST_F(VhostConnectionTest, DelayedInheritedWriteIsDroppedAfterAnotherGuestsFirstWrite) {
  add_write(0);
  agent.cluster.choose_status = fake::hold_request;
  reconnect();
  record_other_guest();
  agent.cluster.choose_status = {};
  agent.cluster.challenge(agent.cluster.requests.at(0));
  agent.settle();
  EXPECT_TRUE(socket->is_closed_by_peer());
  EXPECT_EQ(agent.cluster.read_bytes(agent.volume_id, 0, kBlockSize), ByteVector(kBlockSize));
}

TEST_F(VhostConnectionTest, StopEmptiesTheRingAndAdmitsADestination) {
  stop_with_untaken_write();
  EXPECT_THAT(guest.list_used_slots(), UnorderedElementsAre(0, 1, 2));
  add_write(3);  // The guest can resume before the destination's agent has started the queue.
  connect_destination();
  EXPECT_THAT(guest.list_used_slots(), UnorderedElementsAre(0, 1, 2, 3));
}

TEST_F(VhostConnectionTest, WithoutDrainingAStopLeavesAWriteInTheRing) {
  test_hooks.disabled_rule = "vhost.drain_at_stop";
  stop_with_untaken_write();
  EXPECT_THAT(guest.list_used_slots(), UnorderedElementsAre(0, 1));
}

TEST_F(VhostConnectionTest, CrashAroundAPublicationRepeatsOnlyTheUnpublishedRequest) {
  guest.set_ring_indices(UINT16_MAX);
  reconnect();
  add_write(0);
  socket.reset();
  agent.settle();
  add_write(1);
  store_inflight_entry(0, kEntryUsed | UINT16_MAX);
  store_inflight_entry(1, kEntryUsed | 0);
  reconnect();
  EXPECT_THAT(guest.list_used_slots(), ElementsAre(0, 1));
}

TEST_F(VhostConnectionTest, ChallengedWriteOfAnOpenConnectionIsConfirmed) {
  reconnect();
  agent.cluster.choose_status = fake::hold_request;
  add_write(0);
  agent.cluster.choose_status = {};
  agent.cluster.challenge(agent.cluster.requests.at(0));
  agent.settle();
  EXPECT_THAT(guest.list_used_slots(), ElementsAre(0));
}

TEST_F(VhostConnectionTest, ChallengedWriteOfAClosedConnectionIsDropped) {
  EXPECT_FALSE(is_write_of_closed_connection_applied());
}

TEST_F(VhostConnectionTest, WithoutTheProbeAClosedConnectionsWriteIsApplied) {
  test_hooks.disabled_rule = "vhost.probe_front_end";
  EXPECT_TRUE(is_write_of_closed_connection_applied());
}

TEST_F(VhostConnectionTest, EachConnectionIsAnotherWriter) {
  interrupt_writes();
  reconnect();
  add_write(3);
  EXPECT_NE(agent.cluster.requests.front().header.writer_id,
            agent.cluster.requests.back().header.writer_id);
}

TEST_F(VhostConnectionTest, RepeatedWriteHasTheDataOfItsStart) {
  reconnect();
  agent.cluster.choose_status = fake::hold_request;
  add_write(0);
  std::ranges::fill(guest.get_buffer(0, kBlockSize), std::byte{1});
  agent.cluster.choose_status = {};
  agent.cluster.answer(agent.cluster.requests.at(0), IoStatus::kRetry);
  ASSERT_TRUE(agent.world.run_until([&] { return guest.get_used_index() == 1; }));
  EXPECT_EQ(agent.cluster.read_bytes(agent.volume_id, 0, kBlockSize),
            fake::make_pattern(kBlockSize, 0));
}

TEST_F(VhostConnectionTest, StopWaitsForEarlierRequestsAndTakesNoLaterOnes) {
  reconnect();
  agent.cluster.choose_status = fake::hold_request;
  add_write(0);
  send_stop();
  agent.settle();
  add_write(1);
  EXPECT_FALSE(socket->receive_message().value());
  agent.cluster.answer_all();
  agent.settle();
  EXPECT_EQ(socket->receive_message().value().value().decode_payload<RingState>()->value, 1);
  EXPECT_THAT(guest.list_used_slots(), ElementsAre(0));
}

TEST_F(VhostConnectionTest, StopDoesNotWaitForARateLimit) {
  agent.cluster.edit_map([&](MapEditor& editor) {
    const std::vector names{editor.get_map().find_volume(agent.volume_id)->name};
    ASSERT_TRUE(set_volume_limits(editor, names, {.max_iops = 1}));
  });
  reconnect();
  add_write(0);
  EXPECT_THAT(guest.list_used_slots(), IsEmpty());
  guest.add_request(1, VIRTIO_BLK_T_OUT, 0, kBlockSize);
  send_stop();
  agent.settle();
  EXPECT_TRUE(socket->receive_message().value());
  EXPECT_THAT(guest.list_used_slots(), UnorderedElementsAre(0, 1));
}

TEST_F(VhostConnectionTest, RequestsBeyondTheMemoryLimitStayInTheRing) {
  reconnect();
  agent.cluster.choose_status = fake::hold_request;
  for (uint16_t slot = 0; slot < 4; ++slot) add_write(slot, 128 << 10);
  EXPECT_EQ(agent.cluster.requests.size(), 2);
  agent.cluster.answer_all();
  ASSERT_TRUE(agent.world.run_until([&] { return guest.get_used_index() == 4; }));
}

TEST_F(VhostConnectionTest, ClosedSessionEndsTheConnectionWithoutAStatus) {
  reconnect();
  agent.cluster.choose_status = [](auto&) { return IoStatus::kSessionClosed; };
  add_write(0);
  EXPECT_TRUE(socket->is_closed_by_peer());
  EXPECT_THAT(guest.list_used_slots(), IsEmpty());
}

TEST_F(VhostConnectionTest, DriverWithoutFlushGetsDurableWrites) {
  reconnect();
  add_write(0);
  reconnect(/*features=*/0);
  add_write(1);
  EXPECT_EQ(agent.cluster.requests.at(0).header.flags & kIoFua, 0);
  EXPECT_NE(agent.cluster.requests.at(1).header.flags & kIoFua, 0);
}

}  // namespace
}  // namespace symblock::vhost
