#include "map/catalog_transitions.hpp"
#include "unit/nbd/nbd_fixture.hpp"

namespace symblock::nbd {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

class NegotiationTest : public NbdFixture {};

constexpr uint16_t kExpectedFlags = 0x96d;

TEST_F(NegotiationTest, InfoDescribesTheNameTheBlockSizesAndTheExport) {
  const auto replies = start_negotiation().exchange_option(
      kOptionInfo, encode_string("volume") + encode_text(Uint16(2)) + encode_text(Uint16(999)) +
                       encode_text(Uint16(kInfoName)));
  EXPECT_THAT(
      replies,
      ElementsAre(
          FieldsAre(kReplyInfo, encode_text(Uint16(kInfoName)) + "volume"),
          FieldsAre(kReplyInfo, encode_text(Uint16(kInfoBlockSize)) +
                                    encode_text(BlockSizes{512, 4096, 1 << 20})),
          FieldsAre(kReplyInfo, encode_text(Uint16(kInfoExport)) +
                                    encode_text(ExportDescription{kVolumeSize, kExpectedFlags})),
          FieldsAre(kReplyAck, "")));
}

TEST_F(NegotiationTest, ExportNameIsPaddedUnlessTheClientOptsOut) {
  for (const size_t padding : {0, 124}) {
    RawClient& client = connect();
    client.exchange_greeting(padding == 0 ? kHandshakeNoZeroes : 0);
    client.send_option(kOptionExportName, "volume");
    client.send_command(kCommandFlush, 0, 0);
    EXPECT_EQ(
        client.receive(10 + padding),
        encode_text(ExportDescription{kVolumeSize, kExpectedFlags}) + std::string(padding, 0));
    EXPECT_EQ(client.receive_simple_error(), 0U);
  }
}

TEST_F(NegotiationTest, RefusedOptionsKeepTheFraming) {
  RawClient& client = start_negotiation();
  const auto expect_error = [&](uint32_t option, const std::string& data, uint32_t type) {
    EXPECT_THAT(client.exchange_option(option, data), ElementsAre(FieldsAre(type, testing::_)));
  };
  expect_error(999, "payload", kReplyUnsupported);
  expect_error(999, "", kReplyUnsupported);
  expect_error(999, std::string(100000, 'x'), kReplyUnsupported);
  expect_error(kOptionGo, std::string(100000, 'x'), kReplyTooBig);
  expect_error(kOptionList, "x", kReplyInvalid);
  expect_error(kOptionStructuredReply, "x", kReplyInvalid);
  expect_error(kOptionGo, "", kReplyInvalid);
  expect_error(kOptionGo, encode_text(Uint32(UINT32_MAX)) + "volume", kReplyInvalid);
  expect_error(kOptionGo, encode_string("volume") + encode_text(Uint16(1)), kReplyInvalid);
  expect_error(kOptionSetMetaContext, encode_string("volume") + encode_text(Uint32(0)),
               kReplyInvalid);
  expect_error(kOptionListMetaContext, encode_string("volume") + encode_text(Uint32(UINT32_MAX)),
               kReplyInvalid);
  EXPECT_THAT(client.exchange_go("a\xff\n"),
              ElementsAre(FieldsAre(kReplyUnknown, HasSubstr("'a\\xff\\n'"))));
  EXPECT_EQ(client.exchange_go("volume").back().type, kReplyAck);
}

TEST_F(NegotiationTest, ErrorsWithoutAReplyCloseTheConnection) {
  RawClient& unknown_flags = connect();
  unknown_flags.exchange_greeting(4);
  RawClient& bad_magic = start_negotiation();
  bad_magic.send(std::string(sizeof(OptionHeader), 'x'));
  RawClient& unknown_export = start_negotiation();
  unknown_export.send_option(kOptionExportName, "missing");
  RawClient& aborted = start_negotiation();
  EXPECT_EQ(aborted.exchange_option(kOptionAbort).back().type, kReplyAck);
  for (RawClient& client : clients) EXPECT_TRUE(client.wait_for_close());
  EXPECT_LT(world.get_time(), options.handshake_timeout);
}

TEST_F(NegotiationTest, ListsTheAllocationContext) {
  RawClient& client = start_negotiation();
  const std::string name = encode_string("volume");
  const std::string one = encode_text(Uint32(1));
  for (const std::string& queries : {encode_text(Uint32(0)), one + encode_string("base:")}) {
    EXPECT_THAT(
        client.exchange_option(kOptionListMetaContext, name + queries),
        ElementsAre(FieldsAre(kReplyMetaContext, encode_text(Uint32(0)) + "base:allocation"),
                    FieldsAre(kReplyAck, "")));
  }
  EXPECT_THAT(client.exchange_option(kOptionListMetaContext, name + one + encode_string("qemu:x")),
              ElementsAre(FieldsAre(kReplyAck, "")));
}

TEST_F(NegotiationTest, DescribesCurrentExportsAfterAListWithoutATimeout) {
  cluster.is_announcing = false;
  RawClient& client = start_negotiation();
  client.exchange_option(kOptionList);
  cluster.create_volume("second", kBlockSize);
  const auto describe_export = [&](const std::string& name) {
    return client.exchange_option(kOptionInfo, encode_string(name) + encode_text(Uint16(0)));
  };
  EXPECT_EQ(describe_export("second").back().type, kReplyAck);
  for (int index = 0; index < 4; ++index) {
    world.run_for(options.handshake_timeout / 2);
    ASSERT_EQ(describe_export("volume").back().type, kReplyAck);
  }
  EXPECT_EQ(client.exchange_go("second").back().type, kReplyAck);
}

TEST_F(NegotiationTest, FindsVolumesThatWereNotAnnounced) {
  cluster.is_announcing = false;
  RawClient& client = start_negotiation();
  EXPECT_EQ(client.exchange_go("second").back().type, kReplyUnknown);
  cluster.create_volume("second", kBlockSize);
  EXPECT_THAT(
      client.exchange_option(kOptionList),
      ElementsAre(FieldsAre(kReplyServer, encode_string("volume")),
                  FieldsAre(kReplyServer, encode_string("second")), FieldsAre(kReplyAck, "")));
  cluster.create_volume("third", kBlockSize);
  EXPECT_EQ(client.exchange_go("third").back().type, kReplyAck);
}

TEST_F(NegotiationTest, GoRepeatsTheFlagsOfInfoOrFails) {
  const std::vector<std::string> names{"volume"};
  const auto grant_volume = [&](GrantMode mode) {
    cluster.edit_map(
        [&](MapEditor& editor) { EXPECT_TRUE(grant_volumes(editor, "host", names, mode)); });
  };
  cluster.edit_map([](MapEditor& editor) { EXPECT_TRUE(create_host(editor, "host")); });
  options.client_hosts = {{"127.0.0.1", "host"}};
  const std::string request = encode_string("volume") + encode_text(Uint16(0));
  RawClient& client = start_negotiation();
  grant_volume(GrantMode::kShared);
  EXPECT_EQ(client.exchange_option(kOptionInfo, request).back().type, kReplyAck);
  grant_volume(GrantMode::kReadOnly);
  EXPECT_THAT(client.exchange_go("volume"),
              ElementsAre(FieldsAre(kReplyPolicy, HasSubstr("read-only"))));

  const std::vector<OptionReply> info_replies = client.exchange_option(kOptionInfo, request);
  grant_volume(GrantMode::kShared);
  const std::vector<OptionReply> go_replies = client.exchange_go("volume");
  ASSERT_EQ(go_replies.back().type, kReplyAck);
  EXPECT_TRUE(
      std::ranges::equal(info_replies, go_replies, {}, &OptionReply::data, &OptionReply::data));
}

TEST_F(NegotiationTest, GoAcceptsTheNewNameOfADescribedVolume) {
  RawClient& client = start_negotiation();
  client.exchange_option(kOptionInfo, encode_string("volume") + encode_text(Uint16(0)));
  cluster.edit_map([](MapEditor& editor) { EXPECT_TRUE(rename_volume(editor, "volume", "new")); });
  EXPECT_EQ(client.exchange_go("new").back().type, kReplyAck);
}

TEST_F(NegotiationTest, OnlyOpenConnectionsAreServedWithoutTheDatabase) {
  RawClient& open_client = open_export();
  for (const auto operation : {AdminOperation::kFetchMap, AdminOperation::kUpdateAttachments}) {
    cluster.ignored_operations = {operation};
    RawClient& client = start_negotiation();
    client.send_option(kOptionExportName, "volume");
    EXPECT_TRUE(client.wait_for_close());
    EXPECT_EQ(client.get_received_size(), 0U);
    open_client.send_command(kCommandTrim, 0, 512);
    EXPECT_EQ(open_client.receive_simple_error(), 0U);
  }
}

TEST_F(NegotiationTest, IdleHandshakeTimesOutAndFreesItsConnectionSlot) {
  options.max_connections = 2;
  RawClient& transmitting = open_export();
  RawClient& idle = start_negotiation();
  RawClient& refused = connect();
  EXPECT_TRUE(refused.wait_for_close());
  EXPECT_EQ(refused.get_received_size(), 0U);
  EXPECT_TRUE(idle.wait_for_close());
  EXPECT_GE(world.get_time(), options.handshake_timeout);
  open_export();
  transmitting.send_command(kCommandFlush, 0, 0);
  EXPECT_EQ(transmitting.receive_simple_error(), 0U);
}

TEST_F(NegotiationTest, ClosesThePreviousRunsSessionsBeforeOpeningItsOwn) {
  const SessionId previous = cluster.open_session("agent");
  const SessionId unrelated = cluster.open_session("another host");
  start_server();
  ASSERT_TRUE(world.run_until([&] { return workers[0]->is_ready() || workers[1]->is_ready(); }));
  EXPECT_EQ(cluster.get_map()->find_session(previous), nullptr);
  ASSERT_TRUE(world.run_until([&] { return workers[0]->is_ready() && workers[1]->is_ready(); }));
  EXPECT_NE(cluster.get_map()->find_session(unrelated), nullptr);
  EXPECT_EQ(cluster.get_map()->sessions->size(), 3U);
}

}  // namespace
}  // namespace symblock::nbd
