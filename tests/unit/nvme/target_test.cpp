#include "nvme/target.hpp"

#include <gtest/gtest.h>

#include "simulation/engine/process.hpp"
#include "unit/nvme/raw_host.hpp"

namespace symblock::nvme {
namespace {

using std::chrono::seconds;

constexpr uint64_t kTestClusterId = 0xc1;
constexpr uint16_t kPermanentConnectError = NVME_SC_DNR | kCommandSpecificStatus;

// These tests send no I/O command.
class IdleIoHandler final : public IoHandler {
  void handle_command(Queue& /*queue*/, const Command& /*command*/, ByteSpan /*data*/) override {
    ADD_FAILURE();
  }
  tl::expected<void, FatalError> handle_host_data(Queue& /*queue*/, const Pdu& /*pdu*/) override {
    return {};
  }
  void handle_drain() override {}
  void update_view(const HostView& /*view*/) override {}
  [[nodiscard]] bool needs_probe() const override { return false; }
  [[nodiscard]] bool has_challenges() const override { return false; }
  void start_probe() override {}
  void confirm_probe() override {}
  void end() override {}
};

class NvmeTarget : public testing::Test {
 protected:
  HostQueue& open_socket() {
    return queues.emplace_back(world, host_reactor, Endpoint{"target", 4420}, kTestClusterId);
  }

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
  IdleIoHandler io_handler;
  bool has_session = true;
  bool is_evicted = false;
  Target target{
      target_reactor,
      {.cluster_id = kTestClusterId,
       .first_controller_id = 256,
       .controller_id_count = 3,
       .find_host = [this](const std::string& nqn,
                           const std::string& /*address*/) -> Result<HostView> {
         if (is_evicted) return make_error(EAGAIN, "evicted");
         if (views.contains(nqn)) return views[nqn];
         return make_error(EACCES, "unknown");
       },
       .open_io = [this](const auto&, const auto&) { return has_session ? &io_handler : nullptr; },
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

TEST_F(NvmeTarget, AControllerIsEnabledOnlyWithASession) {
  has_session = false;
  HostQueue& abandoned_queue = open_queue();
  controller_id = abandoned_queue.connect({}).result;
  abandoned_queue.submit(make_set_configuration(1));
  EXPECT_FALSE(abandoned_queue.receive_response());
  EXPECT_EQ(open_queue().connect({.controller_id = controller_id, .queue_id = 1}).status,
            NVME_SC_CMD_SEQ_ERROR);
  world.run_for(seconds(10));
  EXPECT_EQ(abandoned_queue.receive_response().value().status, NVME_SC_INTERNAL);

  HostQueue& queue = open_queue();
  queue.connect({});
  queue.submit(make_set_configuration(1));
  EXPECT_FALSE(queue.receive_response());
  has_session = true;
  EXPECT_EQ(queue.receive_response().value().status, 0);
}

TEST_F(NvmeTarget, RepeatsTheNoticeUntilTheHostAcceptsANamespace) {
  HostQueue& queue = enable_controller();
  queue.execute({.opcode = nvme_admin_set_features,
                 .dword10 = NVME_FEAT_FID_ASYNC_EVENT,
                 .dword11 = kNamespaceNotice});
  queue.answers_notices = true;
  queue.send_event_request();
  for (const int identify_count : {1, 1, 2}) {
    queue.execute(make_get_log_page(NVME_LOG_LID_CHANGED_NS, 4));
    queue.execute(make_identify(NVME_IDENTIFY_CNS_NS_DESC_LIST, 5));
    for (int index = 0; index < identify_count; ++index) {
      queue.execute(make_identify(NVME_IDENTIFY_CNS_NS, 5));
    }
    const uint32_t notice_count = queue.notice_count;
    EXPECT_EQ(world.run_until([&] { return queue.notice_count > notice_count; }, seconds(40)),
              identify_count == 1);
  }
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

TEST_F(NvmeTarget, TheKeepAliveTimeoutStartsWhenTheControllerIsEnabled) {
  HostQueue& queue = open_queue();
  EXPECT_EQ(queue.connect({.keep_alive_milliseconds = 3000}).status, 0);
  world.run_for(seconds(8));
  ASSERT_FALSE(queue.is_closed);
  EXPECT_EQ(queue.execute(make_set_configuration(1)).status, 0);
  world.run_for(seconds(5));
  EXPECT_TRUE(queue.is_closed);
}

// Linux ignores a closed connection while it connects, and deletes the path after DNR.
TEST_F(NvmeTarget, AnEvictionFailsTheCommandsOfAConnectingHostWithoutDnr) {
  const ConnectParameters parameters{.keep_alive_milliseconds = 3000};
  HostQueue& connected_queue = open_queue();
  EXPECT_EQ(connected_queue.connect(parameters).status, 0);
  HostQueue& enabled_queue = enable_controller(parameters);
  const HostQueue& live_queue = enable_controller(parameters);
  const HostQueue& io_queue = connect_io_queue(1);
  is_evicted = true;
  refresh_views();
  EXPECT_TRUE(live_queue.is_closed && io_queue.is_closed);

  is_evicted = false;
  refresh_views();
  ASSERT_FALSE(connected_queue.is_closed || enabled_queue.is_closed);
  EXPECT_EQ(connected_queue.execute(make_set_configuration(1)).status, NVME_SC_INTERNAL);
  EXPECT_EQ(enabled_queue.execute(make_identify(NVME_IDENTIFY_CNS_CTRL)).status, NVME_SC_INTERNAL);
  world.run_for(seconds(12));
  EXPECT_TRUE(connected_queue.is_closed && enabled_queue.is_closed);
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

TEST_F(NvmeTarget, AFloodDisplacesNoOtherAddress) {
  HostQueue& queue = open_queue();
  simulation::Process flood_process(world, "flood");
  Reactor& flood_reactor = flood_process.add_reactor();
  std::list<HostQueue> flood;
  for (int index = 0; index < 100; ++index) {
    flood.emplace_back(world, flood_reactor, Endpoint{"target", 4420}, kTestClusterId);
  }
  world.run_for(seconds(1));
  EXPECT_EQ(std::ranges::count(flood, false, &HostQueue::is_closed), 7);
  enable_controller();
  EXPECT_EQ(queue.connect({}).status, 0);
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
  queue.set_input_paused(true);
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
  views["host"] = {.ports = {{1, {"::1", 4420}}}, .map_version = 7};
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
