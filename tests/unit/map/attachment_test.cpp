#include "base/test_hooks.hpp"
#include "map/attachments.hpp"
#include "map/catalog_transitions.hpp"
#include "map/host_transitions.hpp"
#include "map/pinned_name.hpp"
#include "map/retained_sessions.hpp"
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

  // Opens `attachment`, and returns the error code of its check. A refused one is closed again.
  int open_attachment(const Attachment& attachment) {
    EXPECT_EQ(apply_update({.opened = {attachment}}), 0);
    const int code =
        get_error_code(check_attachment(get_map(), *get_map().find_attachment(attachment.id)));
    if (code != 0) apply_update({.closed_ids = {attachment.id}});
    return code;
  }

  Attachment make_pinned_attachment(AttachmentId id, MapVersion version) {
    Attachment attachment = make_attachment(id);
    attachment.export_name = format_pinned_name(get_map(), *get_map().find_volume(1), version);
    return attachment;
  }

  void erase_marks() {
    commit([](MapEditor& editor) {
      std::vector<AttachmentId> ids;
      for (const auto& [id, attachment] : *editor.get_map().attachments) ids.push_back(id);
      erase_attachments(editor, ids);
    });
  }

  void grant_disk(std::string_view host_name, GrantMode mode = GrantMode::kExclusive) {
    EXPECT_EQ(apply_transition(grant_volumes, host_name, Names{"disk"}, mode, false), 0);
  }

  // Each ends the write access of "host", and gives it back.
  std::vector<std::function<void()>> list_access_gaps() {
    return {[this] {
              EXPECT_EQ(apply_transition(fence_host, "host"), 0);
              EXPECT_EQ(apply_transition(unfence_host, "host"), 0);
            },
            [this] {
              EXPECT_EQ(apply_transition(rekey_host, "host", NvmeIdentity(), kFirstAdministratorId),
                        0);
            },
            [this] {
              EXPECT_EQ(apply_transition(revoke_volumes, "host", Names{"disk"}), 0);
              grant_disk("host");
            },
            [this] {
              grant_disk("host", GrantMode::kReadOnly);
              grant_disk("host");
            },
            [this] {
              EXPECT_EQ(apply_transition(delete_host, "host", true), 0);
              EXPECT_EQ(
                  apply_transition(create_host, "host", NvmeIdentity(), kFirstAdministratorId), 0);
              grant_disk("host");
            }};
  }

  void record_accepted_loss() {
    commit([](MapEditor& editor) {
      Volume volume = *editor.get_map().find_volume(1);
      volume.recovery_version = editor.get_map().version;
      editor.put_volume(volume);
    });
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

  void restart_agent(const std::string& host_name = "host") {
    commit([&](MapEditor& editor) {
      close_sessions(editor, [](const Session& /*session*/) { return true; });
      session_id = open_sessions(editor, host_name, 0, 1, host_name).value();
    });
  }

  SessionId session_id = 0;
};

TEST_F(AttachmentTest, RetentionOutlastsMergedMarksUntilItsWritesAreResolved) {
  RetainedSessions retained_sessions;
  std::optional<ClusterMap> previous;
  const auto is_expired = [&](SessionId id) {
    retained_sessions.handle_map(get_map(), previous ? &*previous : nullptr);
    previous = get_map();
    return retained_sessions.is_session_expired(get_map(), id);
  };
  std::vector<SessionId> closed_ids;
  for (AttachmentId id = 2; id < 3 + kMaxRetentionCount; ++id) {
    Attachment attachment = make_attachment(id);
    attachment.retentions.emplace_back();
    EXPECT_EQ(open_attachment(attachment), 0);
    closed_ids.push_back(session_id);
    EXPECT_FALSE(is_expired(closed_ids.front()));
    restart_agent();
  }
  EXPECT_TRUE(is_expired(closed_ids[0]));
  EXPECT_FALSE(is_expired(closed_ids[1]));
  EXPECT_EQ(apply_update({.opened = {make_attachment(100)}, .retention_changes = {{100, 3}}}), 0);
  EXPECT_TRUE(is_expired(closed_ids[1]));
  EXPECT_FALSE(is_expired(closed_ids[2]));
  closed_ids.push_back(session_id);
  restart_agent();
  EXPECT_FALSE(is_expired(closed_ids.back()));
  erase_marks();
  EXPECT_TRUE(std::ranges::all_of(closed_ids, is_expired));
}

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

TEST_F(AttachmentTest, MarkReservesItsNameUntilItIsErased) {
  EXPECT_EQ(apply_transition(delete_volumes, Names{"disk"}), 0);
  restart_agent();
  EXPECT_EQ(create_disk(), EBUSY);
  erase_marks();
  EXPECT_EQ(create_disk(), 0);
}

TEST_F(AttachmentTest, MarksMergeIntoTheLastOneWithTheOldestVersion) {
  const MapVersion first_version = get_map().find_attachment(1)->since_version;
  for (AttachmentId id = 2; id < 100; ++id) {
    EXPECT_EQ(open_attachment(make_attachment(id)), 0);
    restart_agent();
    ASSERT_EQ(get_map().attachments->size(), 1U);
    EXPECT_EQ(get_open_version(get_map().attachments->begin()->second), first_version);
  }
  for (AttachmentId id = 100; id < 200; ++id) {
    EXPECT_EQ(apply_update({.opened = {make_attachment(id)}, .interrupted_ids = {id}}), 0);
  }
  ASSERT_EQ(get_map().attachments->size(), 1U);
  EXPECT_EQ(get_open_version(get_map().attachments->begin()->second), first_version);
  EXPECT_TRUE(get_map().attachments->contains(199));
}

TEST_F(AttachmentTest, DisconnectionErasesOnlyItsOwnAttachment) {
  restart_agent();
  EXPECT_EQ(apply_update({.opened = {make_attachment(2)}, .closed_ids = {2}}), 0);
  ASSERT_EQ(get_map().attachments->size(), 1U);
  EXPECT_TRUE(get_map().attachments->contains(1));
}

TEST_F(AttachmentTest, MarkFromBeforeAGapInWriteAccessRefusesWriters) {
  AttachmentId id = 1;
  for (const auto& interrupt_access : list_access_gaps()) {
    interrupt_access();
    restart_agent();
    EXPECT_EQ(open_attachment(make_attachment(++id)), EACCES);
    EXPECT_EQ(list_outdated_attachments(get_map(), *get_map().find_host("host")).size(), 1U);
    EXPECT_EQ(open_attachment(make_attachment(++id, false)), 0);
    erase_marks();
    EXPECT_EQ(open_attachment(make_attachment(++id)), 0);
  }
}

TEST_F(AttachmentTest, MarkRefusesNoWriterWithoutTheRule) {
  EXPECT_EQ(apply_transition(rekey_host, "host", NvmeIdentity(), kFirstAdministratorId), 0);
  restart_agent();
  test_hooks.disabled_rule = "map.refuse_outdated_writers";
  EXPECT_EQ(open_attachment(make_attachment(2)), 0);
  test_hooks.disabled_rule = {};
}

TEST_F(AttachmentTest, ConnectionThatItsServerTakesForOpenRefusesLikeAMark) {
  EXPECT_EQ(apply_transition(revoke_volumes, "host", Names{"disk"}), 0);
  grant_disk("host");
  EXPECT_EQ(open_attachment(make_attachment(2)), EACCES);
  EXPECT_EQ(apply_update({.closed_ids = {1}}), 0);
  EXPECT_EQ(open_attachment(make_attachment(3)), 0);
}

TEST_F(AttachmentTest, MarkOfAReaderRefusesOnlyAfterALoss) {
  EXPECT_EQ(apply_update({.opened = {make_attachment(2, false)}, .closed_ids = {1}}), 0);
  EXPECT_EQ(apply_transition(rekey_host, "host", NvmeIdentity(), kFirstAdministratorId), 0);
  restart_agent();
  EXPECT_EQ(open_attachment(make_attachment(3)), 0);
  EXPECT_EQ(apply_update({.closed_ids = {3}}), 0);
  record_accepted_loss();
  EXPECT_EQ(open_attachment(make_attachment(4, false)), EACCES);
}

TEST_F(AttachmentTest, MarkRefusesNoOtherHostEvenAfterItsHostIsDeleted) {
  EXPECT_EQ(apply_transition(fence_host, "host"), 0);
  EXPECT_EQ(apply_transition(create_host, "standby", NvmeIdentity(), kFirstAdministratorId), 0);
  grant_disk("standby", GrantMode::kShared);
  restart_agent("standby");
  EXPECT_EQ(open_attachment(make_attachment(2)), 0);
  EXPECT_EQ(apply_transition(delete_host, "host", false), 0);
  restart_agent("standby");
  EXPECT_EQ(open_attachment(make_attachment(3)), 0);
}

// Release 0.3.0 did not renew a grant at a fence, and let a reconnection replace its predecessor.
TEST_F(AttachmentTest, StoredAttachmentOfAKnownProcessIsAMark) {
  const MapVersion first_version = get_map().version;
  EXPECT_EQ(apply_transition(fence_host, "host"), 0);
  EXPECT_EQ(apply_transition(unfence_host, "host"), 0);
  commit([&](MapEditor& editor) {
    Attachment stored = *editor.get_map().find_attachment(1);
    stored.since_version = editor.get_map().version;
    stored.unused_process_id = 9;
    stored.unused_process_namespace = 1;
    stored.first_version = first_version;
    editor.put_attachment(stored);
  });
  restart_agent();
  EXPECT_EQ(open_attachment(make_attachment(2)), EACCES);
}

TEST_F(AttachmentTest, HostWithAConnectionIsDeletedOnlyByForce) {
  EXPECT_EQ(apply_transition(delete_host, "host", false), EBUSY);
  EXPECT_EQ(apply_update({.interrupted_ids = {1}}), 0);
  EXPECT_EQ(apply_transition(delete_host, "host", false), 0);
}

TEST_F(AttachmentTest, PinnedNameEndsWithAnyGapInWriteAccessOrALoss) {
  AttachmentId id = 1;
  std::vector<std::function<void()>> events = list_access_gaps();
  events.emplace_back([this] { record_accepted_loss(); });
  for (const auto& outdate_name : events) {
    const MapVersion version = get_map().version;
    EXPECT_EQ(open_attachment(make_pinned_attachment(++id, version)), 0);
    restart_agent();
    EXPECT_EQ(open_attachment(make_pinned_attachment(++id, version)), 0);
    outdate_name();
    restart_agent();
    EXPECT_EQ(open_attachment(make_pinned_attachment(++id, version)), EACCES);
    EXPECT_EQ(get_map().attachments->size(), 1U);
  }
}

TEST_F(AttachmentTest, FirstWriteSupersedesOnlyOlderConnectionsOfItsPinnedName) {
  const MapVersion version = get_map().version;
  EXPECT_EQ(open_attachment(make_pinned_attachment(2, version)), 0);
  EXPECT_EQ(open_attachment(make_pinned_attachment(3, version + 1)), 0);
  EXPECT_EQ(apply_update({.opened = {make_pinned_attachment(4, version),
                                     make_pinned_attachment(5, version)}}),
            0);
  EXPECT_EQ(open_attachment(make_pinned_attachment(6, version)), 0);
  EXPECT_EQ(apply_update({.writing_ids = {4, 5, 2, 1}}), 0);
  for (const auto& [id, attachment] : *get_map().attachments) {
    EXPECT_EQ(attachment.is_superseded, id == 2 || id == 5) << id;
  }
}

TEST_F(AttachmentTest, OnlyTheCanonicalFormIsAPinnedName) {
  commit([](MapEditor& editor) { record_untagged_pin(editor, 1); });
  EXPECT_TRUE(parse_pinned_name(get_map(), "a.b~1.2"));
  for (const char* name :
       {"disk", "disk~", "disk~1", "disk~1.", "~1.2", "disk~1.0", "disk~01.2", "disk~+1.2",
        "disk~1.2 ", "disk~1.2.3", "disk~1.2~1.2", "disk~1.999", "disk~1.4294967298", "a b~1.2"}) {
    EXPECT_FALSE(parse_pinned_name(get_map(), name)) << name;
  }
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
  EXPECT_EQ(apply_transition(grant_volumes, "host", Names{"disk"}, GrantMode::kReadOnly, false), 0);
  EXPECT_EQ(apply_update({.opened = {make_attachment(2), make_attachment(3, false)}}), 0);
  EXPECT_FALSE(get_map().attachments->contains(2));
  EXPECT_TRUE(get_map().attachments->contains(3));
}

TEST_F(AttachmentTest, ReconnectionTakesTheEntryOfItsMarkInAFullTable) {
  const MapVersion open_version = get_map().find_attachment(1)->since_version;
  restart_agent();
  commit([](MapEditor& editor) {
    for (AttachmentId id = 100; id < 100 + kMaxAttachmentCount - 1; ++id) {
      editor.put_attachment({.id = id, .volume_id = 2, .export_name = "other", .is_dropped = true});
    }
  });
  EXPECT_EQ(apply_update({.opened = {make_attachment(2), make_attachment(3)}}), 0);
  ASSERT_TRUE(get_map().attachments->contains(2));
  EXPECT_EQ(get_map().attachments->size(), kMaxAttachmentCount);
  EXPECT_EQ(apply_update({.closed_ids = {2}}), 0);
  const std::vector<const Attachment*> marks = list_attachments(get_map(), 1);
  ASSERT_EQ(marks.size(), 1U);
  EXPECT_TRUE(is_interrupted(get_map(), *marks.front()));
  EXPECT_EQ(get_open_version(*marks.front()), open_version);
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
  EXPECT_EQ(apply_transition(delete_host, "host", true), 0);
  EXPECT_EQ(apply_transition(create_host, "renamed", NvmeIdentity(), kFirstAdministratorId), 0);
  grant_disk("renamed");
  restart_agent("renamed");
  EXPECT_EQ(open_attachment(make_attachment(2)), EACCES);
}

}  // namespace
}  // namespace symblock
