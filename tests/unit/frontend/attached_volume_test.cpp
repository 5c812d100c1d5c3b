#include "frontend/attached_volume.hpp"

#include <gtest/gtest.h>

#include "unit/client/fake_cluster.hpp"

namespace symblock {
namespace {

using Status = AttachedVolume::Status;

class AttachedVolumeTest : public testing::Test {
 protected:
  static constexpr uint64_t kVolumeSize = kExtentSize;

  void SetUp() override {
    set_grant(Grant{.volume_id = volume_id, .is_writable = true});
    access.handle_tick();
    ASSERT_TRUE(world.run_until([&] { return access.has_session(); }));
    volume.emplace(
        access, metrics,
        AttachedVolume::Target{.export_name = "volume",
                               .volume = {volume_id, kVolumeSize, store.get_map()->version},
                               .is_writable = true});
    ASSERT_TRUE(world.run_until([&] { return !volume->is_open_pending(); }));
  }

  void edit_map(const std::function<void(MapEditor&)>& edit) {
    cluster.edit_map(edit);
    cluster.copy_map(store);
  }

  void set_grant(const std::optional<Grant>& grant) {
    Host host{.id = 1, .name = "host"};
    if (grant) host.grants.push_back(*grant);
    edit_map([&](MapEditor& editor) { editor.put_host(host); });
  }

  simulation::World world;
  fake::Cluster cluster{world};
  VolumeId volume_id = cluster.create_volume("volume", kVolumeSize);
  simulation::Process process{world, "agent"};
  MapStore store;
  const FrontEndOptions options{.cluster_id = fake::kClusterId,
                                .control_endpoints = cluster.get_control_endpoints(),
                                .owner_name = "agent"};
  ClusterAccess::Startup startup;
  RequestMetrics metrics;
  ClusterAccess access{process.add_reactor(), store, options, "host", startup, metrics, [] {}};
  std::optional<AttachedVolume> volume;
};

TEST_F(AttachedVolumeTest, StatusReportsAResizeAndADeletion) {
  EXPECT_EQ(volume->get_status(), (Status{kVolumeSize, VolumeAccess::kReadWrite}));
  edit_map([&](MapEditor& editor) {
    editor.put_volume({.id = volume_id, .name = "volume", .size = 2 * kVolumeSize});
  });
  EXPECT_EQ(volume->get_status(), (Status{2 * kVolumeSize, VolumeAccess::kReadWrite}));
  edit_map([&](MapEditor& editor) { editor.erase_volume(volume_id); });
  EXPECT_EQ(volume->get_status(), Status{});
}

TEST_F(AttachedVolumeTest, StatusReportsARevocationThatALaterGrantDoesNotUndo) {
  set_grant(Grant{.volume_id = volume_id, .is_writable = false});
  EXPECT_EQ(volume->get_status().access, VolumeAccess::kReadOnly);
  set_grant(std::nullopt);
  EXPECT_EQ(volume->get_status().access, VolumeAccess::kNone);
  set_grant(Grant{.volume_id = volume_id,
                  .is_writable = true,
                  .min_open_version = cluster.get_map()->version + 1});
  EXPECT_EQ(volume->get_status().access, VolumeAccess::kReadOnly);
}

}  // namespace
}  // namespace symblock
