#include "nvme/target.hpp"

#include <gtest/gtest.h>

#include "simulation/engine/process.hpp"
#include "simulation/engine/world.hpp"
#include "unit/nvme/host_pdus.hpp"

namespace symblock::nvme {
namespace {

using std::chrono::seconds;

constexpr uint64_t kTestClusterId = 0xc1;
constexpr uint16_t kPermanentConnectError = NVME_SC_DNR | kCommandSpecificStatus;

// Its functions run the world until the target has answered. It uses no digests.
class HostQueue final : private StreamHandler {
 public:
  HostQueue(simulation::World& world, Reactor& reactor)
      : world_(world), connection_(reactor.connect({"target", 4420}, *this)) {}

  void send(ByteSpan bytes) { store_bytes(connection_->append_output(bytes.size()), bytes); }

  // Returns a header of zeros if no PDU arrives within a second.
  ByteVector receive_pdu() {
    const auto get_size = [this] { return load_value<CommonHeader>(input_.data()).pdu_size; };
    if (!world_.run_until(
            [&] { return input_.size() >= sizeof(CommonHeader) && input_.size() >= get_size(); },
            seconds(1))) {
      return ByteVector(sizeof(ResponseCapsule));
    }
    const ByteVector pdu(input_.begin(), input_.begin() + get_size());
    input_.erase(input_.begin(), input_.begin() + std::ssize(pdu));
    return pdu;
  }

  std::optional<Response> receive_response() {
    Response response;
    ByteVector pdu = receive_pdu();
    if (const auto header = load_value<CommonHeader>(pdu.data());
        header.type == PduType::kControllerData) {
      data_offset = header.data_offset;
      response.data.assign(pdu.begin() + data_offset, pdu.end());
      pdu = receive_pdu();
    }
    const auto capsule = load_value<ResponseCapsule>(pdu.data());
    if (capsule.common.type != PduType::kResponseCapsule) return std::nullopt;
    response.status = capsule.shifted_status >> 1;
    response.result = capsule.result;
    return response;
  }

  void initialize(uint8_t data_alignment = 0) {
    send(encode_pdu(PduType::kInitializeRequest,
                    InitializeHeader{.data_alignment = data_alignment}));
    EXPECT_EQ(load_value<CommonHeader>(receive_pdu().data()).type, PduType::kInitializeResponse);
  }

  Response connect(ConnectParameters parameters) {
    if (parameters.subsystem_nqn.empty())
      parameters.subsystem_nqn = get_subsystem_nqn(kTestClusterId);
    send(encode_connect(parameters));
    return receive_response().value();
  }

  Response execute(const Command& command) {
    send(encode_capsule(command));
    return receive_response().value();
  }

  void close() { connection_.reset(); }
  void pause_input() { connection_->set_input_paused(true); }

  bool is_closed = false;
  uint8_t data_offset = 0;

 private:
  void handle_input(ByteSpan bytes) override { append_bytes(input_, bytes); }
  void handle_close(int /*error*/) override { is_closed = true; }

  simulation::World& world_;
  std::unique_ptr<Connection> connection_;
  ByteVector input_;
};

class NvmeTarget : public testing::Test {
 protected:
  HostQueue& open_socket() { return queues.emplace_back(world, host_reactor); }

  HostQueue& open_queue(uint8_t data_alignment = 0) {
    HostQueue& queue = open_socket();
    queue.initialize(data_alignment);
    return queue;
  }

  // Sets controller_id.
  HostQueue& enable_controller(const ConnectParameters& parameters = {},
                               uint8_t data_alignment = 0) {
    HostQueue& queue = open_queue(data_alignment);
    const Response response = queue.connect(parameters);
    EXPECT_EQ(response.status, 0);
    controller_id = response.result;
    EXPECT_EQ(queue.execute(make_set_configuration(1)).status, 0);
    return queue;
  }

  HostQueue& connect_io_queue(uint16_t queue_id) {
    HostQueue& queue = open_queue();
    EXPECT_EQ(queue.connect({.controller_id = controller_id, .queue_id = queue_id}).status, 0);
    return queue;
  }

  void refresh_views() {
    target_reactor.post([this] { target.refresh_views(); });
    world.run_for(std::chrono::milliseconds(10));
  }

  simulation::World world;
  simulation::Process target_process{world, "target"};
  simulation::Process host_process{world, "host"};
  Reactor& target_reactor = target_process.add_reactor();
  Reactor& host_reactor = host_process.add_reactor();
  std::map<std::string, HostView> views{{"host", {.namespaces = {{5, {1, kExtentSize, true}}}}},
                                        {"other", {}}};
  Target target{target_reactor,
                {.cluster_id = kTestClusterId,
                 .first_controller_id = 256,
                 .controller_id_count = 3,
                 .find_host =
                     [this](const std::string& nqn, const std::string& /*address*/) {
                       return views.contains(nqn) ? std::optional(views[nqn]) : std::nullopt;
                     },
                 .max_unconnected_count = 8}};
  std::unique_ptr<Registration> listener =
      target_reactor.listen({"target", 4420}, std::bind_front(&Target::accept_connection, &target))
          .value();
  std::list<HostQueue> queues;
  uint16_t controller_id = 0;
};

TEST_F(NvmeTarget, RefusesAnInvalidConnectAndStaysUsable) {
  HostQueue& queue = open_queue();
  EXPECT_EQ(queue.execute(make_identify(NVME_IDENTIFY_CNS_CTRL)).status,
            NVME_SC_DNR | NVME_SC_CMD_SEQ_ERROR);
  EXPECT_EQ(queue
                .execute({.opcode = nvme_admin_fabrics,
                          .namespace_id = nvme_fabrics_type_connect,
                          .data = {.length = sizeof(nvmf_connect_data)}})
                .status,
            NVME_SC_DNR | NVME_SC_SGL_INVALID_DATA);
  EXPECT_EQ(queue.connect({.host_nqn = "unknown"}).status,
            kPermanentConnectError | NVME_SC_CONNECT_INVALID_HOST);
  for (const ConnectParameters& parameters :
       std::vector<ConnectParameters>{{.subsystem_nqn = std::string(NVME_NQN_LENGTH, 'x')},
                                      {.controller_id = 256},
                                      {.depth = 1},
                                      {.depth = kMaxQueueDepth + 1}}) {
    EXPECT_EQ(queue.connect(parameters).status,
              kPermanentConnectError | NVME_SC_CONNECT_INVALID_PARAM);
  }
  EXPECT_EQ(queue.connect({}).status, 0);
  EXPECT_EQ(queue.connect({}).status, NVME_SC_DNR | NVME_SC_CMD_SEQ_ERROR);
}

TEST_F(NvmeTarget, AnIoQueueJoinsOnlyItsOwnAssociationAndOnlyOnce) {
  enable_controller();
  connect_io_queue(1);
  HostQueue& queue = open_queue();
  EXPECT_EQ(queue.connect({.controller_id = controller_id, .queue_id = 1}).status,
            NVME_SC_CMD_SEQ_ERROR);
  EXPECT_NE(
      queue.connect({.host_nqn = "other", .controller_id = controller_id, .queue_id = 2}).status,
      0);
  EXPECT_NE(
      queue.connect({.controller_id = controller_id, .queue_id = kMaxIoQueueCount + 1}).status, 0);
  EXPECT_NE(queue.connect({.controller_id = 1, .queue_id = 2}).status, 0);
  EXPECT_EQ(queue.connect({.controller_id = controller_id, .queue_id = 2}).status, 0);
}

TEST_F(NvmeTarget, ServesNoIoCommand) {
  enable_controller();
  EXPECT_EQ(
      connect_io_queue(1).execute({.opcode = nvme_cmd_write_zeroes, .namespace_id = 5}).status,
      NVME_SC_DNR | NVME_SC_INVALID_OPCODE);
}

TEST_F(NvmeTarget, AFailedQueueOrAResetEndsTheWholeAssociation) {
  for (const std::string_view cause : {"I/O queue", "admin queue", "reset"}) {
    HostQueue& admin_queue = enable_controller();
    HostQueue& first_queue = connect_io_queue(1);
    const HostQueue& second_queue = connect_io_queue(2);
    if (cause == "reset") {
      EXPECT_EQ(admin_queue.execute(make_set_configuration(0)).status, 0);
    } else {
      (cause == "I/O queue" ? first_queue : admin_queue).close();
    }
    EXPECT_TRUE(world.run_until([&] { return second_queue.is_closed; }, seconds(1))) << cause;
    if (cause != "admin queue") {
      admin_queue.execute(make_set_configuration(1));
      EXPECT_NE(admin_queue.execute({.opcode = nvme_admin_keep_alive}).status, 0) << cause;
    }
    EXPECT_NE(open_queue().connect({.controller_id = controller_id, .queue_id = 3}).status, 0)
        << cause;
  }
}

TEST_F(NvmeTarget, TheKeepAliveTimeoutFreesAControllerId) {
  HostQueue& active_queue = enable_controller({.keep_alive_milliseconds = 3000});
  enable_controller();
  const HostQueue& silent_queue = enable_controller({.keep_alive_milliseconds = 3000});
  const HostQueue& io_queue = connect_io_queue(1);
  // Without DNR, so that the host tries again.
  EXPECT_EQ(open_queue().connect({}).status, kCommandSpecificStatus | NVME_SC_CONNECT_CTRL_BUSY);
  for (int round = 0; round < 3; ++round) {
    world.run_for(seconds(2));
    EXPECT_EQ(active_queue.execute({.opcode = nvme_admin_keep_alive}).status, 0);
  }
  EXPECT_TRUE(silent_queue.is_closed && io_queue.is_closed);
  EXPECT_EQ(open_queue().connect({}).result, controller_id);
}

TEST_F(NvmeTarget, LimitsTheConnectionsWithoutAConnectCommand) {
  const HostQueue& connected_queue = enable_controller();
  for (int index = 0; index < 10; ++index) open_socket();
  world.run_for(seconds(1));
  EXPECT_EQ(std::ranges::count_if(queues, &HostQueue::is_closed), 2);
  world.run_for(seconds(11));
  EXPECT_EQ(std::ranges::count_if(queues, &HostQueue::is_closed), 10);
  EXPECT_FALSE(connected_queue.is_closed);
  enable_controller();
}

TEST_F(NvmeTarget, AMalformedPduEndsOnlyItsAssociation) {
  HostQueue& other_queue = enable_controller({.host_nqn = "other"});
  for (const ByteVector& pdu : {encode_pdu(PduType::kInitializeRequest, InitializeHeader()),
                                encode_pdu(PduType::kHostData, DataHeader(), ByteVector(4)),
                                ByteVector(8, std::byte{0xff})}) {
    HostQueue& queue = enable_controller();
    queue.send(pdu);
    EXPECT_EQ(load_value<CommonHeader>(queue.receive_pdu().data()).type,
              PduType::kControllerTermination);
    EXPECT_TRUE(world.run_until([&] { return queue.is_closed; }, seconds(12)));
  }
  EXPECT_EQ(other_queue.execute({.opcode = nvme_admin_keep_alive}).status, 0);
}

TEST_F(NvmeTarget, EndsAnAssociationThatExceedsItsQueueDepth) {
  HostQueue& queue = enable_controller();
  const HostQueue& io_queue = connect_io_queue(1);
  queue.pause_input();
  for (int index = 0; index < 1000; ++index) {
    queue.send(encode_capsule(make_get_log_page(NVME_LOG_LID_ANA, kMaxAdminTransferSize)));
  }
  EXPECT_TRUE(world.run_until([&] { return io_queue.is_closed; }, seconds(1)));
}

TEST_F(NvmeTarget, ValidatesDescriptorsAndLogRanges) {
  HostQueue& queue = enable_controller();
  const auto expect_status = [&queue](const Command& command, uint16_t status) {
    EXPECT_EQ(queue.execute(command).status, NVME_SC_DNR | status);
  };
  expect_status({.data = {.offset = UINT64_MAX, .length = 2, .type = DescriptorType::kInCapsule}},
                NVME_SC_SGL_INVALID_OFFSET);
  expect_status({.data = {.length = 1, .type = DescriptorType::kInCapsule}},
                NVME_SC_SGL_INVALID_DATA);
  expect_status({.data = {.length = 1, .type = DescriptorType{0x40}}}, NVME_SC_SGL_INVALID_TYPE);
  expect_status({.opcode = nvme_admin_identify, .data = {.length = 512}}, NVME_SC_SGL_INVALID_DATA);
  expect_status(make_get_log_page(NVME_LOG_LID_SMART, kMaxAdminTransferSize + 4),
                NVME_SC_INVALID_FIELD);
  expect_status(make_get_log_page(NVME_LOG_LID_SMART, 4, 516), NVME_SC_INVALID_FIELD);
  expect_status(make_get_log_page(NVME_LOG_LID_DISCOVER, 4),
                kCommandSpecificStatus | NVME_SC_INVALID_LOG_PAGE);
  expect_status(make_identify(NVME_IDENTIFY_CNS_NS_DESC_LIST, 6), NVME_SC_INVALID_NS);
}

TEST_F(NvmeTarget, ListsAllNamespacesInPagesAtTheHostsAlignment) {
  for (uint32_t id = 1; id <= kMaxNamespaceCount; ++id)
    views["other"].namespaces[3 * id] = {id, kBlockSize};
  HostQueue& queue = enable_controller({.host_nqn = "other"}, kMaxDataAlignment);
  uint32_t last_id = 0;
  for (uint32_t page_index = 0; page_index < kMaxNamespaceCount / NVME_ID_NS_LIST_MAX;
       ++page_index) {
    const ByteVector page =
        queue.execute(make_identify(NVME_IDENTIFY_CNS_NS_ACTIVE_LIST, last_id)).data;
    for (const uint32_t id : load_value<nvme_ns_list>(page.data()).ns) ASSERT_EQ(id, last_id += 3);
  }
  EXPECT_EQ(queue.execute(make_identify(NVME_IDENTIFY_CNS_NS_ACTIVE_LIST, last_id)).data,
            ByteVector(NVME_IDENTIFY_DATA_SIZE));
  EXPECT_EQ(queue.data_offset, 128);
}

TEST_F(NvmeTarget, MasksANoticeUntilItsLogPageIsRead) {
  HostQueue& queue = enable_controller();
  queue.execute({.opcode = nvme_admin_set_features,
                 .dword10 = NVME_FEAT_FID_ASYNC_EVENT,
                 .dword11 = kNamespaceNotice});
  const Command event_request{.opcode = nvme_admin_async_event};
  queue.send(encode_capsule(event_request));
  EXPECT_EQ(queue.execute(event_request).status,
            NVME_SC_DNR | kCommandSpecificStatus | NVME_SC_ASYNC_LIMIT);
  views["host"].namespaces[5].size *= 2;
  refresh_views();
  EXPECT_EQ(queue.receive_response().value().result, 0x040002);

  queue.send(encode_capsule(event_request));
  views["host"].namespaces[9] = {2, kBlockSize};
  refresh_views();
  EXPECT_FALSE(queue.receive_response());
  const ByteVector log = queue.execute(make_get_log_page(NVME_LOG_LID_CHANGED_NS, 12)).data;
  EXPECT_EQ((load_value<std::array<uint32_t, 3>>(log.data())), (std::array{5U, 9U, 0U}));
  EXPECT_EQ(queue.receive_response().value().result, 0x040002);
}

TEST_F(NvmeTarget, NotifiesADiscoveryControllerAndDisconnectsARemovedHost) {
  HostQueue& queue = enable_controller({.subsystem_nqn = NVME_DISC_SUBSYS_NAME});
  queue.execute({.opcode = nvme_admin_set_features,
                 .dword10 = NVME_FEAT_FID_ASYNC_EVENT,
                 .dword11 = kDiscoveryNotice});
  queue.send(encode_capsule({.opcode = nvme_admin_async_event}));
  views["host"] = {.ports = {{1, {"::1", 4420}}}, .generation = 7};
  refresh_views();
  EXPECT_EQ(queue.receive_response().value().result, 0x70f002);
  const ByteVector header = queue.execute(make_get_log_page(NVME_LOG_LID_DISCOVER, 16)).data;
  EXPECT_EQ((load_value<std::array<uint64_t, 2>>(header.data())), (std::array<uint64_t, 2>{7, 1}));
  const ByteVector entry = queue.execute(make_get_log_page(NVME_LOG_LID_DISCOVER, 1024, 1024)).data;
  EXPECT_EQ(entry[offsetof(nvmf_disc_log_entry, adrfam)], std::byte{NVMF_ADDR_FAMILY_IP6});

  views.erase("host");
  refresh_views();
  EXPECT_TRUE(queue.is_closed);
}

}  // namespace
}  // namespace symblock::nvme
