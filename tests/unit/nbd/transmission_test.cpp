#include "map/volume_limits.hpp"
#include "nbd/negotiation.hpp"
#include "unit/nbd/nbd_fixture.hpp"

namespace symblock::nbd {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Pair;

class TransmissionTest : public NbdFixture {
 protected:
  std::string read_volume(uint64_t offset, size_t length) const {
    return convert_to_text(cluster.read_bytes(volume_id, offset, length));
  }

  // Leaves a write of 'a' unanswered at its home.
  void start_held_write(RawClient& client) {
    cluster.choose_status = fake::hold_request;
    client.send_command(kCommandWrite, 0, 512, std::string(512, 'a'));
    ASSERT_TRUE(world.run_until([&] { return !cluster.requests.empty(); }));
    cluster.choose_status = nullptr;
  }
};

TEST_F(TransmissionTest, WritesTrimsAndReadsWithInputCutAnywhere) {
  world.get_network().get_options().cut_probability = 0.9;
  RawClient& client = open_export();
  std::string expected = convert_to_text(fake::make_pattern(3 * kExtentSize, 1));
  client.send_command(kCommandWrite, 512, expected.size(), expected, kFlagFua);
  EXPECT_EQ(client.receive_simple_error(), 0U);
  client.send_command(kCommandTrim, kBlockSize, kBlockSize);
  client.send_command(kCommandWriteZeroes, 1024, 512, {}, kFlagNoHole | kFlagFastZero);
  EXPECT_EQ(client.receive_simple_error(), 0U);
  EXPECT_EQ(client.receive_simple_error(), 0U);
  expected.replace(kBlockSize - 512, kBlockSize, kBlockSize, 0).replace(512, 512, 512, 0);
  client.send_command(kCommandRead, 512, expected.size());
  EXPECT_EQ(client.receive_simple_error(), 0U);
  EXPECT_TRUE(client.receive(expected.size()) == expected);
}

TEST_F(TransmissionTest, FlushWaitsForTheClusterAndReportsItsError) {
  RawClient& client = open_export();
  cluster.choose_status = fake::hold_request;
  client.send_command(kCommandFlush, 0, 0);
  world.run_for(1s);
  ASSERT_EQ(cluster.requests.size(), 1U);
  EXPECT_EQ(cluster.requests[0].header.operation, IoOperation::kFlush);
  EXPECT_EQ(client.get_received_size(), 0U);
  cluster.answer(cluster.requests[0], IoStatus::kDataLost);
  EXPECT_EQ(client.receive_simple_error(), kErrorIo);
}

TEST_F(TransmissionTest, FuaAppliesToExactlyTheMutationThatHasIt) {
  RawClient& client = open_export();
  for (const uint16_t command : {kCommandWrite, kCommandTrim, kCommandWriteZeroes}) {
    for (const bool is_fua : {true, false}) {
      client.send_command(command, 0, kBlockSize,
                          std::string(command == kCommandWrite ? kBlockSize : 0, 'x'),
                          is_fua ? kFlagFua : 0);
      EXPECT_EQ(client.receive_simple_error(), 0U);
      EXPECT_EQ((cluster.requests.back().header.flags & kIoFua) != 0, is_fua) << command;
    }
  }
}

TEST_F(TransmissionTest, ReplyWithAWrongChecksumIsCountedAndReadAgain) {
  RawClient& client = open_export();
  cluster.corrupt_read_count = 1;
  client.send_command(kCommandRead, kBlockSize, kBlockSize);
  EXPECT_EQ(client.receive_simple_error(), 0U);
  EXPECT_EQ(client.receive(kBlockSize), std::string(kBlockSize, 0));
  testing::internal::CaptureStdout();
  world.run_for(1s);
  EXPECT_THAT(testing::internal::GetCapturedStdout(),
              HasSubstr("1 transfers failed their checksums, the last at offset 4096 of volume 1"));
  EXPECT_EQ(workers[0]->get_metrics().checksum_failure_count, 1U);
}

TEST_F(TransmissionTest, InvalidCommandsGetErrorsAndReachNoController) {
  RawClient& client = open_export();
  const auto expect_error = [&](uint16_t command, uint64_t offset, uint32_t length, uint16_t flags,
                                uint32_t error) {
    client.send_command(command, offset, length,
                        std::string(command == kCommandWrite ? length : 0, 'x'), flags);
    EXPECT_EQ(client.receive_simple_error(), error) << command << " " << offset << " " << length;
  };
  expect_error(kCommandWrite, 1, 512, 0, kErrorInvalid);
  expect_error(kCommandWrite, 0, 100, 0, kErrorInvalid);
  expect_error(kCommandWrite, 0, 0, 0, kErrorInvalid);
  expect_error(kCommandWrite, 0, 512, kFlagNoHole, kErrorInvalid);
  expect_error(kCommandWrite, 0, kMaxRequestSize + 512, 0, kErrorInvalid);
  expect_error(kCommandWrite, kVolumeSize - 512, 1024, 0, kErrorNoSpace);
  expect_error(kCommandWriteZeroes, kVolumeSize, 512, 0, kErrorNoSpace);
  expect_error(kCommandRead, kVolumeSize, 512, 0, kErrorInvalid);
  expect_error(kCommandRead, 0, UINT32_MAX, 0, kErrorInvalid);
  expect_error(kCommandRead, 0, 512, kFlagDontFragment, kErrorInvalid);
  expect_error(kCommandTrim, UINT64_MAX - 511, 1024, 0, kErrorInvalid);
  expect_error(kCommandFlush, 0, 512, 0, kErrorInvalid);
  expect_error(kCommandBlockStatus, 0, 512, 0, kErrorInvalid);
  expect_error(99, 0, 512, 0, kErrorInvalid);
  EXPECT_TRUE(cluster.requests.empty());
  client.send(std::string(sizeof(RequestHeader), 'x'));
  EXPECT_TRUE(client.wait_for_close());
}

TEST_F(TransmissionTest, StructuredRepliesCarryDataAndErrorMessages) {
  RawClient& client = open_structured_export("another export");
  client.send_command(kCommandRead, 1024, 512, {}, kFlagDontFragment);
  EXPECT_THAT(client.receive_chunk(),
              Pair(kChunkData, encode_text(Uint64(1024)) + std::string(512, 0)));
  client.send_command(kCommandRead, 7, 512);
  EXPECT_THAT(client.receive_chunk(), Pair(kChunkError, HasSubstr("offset 7")));
  client.send_command(kCommandBlockStatus, 0, 512);
  EXPECT_THAT(client.receive_chunk(), Pair(kChunkError, HasSubstr("base:allocation")));
  cluster.choose_status = [](const auto& /*request*/) { return IoStatus::kNoSpace; };
  client.send_command(kCommandTrim, 0, 512);
  EXPECT_THAT(client.receive_chunk(),
              Pair(kChunkError, encode_text(ErrorChunk{kErrorNoSpace, 16}) + "the pool is full"));
}

TEST_F(TransmissionTest, NoChunkExceedsTheAdvertisedMaximumPayload) {
  RawClient& client = open_structured_export();
  const std::string data = convert_to_text(fake::make_pattern(2 * kMaxPayloadSize + 512, 1));
  client.send_command(kCommandWrite, 512, data.size(), data);
  EXPECT_EQ(client.receive_simple_error(), 0U);
  const auto expect_chunk = [&](size_t position, uint16_t flags) {
    const auto [type, payload] = client.receive_chunk(flags);
    EXPECT_EQ(type, kChunkData);
    EXPECT_TRUE(payload ==
                encode_text(Uint64(512 + position)) + data.substr(position, kMaxPayloadSize));
  };
  client.send_command(kCommandRead, 512, data.size());
  expect_chunk(0, 0);
  expect_chunk(kMaxPayloadSize, 0);
  expect_chunk(2 * kMaxPayloadSize, kChunkDone);
  client.send_command(kCommandRead, 512, kMaxPayloadSize, {}, kFlagDontFragment);
  expect_chunk(0, kChunkDone);
  client.send_command(kCommandRead, 512, kMaxPayloadSize + 512, {}, kFlagDontFragment);
  EXPECT_THAT(client.receive_chunk(),
              Pair(kChunkError, testing::StartsWith(encode_text(Uint32(kErrorOverflow)))));
}

TEST_F(TransmissionTest, BlockStatusMergesRunsAndStaysWithinTheRequest) {
  RawClient& client = open_structured_export();
  client.send_command(kCommandWrite, kExtentSize - 512, 1024, std::string(1024, 'x'));
  EXPECT_EQ(client.receive_simple_error(), 0U);
  const std::string first = encode_text(Uint32(kAllocationContextId)) +
                            encode_text(BlockDescriptor{kExtentSize - kBlockSize - 512, 3});
  client.send_command(kCommandBlockStatus, 512, 2 * kExtentSize);
  EXPECT_THAT(client.receive_chunk(),
              Pair(kChunkBlockStatus, first + encode_text(BlockDescriptor{2 * kBlockSize, 0}) +
                                          encode_text(BlockDescriptor{kExtentSize - 3584, 3})));
  client.send_command(kCommandBlockStatus, 512, kVolumeSize - 512, {}, kFlagRequestOne);
  EXPECT_THAT(client.receive_chunk(), Pair(kChunkBlockStatus, first));
  client.send_command(kCommandBlockStatus, 512, kVolumeSize);
  EXPECT_THAT(client.receive_chunk(), Pair(kChunkError, HasSubstr("exceeds the size")));
}

TEST_F(TransmissionTest, DisconnectWaitsForOutstandingRequests) {
  RawClient& client = open_export();
  start_held_write(client);
  client.send_command(kCommandDisconnect, 0, 0);
  world.run_for(1s);
  cluster.answer_all();
  EXPECT_EQ(client.receive_simple_error(), 0U);
  EXPECT_TRUE(client.wait_for_close());
}

TEST_F(TransmissionTest, TruncatedWriteChangesNothing) {
  RawClient& client = open_export();
  client.send_command(kCommandWrite, 0, 1024, std::string(1023, 'x'));
  world.run_for(1s);
  client.close();
  world.run_for(1s);
  EXPECT_TRUE(cluster.requests.empty());
}

TEST_F(TransmissionTest, ClientThatReadsNoRepliesIsThrottled) {
  options.max_connection_bytes = 2 * kExtentSize;
  RawClient& client = open_export();
  client.set_input_paused(true);
  for (int index = 0; index < 20; ++index) client.send_command(kCommandRead, 0, kExtentSize);
  world.run_for(60s);
  EXPECT_LE(cluster.requests.size(), 3U);
  client.set_input_paused(false);
  EXPECT_TRUE(world.run_until(
      [&] { return client.get_received_size() == 20 * (sizeof(SimpleReply) + kExtentSize); }));
}

TEST_F(TransmissionTest, StalledClientCannotStarveOthers) {
  options.max_thread_bytes = kExtentSize;
  RawClient& stalled = open_export();
  RawClient& active = open_export();
  stalled.send_command(kCommandWrite, 0, kExtentSize, "x");
  world.run_for(1s);
  active.send_command(kCommandTrim, 0, kBlockSize);
  EXPECT_EQ(active.receive_simple_error(), 0U);
  EXPECT_LT(world.get_time(), options.stall_timeout);
  active.send_command(kCommandRead, 0, kExtentSize);
  EXPECT_EQ(active.receive_simple_error(), 0U);
  EXPECT_GT(world.get_time(), options.stall_timeout);
  EXPECT_TRUE(stalled.wait_for_close());
}

TEST_F(TransmissionTest, SingleBytesDoNotExtendTheStallTimeout) {
  options.max_thread_bytes = kExtentSize;
  RawClient& slow = open_export();
  RawClient& active = open_export();
  slow.send_command(kCommandWrite, 0, kExtentSize);
  world.run_for(1s);
  active.send_command(kCommandRead, 0, kExtentSize);
  for (int index = 0; index < 6; ++index) {
    slow.send("x");
    world.run_for(options.stall_timeout / 5);
  }
  EXPECT_EQ(active.get_received_size(), sizeof(SimpleReply) + kExtentSize);
}

TEST_F(TransmissionTest, WaitingWritesLeaveMemoryForOtherVolumes) {
  options.max_thread_bytes = kExtentSize;
  cluster.create_volume("other", kVolumeSize);
  cluster.choose_status = [&](const fake::ReceivedRequest& request) {
    return request.header.volume_id == volume_id ? std::nullopt : std::optional(IoStatus::kOk);
  };
  RawClient& waiting = open_export();
  RawClient& other = start_negotiation();
  ASSERT_EQ(other.exchange_go("other").back().type, kReplyAck);
  const std::string data(kExtentSize, 'x');
  for (int index = 0; index < 2; ++index) waiting.send_command(kCommandWrite, 0, kExtentSize, data);
  world.run_for(1s);
  EXPECT_EQ(cluster.requests.size(), 1U);
  other.send_command(kCommandWrite, 0, kExtentSize, data);
  EXPECT_EQ(other.receive_simple_error(), 0U);
}

TEST_F(TransmissionTest, OpenConnectionsOverwriteEachOtherAndPassWritesOfOtherRanges) {
  RawClient& first = open_export(2);
  RawClient& second = open_structured_export();
  world.run_for(100ms);
  start_held_write(first);
  second.send_command(kCommandWrite, 512, 512, std::string(512, 'b'));
  EXPECT_EQ(second.receive_simple_error(), 0U);
  cluster.answer_all();
  EXPECT_EQ(first.receive_simple_error(), 0U);
  cluster.choose_status = [&](fake::ReceivedRequest& request) -> std::optional<IoStatus> {
    if (request.confirmation_count != 0) return IoStatus::kOk;
    cluster.challenge(request);
    return std::nullopt;
  };
  second.send_command(kCommandWrite, 0, 512, std::string(512, 'c'));
  EXPECT_THAT(second.receive_chunk(), Pair(0, ""));
  first.send_command(kCommandWrite, 512, 512, std::string(512, 'd'));
  EXPECT_EQ(first.receive_simple_error(), 0U);
  EXPECT_EQ(read_volume(0, 1024), std::string(512, 'c') + std::string(512, 'd'));
}

TEST_F(TransmissionTest, StallsOfSeveralClientsDoNotAddUp) {
  for (int index = 0; index < 4; ++index) open_export().send_command(kCommandWrite, 512, 512, "a");
  RawClient& client = open_export(2);
  client.send_command(kCommandWrite, 0, 512, std::string(512, 'b'));
  world.run_for(3500ms);
  EXPECT_EQ(client.get_received_size(), sizeof(SimpleReply));
  // A stalled write that overlaps no later one still completes.
  clients.front().send(std::string(511, 'a'));
  EXPECT_EQ(clients.front().receive_simple_error(), 0U);
}

TEST_F(TransmissionTest, WaitsForSeveralSlowClientsDoNotAddUp) {
  std::vector<RawClient*> slow_clients;
  for (uint64_t index = 1; index <= 3; ++index) {
    slow_clients.push_back(&open_export());
    slow_clients.back()->send_command(kCommandWrite, index * 512, 512, "a");
  }
  RawClient& client = open_export(2);
  client.send_command(kCommandWrite, 0, 512, std::string(512, 'b'));
  for (int step = 0; step < 80; ++step) {
    for (RawClient* slow_client : slow_clients) slow_client->send("a");
    world.run_for(50ms);
  }
  EXPECT_EQ(client.get_received_size(), sizeof(SimpleReply));
}

TEST_F(TransmissionTest, EvictionDropsConnectionsAndReadmissionOpensNewSessions) {
  options.owner_node_name = "controller-3";
  cluster.copy_map(store);
  RawClient& client = open_export();
  start_held_write(client);
  cluster.set_node_up(3, false);
  EXPECT_TRUE(client.wait_for_close());
  EXPECT_EQ(client.get_received_size(), 0U);
  world.run_for(1s);
  EXPECT_TRUE(cluster.get_map()->sessions->empty());

  cluster.set_node_up(3, true);
  cluster.copy_map(store);
  RawClient& next_client = open_export();
  next_client.send_command(kCommandTrim, 0, kBlockSize);
  EXPECT_EQ(next_client.receive_simple_error(), 0U);
  EXPECT_NE(cluster.requests.back().header.session_id, cluster.requests[0].header.session_id);
}

TEST_F(TransmissionTest, ThrottledVolumeLeavesMemoryForAnother) {
  constexpr uint32_t kLength = 128 << 10;
  options.max_thread_bytes = 8 * kLength;
  const VolumeId other_id = cluster.create_volume("other", kVolumeSize);
  cluster.edit_map([](MapEditor& editor) {
    ASSERT_TRUE(set_volume_limits(editor, std::vector<std::string>{"volume"}, {.max_iops = 1}));
  });
  cluster.choose_status = [](fake::ReceivedRequest&) { return std::nullopt; };
  RawClient& throttled_client = open_export();
  RawClient& other_client = start_negotiation();
  ASSERT_EQ(other_client.exchange_go("other").back().type, kReplyAck);
  for (int index = 0; index < 8; ++index) throttled_client.send_command(kCommandRead, 0, kLength);
  world.run_for(std::chrono::milliseconds(10));
  // The read exhausts the connection's reserve.
  other_client.send_command(kCommandRead, 0, kLength);
  other_client.send_command(kCommandTrim, 0, kBlockSize);
  world.run_for(std::chrono::milliseconds(10));
  EXPECT_EQ(std::ranges::count(cluster.requests, other_id,
                               [](const auto& request) { return request.header.volume_id; }),
            2);
}

}  // namespace
}  // namespace symblock::nbd
