#include "map/attachments.hpp"
#include "map/catalog_transitions.hpp"
#include "map/host_transitions.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

using Names = std::vector<std::string>;

// Attachment 1 is a connection of the host "host" to the volume "disk", whose ID is 1.
class AttachmentTest : public testing::Test, public MapBuilder {
 protected:
  AttachmentTest() {
    commit([](MapEditor& editor) {
      EXPECT_TRUE(create_volumes(editor, Names{"disk", "other"}, kExtentSize, {}));
      EXPECT_TRUE(create_host(editor, "host"));
      EXPECT_TRUE(grant_volumes(editor, "host", Names{"disk"}, GrantMode::kExclusive));
    });
    restart_agent();
    EXPECT_EQ(apply_update({.opened = {make_attachment(1)}}), 0);
  }

  static Attachment make_attachment(AttachmentId id, bool is_writable = true) {
    return {.id = id, .volume_id = 1, .export_name = "disk", .is_writable = is_writable};
  }

  static Attachment make_process_attachment(AttachmentId id, uint32_t process_id,
                                            bool is_writable = true) {
    Attachment attachment = make_attachment(id, is_writable);
    attachment.process_id = process_id;
    attachment.process_namespace = 1;
    return attachment;
  }

  // Returns the error code of `transition`.
  int apply_transition(const auto& transition, const auto&... arguments) {
    int code = 0;
    commit([&](MapEditor& editor) { code = get_error_code(transition(editor, arguments...)); });
    return code;
  }

  int apply_update(const AttachmentUpdate& change) {
    return apply_transition(update_attachments, session_id, change);
  }

  int create_disk() {
    return apply_transition(create_volumes, Names{"disk"}, kExtentSize, WritePolicy{});
  }

  void restart_agent() {
    commit([this](MapEditor& editor) {
      close_sessions(editor, [](const Session& /*session*/) { return true; });
      session_id = open_sessions(editor, "host", 0, 1, "host").value();
    });
  }

  SessionId session_id = 0;
};

TEST_F(AttachmentTest, NameIsReservedForItsVolumeUntilTheClientCloses) {
  EXPECT_EQ(apply_transition(rename_volume, "disk", "renamed"), 0);
  EXPECT_EQ(apply_transition(rename_volume, "other", "disk"), EBUSY);
  EXPECT_EQ(create_disk(), EBUSY);
  EXPECT_EQ(apply_transition(rename_volume, "renamed", "disk"), 0);
  EXPECT_EQ(apply_transition(delete_volumes, Names{"disk"}), 0);
  EXPECT_EQ(create_disk(), EBUSY);
  EXPECT_EQ(apply_update({.closed_ids = {1}}), 0);
  EXPECT_EQ(create_disk(), 0);
}

TEST_F(AttachmentTest, DetachErasesOnlyInterruptedAttachments) {
  EXPECT_EQ(apply_transition(delete_volumes, Names{"disk"}), 0);
  EXPECT_EQ(apply_transition(detach_interrupted_clients, Names{"disk"}), EBUSY);
  restart_agent();
  EXPECT_EQ(apply_transition(detach_interrupted_clients, Names{"disk", "missing"}), ENOENT);
  EXPECT_EQ(create_disk(), EBUSY);
  EXPECT_EQ(apply_transition(detach_interrupted_clients, Names{"disk"}), 0);
  EXPECT_EQ(create_disk(), 0);
}

TEST_F(AttachmentTest, ReconnectionReplacesOneInterruptedAttachment) {
  EXPECT_EQ(apply_update({.opened = {make_process_attachment(2, 9), make_process_attachment(3, 9)},
                          .closed_ids = {1},
                          .interrupted_ids = {2, 3}}),
            0);
  const MapVersion first_version = get_map().version;
  EXPECT_EQ(
      apply_update({.opened = {make_process_attachment(4, 9), make_process_attachment(5, 9, false),
                               make_process_attachment(6, 10)},
                    .reconnections = {{4, 2}, {4, 3}, {5, 3}, {6, 3}}}),
      0);
  EXPECT_FALSE(get_map().attachments->contains(2));
  EXPECT_TRUE(get_map().attachments->contains(3));
  EXPECT_EQ(get_open_version(*get_map().find_attachment(4)), first_version);
}

TEST_F(AttachmentTest, UnknownClientsLeaveOneAttachmentWithTheOldestVersion) {
  const MapVersion first_version = get_map().find_attachment(1)->since_version;
  for (AttachmentId id = 2; id < 6; ++id) {
    restart_agent();
    EXPECT_EQ(apply_update({.opened = {make_attachment(id)}, .reconnections = {{id, id - 1}}}), 0);
  }
  EXPECT_EQ(apply_update({.interrupted_ids = {5}}), 0);
  ASSERT_EQ(get_map().attachments->size(), 1U);
  EXPECT_EQ(get_open_version(get_map().attachments->begin()->second), first_version);
}

TEST_F(AttachmentTest, ProcessOfAnotherNamespaceMayBeTheSameClient) {
  Attachment other = make_process_attachment(3, 10);
  EXPECT_EQ(compare_clients(make_process_attachment(2, 9), other), ClientMatch::kDifferent);
  ++other.process_namespace;
  EXPECT_EQ(compare_clients(make_process_attachment(2, 9), other), ClientMatch::kPossible);
}

TEST_F(AttachmentTest, SessionChangesOnlyItsOwnAttachmentsOfGrantedVolumes) {
  restart_agent();
  EXPECT_EQ(apply_update({.opened = {make_attachment(1),
                                     {.id = 2, .volume_id = 2, .export_name = "other"},
                                     {.id = 3, .volume_id = 1, .export_name = "not a name"}},
                          .closed_ids = {1}}),
            0);
  ASSERT_EQ(get_map().attachments->size(), 1U);
  EXPECT_TRUE(is_interrupted(get_map(), *get_map().find_attachment(1)));
}

TEST_F(AttachmentTest, HostReservesOnlyNamesOfItsVolume) {
  EXPECT_EQ(apply_update({.opened = {{.id = 2, .volume_id = 1, .export_name = "future"},
                                     {.id = 3, .volume_id = 1, .export_name = "other"}}}),
            0);
  EXPECT_EQ(get_map().attachments->size(), 1U);
  EXPECT_EQ(apply_transition(rename_volume, "other", "future"), 0);
}

TEST_F(AttachmentTest, ReadOnlyHostGetsNoWritableAttachment) {
  EXPECT_EQ(apply_transition(grant_volumes, "host", Names{"disk"}, GrantMode::kReadOnly), 0);
  EXPECT_EQ(apply_update({.opened = {make_attachment(2), make_attachment(3, false)}}), 0);
  EXPECT_FALSE(get_map().attachments->contains(2));
  EXPECT_TRUE(get_map().attachments->contains(3));
}

TEST_F(AttachmentTest, HostCannotExceedItsLimit) {
  AttachmentUpdate change;
  for (AttachmentId id = 2; id < 10 + kMaxHostAttachmentCount; ++id) {
    change.opened.push_back(make_attachment(id));
  }
  EXPECT_EQ(apply_update(change), 0);
  EXPECT_EQ(get_map().attachments->size(), kMaxHostAttachmentCount);
  restart_agent();
  EXPECT_EQ(apply_update({.opened = {make_attachment(UINT64_MAX)}}), 0);
  EXPECT_TRUE(get_map().attachments->contains(UINT64_MAX));
}

TEST_F(AttachmentTest, ClientOfADeletedHostMayReturnAsAnotherHosts) {
  EXPECT_EQ(apply_transition(delete_host, "host"), 0);
  EXPECT_EQ(apply_transition(create_host, "host"), 0);
  EXPECT_EQ(apply_transition(grant_volumes, "host", Names{"disk"}, GrantMode::kExclusive), 0);
  restart_agent();
  EXPECT_EQ(apply_update({.opened = {make_attachment(2)}}), 0);
  EXPECT_EQ(find_first_attachment(get_map(), *get_map().find_attachment(2)).id, 1U);
}

}  // namespace
}  // namespace symblock
