#include "map/catalog_transitions.hpp"
#include "map/host_transitions.hpp"
#include "map/volume_access.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

constexpr size_t kHostCount = 600;
constexpr size_t kVolumesPerHost = 5;

std::string get_host_name(size_t index) { return fmt::format("database-{}", index); }

std::vector<std::string> list_volume_names(size_t first_host, size_t host_count) {
  std::vector<std::string> names(host_count * kVolumesPerHost);
  for (size_t index = 0; index < names.size(); ++index) {
    names[index] = fmt::format("volume-{}", first_host * kVolumesPerHost + index);
  }
  return names;
}

// Each host can write its own volumes.
class HostTest : public testing::Test, public MapBuilder {
 protected:
  HostTest() {
    commit([](MapEditor& editor) {
      EXPECT_TRUE(create_volumes(editor, list_volume_names(0, kHostCount), kExtentSize, {}));
    });
    size_without_hosts = encode_map_snapshot(get_map()).size();
    commit([](MapEditor& editor) {
      for (size_t index = 0; index < kHostCount; ++index) {
        EXPECT_TRUE(create_host(editor, get_host_name(index)));
        EXPECT_TRUE(grant_volumes(editor, get_host_name(index), list_volume_names(index, 1),
                                  GrantMode::kExclusive));
      }
    });
  }

  int grant(const std::string& host_name, const std::vector<std::string>& names, GrantMode mode) {
    int code = 0;
    commit([&](MapEditor& editor) {
      code = get_error_code(grant_volumes(editor, host_name, names, mode));
      EXPECT_EQ(editor.get_edit_count() != 0, code == 0);
    });
    return code;
  }

  size_t size_without_hosts = 0;
};

TEST_F(HostTest, HandleOfAReadOnlyGrantCannotWriteUnderALaterGrant) {
  const std::vector<std::string> names = list_volume_names(0, 1);
  ASSERT_EQ(grant(get_host_name(2), names, GrantMode::kReadOnly), 0);
  const MapVersion open_version = get_map().version;
  ASSERT_EQ(grant(get_host_name(2), names, GrantMode::kShared), 0);
  const Grant& writable_grant =
      *get_map().find_host(get_host_name(2))->find_grant(get_map().find_volume(names[0])->id);
  EXPECT_FALSE(writable_grant.allows_writes(open_version));
  EXPECT_TRUE(writable_grant.allows_writes(get_map().version));
}

TEST_F(HostTest, HostsAndGrantsKeepTheMapSmall) {
  EXPECT_LT(encode_map_snapshot(get_map()).size() - size_without_hosts, 32768);
  commit([](MapEditor& editor) {
    EXPECT_TRUE(fence_host(editor, "database-1"));
    EXPECT_LT(editor.encode_delta().size(), 128);
  });
}

TEST_F(HostTest, GrantsAllVolumesOrNone) {
  EXPECT_EQ(grant("absent", {"volume-0"}, GrantMode::kReadOnly), ENOENT);
  EXPECT_EQ(grant("database-1", {"volume-0", "absent"}, GrantMode::kReadOnly), ENOENT);
  EXPECT_EQ(grant("database-1", {"volume-5", "volume-0"}, GrantMode::kExclusive), EBUSY);
  EXPECT_EQ(grant("database-1", {"volume-0"}, GrantMode{3}), EINVAL);
  EXPECT_EQ(grant("database-0", {"volume-0", "volume-0"}, GrantMode::kReadOnly), 0);
  EXPECT_EQ(grant("database-1", {"volume-5", "volume-0"}, GrantMode::kExclusive), 0);
  EXPECT_EQ(VolumeView(get_map(), "database-0").get_access(1), VolumeAccess::kReadOnly);
  EXPECT_EQ(VolumeView(get_map(), "database-1").get_access(1), VolumeAccess::kReadWrite);
  EXPECT_EQ(VolumeView(get_map(), "database-1").list_volumes().size(), kVolumesPerHost + 1);
  EXPECT_TRUE(VolumeView(get_map(), "absent").list_volumes().empty());
}

TEST_F(HostTest, RevocationsBeyondTheLimitAreReducedToAVersion) {
  const std::vector<std::string> names = list_volume_names(0, kHostCount);
  for (size_t index = 0; index <= kMaxRevocationCount / names.size(); ++index) {
    EXPECT_EQ(get_map().find_volume(1)->dropped_revocation_version, 0U);
    commit([&](MapEditor& editor) {
      EXPECT_TRUE(revoke_volumes(editor, get_host_name(index), names));
    });
  }
  size_t count = 0;
  for (const auto& [id, volume] : *get_map().volumes) {
    count += volume.revocations.size();
    EXPECT_EQ(volume.dropped_revocation_version,
              volume.revocations.empty() ? get_map().version : 0);
  }
  EXPECT_LE(count, kMaxRevocationCount);
  EXPECT_GT(count, kMaxRevocationCount - kHostCount);
}

TEST_F(HostTest, RefusesGrantsBeyondTheLimit) {
  const std::vector<std::string> names = list_volume_names(0, kHostCount);
  const size_t full_host_count = kMaxGrantCount / names.size() - 1;
  for (size_t index = 0; index < full_host_count; ++index) {
    EXPECT_EQ(grant(get_host_name(index), names, GrantMode::kShared), 0);
  }
  EXPECT_EQ(grant(get_host_name(full_host_count), names, GrantMode::kShared), ENOSPC);
}

}  // namespace
}  // namespace symblock
