#include <gtest/gtest.h>

#include <boost/endian/conversion.hpp>

#include <numeric>

#include "map/catalog_transitions.hpp"
#include "nvme/host_view.hpp"
#include "nvme/structures.hpp"
#include "unit/nvme/fake_gateway.hpp"
#include "unit/nvme/raw_host.hpp"

namespace symblock::nvme {
namespace {

using std::chrono::milliseconds;

constexpr uint64_t kGatewayVolumeSize = 1 << 30;

uint64_t count_requests(const LatencyCounters& counters) {
  return std::accumulate(counters.bucket_counts.begin(), counters.bucket_counts.end(), uint64_t{0});
}

class NvmeGateway : public testing::Test, protected FakeGateway {
 protected:
  NvmeGateway() : FakeGateway(kGatewayVolumeSize) {}

  HostPath& connect_path(uint8_t digest_flags = 0, uint32_t keep_alive_milliseconds = 0) {
    return paths.emplace_back(world, host_reactor, endpoint, fake::kClusterId,
                              ConnectParameters{.host_nqn = "nqn.host",
                                                .keep_alive_milliseconds = keep_alive_milliseconds},
                              digest_flags);
  }

  HostQueue& open_queue() {
    HostQueue& queue = queues.emplace_back(world, host_reactor, endpoint, fake::kClusterId);
    queue.initialize();
    return queue;
  }

  // Returns the R2T.
  static DataHeader start_transfer(HostQueue& queue, uint32_t size) {
    queue.submit(make_transfer(nvme_cmd_write, kFirstId, 0, size));
    const auto request = load_value<DataHeader>(queue.receive_pdu().data());
    EXPECT_EQ(request.common.type, PduType::kTransferRequest);
    EXPECT_EQ(request.length, size);
    return request;
  }

  fake::ReceivedRequest& hold_write(HostQueue& queue) {
    cluster.choose_status = fake::hold_request;
    const size_t count = cluster.requests.size();
    queue.submit(make_capsule_write(kFirstId, 0, kBlockSize), block);
    EXPECT_TRUE(
        world.run_until([&] { return cluster.requests.size() > count; }, milliseconds(100)));
    return cluster.requests.back();
  }

  void expect_close(const HostQueue& queue, Duration timeout = milliseconds(100)) {
    EXPECT_TRUE(world.run_until([&] { return queue.is_closed; }, timeout));
  }

  const ByteVector block = fake::make_pattern(kBlockSize, 1);
  std::deque<HostPath> paths;
  std::deque<HostQueue> queues;
};

TEST_F(NvmeGateway, WritesReadsAndDeallocatesWithAndWithoutDigests) {
  for (const uint8_t digest_flags : {uint8_t{0}, kBothDigests}) {
    HostQueue& queue = connect_path(digest_flags).io;
    ByteVector data = fake::make_pattern(kMaxTransferSize, digest_flags);
    DataHeader header = start_transfer(queue, data.size());
    for (header.length = kMaxHostDataPduSize; header.offset < data.size();
         header.offset += header.length) {
      queue.send(encode_pdu(PduType::kHostData, header,
                            ByteSpan(data).subspan(header.offset, header.length), digest_flags));
    }
    EXPECT_EQ(queue.receive_response().value().status, 0);
    EXPECT_EQ(queue.execute(make_capsule_write(kFirstId, kSectorSize, kBlockSize), block).status,
              0);
    store_bytes(&data[kSectorSize], block);

    EXPECT_EQ(queue.execute(make_transfer(nvme_cmd_write_zeroes, kFirstId, 1024, 512)).status, 0);
    const std::array<nvme_dsm_range, 3> ranges{{{0, 8, 100}, {0, 0, 1}, {0, 1, 300}}};
    EXPECT_EQ(queue.execute(make_deallocation(kFirstId, 3), get_value_bytes(ranges)).status, 0);
    std::fill_n(&data[1024], 512, std::byte{});
    std::fill_n(&data[100 * size_t{kSectorSize}], 8 * kSectorSize, std::byte{});
    std::fill_n(&data[300 * size_t{kSectorSize}], kSectorSize, std::byte{});
    EXPECT_EQ(cluster.read_bytes(kFirstId, 0, data.size()), data);
    EXPECT_EQ(queue.execute(make_transfer(nvme_cmd_read, kFirstId, 0, data.size())).data, data);
  }
}

TEST_F(NvmeGateway, PassesOnFlushesAndFua) {
  HostQueue& queue = connect_path().io;
  for (const uint32_t flag : {kFuaFlag, 0U}) {
    for (Command command : {make_capsule_write(kFirstId, 0, kBlockSize),
                            make_transfer(nvme_cmd_write_zeroes, kFirstId, 0, kBlockSize)}) {
      command.dword12 |= flag;
      EXPECT_EQ(queue.execute(command, block).status, 0);
      EXPECT_EQ((cluster.requests.back().header.flags & kIoFua) != 0, flag != 0);
    }
  }
  EXPECT_EQ(queue.execute({.opcode = nvme_cmd_flush, .namespace_id = kSecondId}).status, 0);
  EXPECT_EQ(cluster.requests.back().header.operation, IoOperation::kFlush);
  EXPECT_EQ(cluster.requests.back().header.volume_id, kSecondId);
}

TEST_F(NvmeGateway, RefusesInvalidCommands) {
  edit_map([](MapEditor& editor) {
    EXPECT_TRUE(
        grant_volumes(editor, "host", std::array{std::string("second")}, GrantMode::kReadOnly));
  });
  HostQueue& queue = connect_path().io;
  const auto expect_status = [&](const Command& command, uint16_t status) {
    EXPECT_EQ(queue.execute(command, block).status, NVME_SC_DNR | status);
  };
  expect_status({.opcode = nvme_cmd_compare, .namespace_id = kFirstId}, NVME_SC_INVALID_OPCODE);
  expect_status({.opcode = nvme_cmd_flush, .namespace_id = NVME_NSID_ALL}, NVME_SC_INVALID_NS);
  expect_status(make_capsule_write(kSecondId, 0, kBlockSize), NVME_SC_NS_WRITE_PROTECTED);
  expect_status(make_deallocation(kSecondId, 1), NVME_SC_NS_WRITE_PROTECTED);
  expect_status(make_capsule_write(kFirstId, kGatewayVolumeSize - 512, 1024), NVME_SC_LBA_RANGE);
  Command command = make_capsule_write(kFirstId, 0, kBlockSize);
  command.dword11 = 1U << 23;  // The offset would overflow to 0.
  expect_status(command, NVME_SC_LBA_RANGE);
  command.dword12 = 0;
  expect_status(command, NVME_SC_SGL_INVALID_DATA);
  command.opcode = nvme_cmd_read;
  expect_status(command, NVME_SC_SGL_INVALID_TYPE);
  command = make_deallocation(kFirstId, 2);
  --command.data.length;
  expect_status(command, NVME_SC_SGL_INVALID_DATA);
  EXPECT_TRUE(cluster.requests.empty());
}

TEST_F(NvmeGateway, TranslatesTheClustersErrors) {
  HostQueue& queue = connect_path().io;
  const auto get_status = [&](IoStatus status, const Command& command) {
    cluster.choose_status = [status](const auto&) { return status; };
    return queue.execute(command, block).status;
  };
  const Command write = make_capsule_write(kFirstId, 0, kBlockSize);
  EXPECT_EQ(get_status(IoStatus::kNoSpace, write), 0x4081);
  EXPECT_EQ(get_status(IoStatus::kDataLost, write), 0x4280);
  EXPECT_EQ(get_status(IoStatus::kDataLost, make_transfer(nvme_cmd_read, kFirstId, 0, 512)),
            0x4281);
  EXPECT_EQ(gateway.get_metrics().error_count, 3U);
}

TEST_F(NvmeGateway, SubmitsNoWriteWithDamagedOrMisplacedData) {
  HostQueue& queue = connect_path(kBothDigests).io;
  ByteVector pdu =
      encode_pdu(PduType::kHostData, start_transfer(queue, kBlockSize), block, kBothDigests);
  pdu[100] ^= std::byte{1};
  queue.send(pdu);
  EXPECT_EQ(queue.receive_response().value().status, NVME_SC_TRAN_TPORT_ERROR);

  for (const auto& damage : std::vector<std::function<void(DataHeader&)>>{
           [](DataHeader& header) { ++header.transfer_tag; },
           [](DataHeader& header) { ++header.command_id; },
           [](DataHeader& header) { header.offset = 512; },
           [](DataHeader& header) { header.length = 512; }}) {
    HostQueue& other_queue = connect_path().io;
    DataHeader header = start_transfer(other_queue, kBlockSize);
    damage(header);
    other_queue.send(encode_pdu(PduType::kHostData, header, block));
    EXPECT_EQ(load_value<CommonHeader>(other_queue.receive_pdu().data()).type,
              PduType::kControllerTermination);
  }
  EXPECT_TRUE(cluster.requests.empty());
}

TEST_F(NvmeGateway, ConfirmsOnlyAfterAProbeThatFollowsTheChallenge) {
  HostPath& path = connect_path();
  path.admin.answers_notices = false;
  fake::ReceivedRequest& first_write = hold_write(path.io);
  fake::ReceivedRequest& second_write = hold_write(path.io);
  cluster.challenge(first_write);
  EXPECT_EQ(path.admin.receive_response().value().result, 0x0c0302);
  cluster.challenge(second_write);
  EXPECT_EQ(path.admin.execute({.opcode = nvme_admin_keep_alive}).status, 0);
  world.run_for(milliseconds(10));
  EXPECT_EQ(first_write.confirmation_count, 0U);

  for (const uint32_t expected_count : {0, 1}) {
    path.admin.send_event_request();
    world.run_for(milliseconds(10));
    EXPECT_EQ(first_write.confirmation_count, 1U);
    EXPECT_EQ(second_write.confirmation_count, expected_count);
  }
}

TEST_F(NvmeGateway, RenewsItsEvidenceOnlyByProbesAndOnlyWhileItWrites) {
  HostPath& path = connect_path();
  const auto write_block = [&] {
    EXPECT_EQ(path.io.execute(make_capsule_write(kFirstId, 0, kBlockSize), block).status, 0);
    return cluster.requests.back().header.shard_time;
  };
  cluster.shard_time = 100;
  EXPECT_EQ(write_block(), 0U);
  EXPECT_EQ(write_block(), 0U);
  world.run_for(std::chrono::seconds(2));
  EXPECT_EQ(path.admin.notice_count, 1U);
  path.admin.answers_notices = false;
  cluster.shard_time = 200;
  EXPECT_EQ(write_block(), 100U);
  world.run_for(std::chrono::seconds(2));
  EXPECT_EQ(write_block(), 100U);
}

TEST_F(NvmeGateway, EndsAnAssociationThatIgnoresAProbe) {
  HostPath& path = connect_path(0, 2000);
  path.admin.answers_notices = false;
  fake::ReceivedRequest& write = hold_write(path.io);
  cluster.challenge(write);
  for (int round = 0; round < 4; ++round) {
    path.admin.submit({.opcode = nvme_admin_keep_alive});
    world.run_for(std::chrono::seconds(1));
  }
  EXPECT_TRUE(path.io.is_closed && path.io.pdus.empty());
  EXPECT_FALSE(write.is_challenged);
  EXPECT_EQ(write.confirmation_count, 0U);
}

TEST_F(NvmeGateway, AClosedSessionEndsItsAssociationsWithoutAStatus) {
  HostPath& path = connect_path();
  hold_write(path.io);
  start_transfer(path.io, kBlockSize);
  edit_map([](MapEditor& editor) { close_sessions(editor, [](const Session&) { return true; }); });
  expect_close(path.admin);
  EXPECT_TRUE(path.io.is_closed && path.io.pdus.empty());
  cluster.choose_status = nullptr;
  EXPECT_EQ(connect_path().io.execute(make_transfer(nvme_cmd_read, kFirstId, 0, 512)).status, 0);
}

TEST_F(NvmeGateway, AHostReconnectsWithoutTheMapDatabase) {
  connect_path().close();
  cluster.is_admin_available = false;
  world.run_for(std::chrono::seconds(5));
  EXPECT_EQ(connect_path().io.execute(make_transfer(nvme_cmd_read, kFirstId, 0, 512)).status, 0);
}

TEST_F(NvmeGateway, ReconnectionsAddNoMemoryAndDelayNoOtherVolume) {
  cluster.choose_status = [](const fake::ReceivedRequest& request) {
    return request.header.volume_id == kFirstId ? std::nullopt : std::optional(IoStatus::kOk);
  };
  for (int round = 0; round < 2 * kMaxHostAssociationCount; ++round) {
    HostPath& path = connect_path();
    for (uint32_t index = 1; index < kMaxQueueDepth; ++index) {
      path.io.submit(make_transfer(nvme_cmd_write_zeroes, kFirstId, 0, kBlockSize));
    }
    EXPECT_EQ(path.io.execute(make_capsule_write(kSecondId, 0, kBlockSize), block).status, 0);
    path.close();
  }
  HostQueue& queue = connect_path().io;
  queue.submit(make_capsule_write(kFirstId, kBlockSize, kBlockSize), block);
  world.run_for(milliseconds(100));
  cluster.choose_status = nullptr;
  cluster.answer_all();
  EXPECT_EQ(queue.receive_response().value().status, 0);
  EXPECT_EQ(cluster.read_bytes(kFirstId, kBlockSize, kBlockSize), block);
  world.run_for(milliseconds(100));
  const uint64_t max_request_count = FrontEndOptions().max_connection_bytes / kBlockSize;
  EXPECT_EQ(count_requests(gateway.get_metrics().writes),
            max_request_count + 2 * kMaxHostAssociationCount + 1);
}

TEST_F(NvmeGateway, RequestsDataOnlyForTheWritesThatHaveMemory) {
  HostPath& path = connect_path();
  for (uint32_t index = 0; index < kMaxQueueDepth; ++index) {
    path.io.submit(make_transfer(nvme_cmd_write, kFirstId, 0, kMaxTransferSize));
  }
  world.run_for(milliseconds(100));
  EXPECT_EQ(path.io.pdus.size(), FrontEndOptions().max_connection_bytes / kMaxTransferSize);
  // This one exceeds the queue's depth, and the association's end frees all of its memory.
  path.io.submit({.opcode = nvme_cmd_flush, .namespace_id = kFirstId});
  start_transfer(connect_path().io, kMaxTransferSize);
}

TEST_F(NvmeGateway, StartsNoMoreReadsThanAHostReceives) {
  constexpr uint32_t kReadCount = 24;
  HostQueue& queue = connect_path().io;
  queue.set_input_paused(true);
  for (uint32_t index = 0; index < kReadCount; ++index) {
    queue.submit(make_transfer(nvme_cmd_read, kFirstId, 0, kMaxTransferSize));
  }
  world.run_for(milliseconds(500));
  EXPECT_LE(count_requests(gateway.get_metrics().reads), kMaxIoOutputSize / kMaxTransferSize);
  queue.set_input_paused(false);
  for (uint32_t index = 0; index < kReadCount; ++index) {
    ASSERT_EQ(queue.receive_response().value().data.size(), kMaxTransferSize);
  }
}

TEST_F(NvmeGateway, WaitingReadsDelayNoOtherVolumeOfTheirQueue) {
  constexpr uint32_t kReadCount = 24;
  cluster.choose_status = [](const fake::ReceivedRequest& request) {
    return request.header.volume_id == kFirstId ? std::nullopt : std::optional(IoStatus::kOk);
  };
  HostQueue& queue = connect_path().io;
  for (uint32_t index = 0; index < kReadCount; ++index) {
    queue.submit(make_transfer(nvme_cmd_read, kFirstId, 0, kMaxTransferSize));
  }
  queue.submit(make_transfer(nvme_cmd_read, kSecondId, 0, kBlockSize));
  ASSERT_EQ(queue.receive_response().value().data.size(), kBlockSize);

  // The reads of both volumes then exceed the limit of the output, which must not end the queue.
  queue.set_input_paused(true);
  for (uint32_t index = 0; index < kReadCount; ++index) {
    queue.submit(make_transfer(nvme_cmd_read, kSecondId, 0, kMaxTransferSize));
  }
  world.run_for(milliseconds(100));
  cluster.choose_status = nullptr;
  cluster.answer_all();
  world.run_for(milliseconds(100));
  queue.submit(make_transfer(nvme_cmd_read, kSecondId, 0, kMaxTransferSize));
  world.run_for(milliseconds(100));
  queue.set_input_paused(false);
  for (uint32_t index = 0; index < 2 * kReadCount + 1; ++index) {
    ASSERT_EQ(queue.receive_response().value().data.size(), kMaxTransferSize);
  }
}

TEST_F(NvmeGateway, FetchesTheMapBeforeItRefusesARange) {
  HostQueue& queue = connect_path().io;
  cluster.is_announcing = false;
  cluster.edit_map([](MapEditor& editor) {
    EXPECT_TRUE(resize_volume(editor, "first", 2 * kGatewayVolumeSize));
  });
  EXPECT_EQ(
      queue.execute(make_capsule_write(kFirstId, kGatewayVolumeSize, kBlockSize), block).status, 0);
}

TEST_F(NvmeGateway, AQueuedWriteFailsAfterAFenceOrARevocation) {
  HostPath& path = connect_path();
  edit_map([](MapEditor& editor) { EXPECT_TRUE(fence_host(editor, "host")); });
  expect_close(path.io);
  EXPECT_EQ(open_queue().connect({.host_nqn = "nqn.host"}).status, 0x4184);
  edit_map([](MapEditor& editor) { EXPECT_TRUE(unfence_host(editor, "host")); });
  HostQueue& queue = connect_path().io;
  const auto write_block = [&](uint32_t namespace_id) {
    return queue.execute(make_capsule_write(namespace_id, 0, kBlockSize), block).status;
  };
  EXPECT_EQ(write_block(kFirstId), NVME_SC_DNR | NVME_SC_INVALID_NS);
  EXPECT_EQ(write_block(3), 0);
  edit_map([](MapEditor& editor) {
    EXPECT_TRUE(revoke_volumes(editor, "host", std::array{std::string("first")}));
  });
  EXPECT_EQ(write_block(3), NVME_SC_DNR | NVME_SC_INVALID_NS);
}

TEST_F(NvmeGateway, BecomesInaccessibleBeforeAShutdownAndRefusesNoHostForGoodAfterIt) {
  HostPath& path = connect_path();
  path.admin.execute({.opcode = nvme_admin_set_features,
                      .dword10 = NVME_FEAT_FID_ASYNC_EVENT,
                      .dword11 = kAnaNotice});
  edit_map([](MapEditor& editor) {
    Node node = *editor.get_map().find_node(1);
    node.is_shutting_down = true;
    editor.put_node(node);
  });
  EXPECT_EQ(path.admin.notice_count, 1U);
  const ByteVector log = path.admin.execute(make_get_log_page(NVME_LOG_LID_ANA, 64)).data;
  EXPECT_EQ(log[sizeof(nvme_ana_log) + offsetof(nvme_ana_group_desc, state)],
            std::byte{NVME_ANA_STATE_INACCESSIBLE});
  cluster.set_node_up(1, false);
  cluster.copy_map(store);
  expect_close(path.admin);
  EXPECT_EQ(open_queue().connect({.host_nqn = "nqn.unknown"}).status, 0x0181);
}

TEST_F(NvmeGateway, ServesNothingBeforeAuthentication) {
  const auto send_message = [](HostQueue& queue, const ByteVector& message) {
    EXPECT_EQ(
        queue.execute(make_authentication(nvme_fabrics_type_auth_send, message.size()), message)
            .status,
        0);
    return queue.execute(make_authentication(nvme_fabrics_type_auth_receive, 4096)).data;
  };
  const auto expect_refusal = [](HostQueue& queue) {
    EXPECT_EQ(queue.execute(make_set_configuration(1)).status, 0x4191);
  };
  // The public key 2 is valid, and 1 is not. The explanations of the failures differ.
  for (const uint8_t public_key : {1, 2}) {
    HostQueue& queue = open_queue();
    EXPECT_EQ(queue.connect({.host_nqn = "nqn.secure"}).result >> 16, 2U);
    expect_refusal(queue);
    EXPECT_EQ(load_value<uint16_t>(send_message(queue, encode_chap_negotiation()).data()), 0x0101);
    expect_refusal(queue);
    const ByteVector failure = send_message(queue, encode_chap_reply(public_key));
    EXPECT_EQ(failure.at(1), std::byte{0xf1});
    EXPECT_EQ(std::to_integer<int>(failure[7]), public_key == 2 ? 1 : 6);
    expect_refusal(queue);
    expect_close(queue, std::chrono::seconds(11));
  }
}

TEST_F(NvmeGateway, OnlyAVolumeFromBeforeVersion5HasTheClusterIdInItsUuid) {
  MapEditor editor(cluster.get_map());
  editor.edit_settings().history_id = 12345;
  editor.edit_settings().upgrade_5_next_volume_id = 101;
  Host host{.id = 1, .nvme = {"nqn.a", {"::1"}}};
  for (const uint32_t id : {100, 101}) {
    editor.put_volume({.id = id, .name = std::to_string(id), .size = kExtentSize});
    host.grants.push_back({.volume_id = id, .namespace_id = id});
  }
  const HostView view = make_host_view(editor.get_map(), {}, {}, host, "::1").value();
  const uint64_t cluster_id = editor.get_map().settings.cluster_id;
  EXPECT_EQ(view.namespaces.at(100).uuid_tag, cluster_id);
  EXPECT_EQ(view.namespaces.at(101).uuid_tag, cluster_id ^ 12345);
}

TEST(NvmeNamespace, UuidHasEveryBitOfTheTag) {
  const ByteVector bytes =
      encode_namespace_descriptors({.volume_id = 0x1122334455, .uuid_tag = 0xfedcba9876543210});
  // Each descriptor has a header of 4 bytes.
  for (const size_t offset : {4, 24}) {
    EXPECT_EQ(boost::endian::big_to_native(load_value<uint64_t>(&bytes[offset])),
              0xfedcba9876548000);
    EXPECT_EQ(boost::endian::big_to_native(load_value<uint64_t>(&bytes[offset + 8])),
              0x8032101122334455);
  }
}

TEST_F(NvmeGateway, ListsEightControllersAcrossFailureDomainsInEachHostsOwnOrder) {
  MapEditor editor(cluster.get_map());
  for (NodeId id = 1; id <= 20; ++id) {
    editor.put_node({.id = id,
                     .failure_domain = id <= 17 ? "large" : std::to_string(id),
                     .is_up = true,
                     .nvme_endpoint = {"::1", 4420},
                     .nvme_first_controller_id = 1});
  }
  std::set<uint16_t> first_port_ids;
  for (HostId id = 1; id <= 100; ++id) {
    const std::vector<Port> ports =
        make_host_view(editor.get_map(), {}, {}, {.id = id}, "::1").value().ports;
    ASSERT_EQ(ports.size(), kMaxListedPortCount);
    EXPECT_EQ(std::ranges::count_if(ports, [](const Port& port) { return port.id > 17; }), 3);
    first_port_ids.insert(ports.front().id);
  }
  EXPECT_GE(first_port_ids.size(), 15U);
  EXPECT_FALSE(make_host_view(editor.get_map(), {}, {}, {.nvme = {"nqn.a", {"::2"}}}, "::1"));
}

}  // namespace
}  // namespace symblock::nvme
