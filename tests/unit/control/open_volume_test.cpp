// Reports of open volumes, and their listing. All times are simulated.
#include "admin/open_volume_reporter.hpp"
#include "control/open_volume_table.hpp"
#include "map/catalog_transitions.hpp"
#include "unit/control/control_cluster.hpp"

namespace symblock {
namespace {

using enum AdminOperation;

std::vector<std::string> make_volume_names(size_t count) {
  std::vector<std::string> names(count);
  for (size_t index = 0; index < count; ++index) names[index] = fmt::format("v{}", index);
  return names;
}

class OpenVolumeTableTest : public testing::Test, public MapBuilder {
 protected:
  static constexpr size_t kVolumeCount = 20;

  void SetUp() override {
    commit([](MapEditor& editor) {
      const std::vector<std::string> names = make_volume_names(kVolumeCount);
      EXPECT_TRUE(create_volumes(editor, names, kBlockSize, WritePolicy::kWriteBack));
      EXPECT_TRUE(create_host(editor, "host"));
      EXPECT_TRUE(grant_volumes(editor, "host", {names.data(), 1}, GrantMode::kExclusive));
    });
  }
};

TEST_F(OpenVolumeTableTest, ListsOnlyLiveHostsWithAccess) {
  OpenVolumeTable table;
  const auto list_entries = [&](Duration time) {
    return table.list_open_volumes(get_map(), Timestamp(time), {}, 10).entries;
  };
  table.record_report(
      1, get_map(), {},
      {.ids = {1, UINT64_MAX}, .host_name = "host", .open_volumes = {{1, 2}, {1, 1}, {2, 2}}}, {});
  const auto entries = list_entries(0s);
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(entries[0].host_name, "host");
  EXPECT_EQ(entries[0].open_volume.open_version, 1);
  EXPECT_TRUE(list_entries(kOpenVolumeTimeout).empty());
  commit([](MapEditor& editor) { EXPECT_TRUE(fence_host(editor, "host")); });
  EXPECT_TRUE(list_entries(0s).empty());
}

TEST_F(OpenVolumeTableTest, ListsASilentLibraryUntilItsChannelCloses) {
  OpenVolumeTable table;
  const Timestamp now(10 * kOpenVolumeTimeout);
  table.record_report(1, get_map(), {},
                      {.ids = {1, UINT64_MAX}, .library_id = 7, .open_volumes = {{1, 1}}}, {});
  table.erase_expired_reports(now);
  const OpenVolumePage page = table.list_open_volumes(get_map(), now, {}, 10);
  ASSERT_EQ(page.entries.size(), 1);
  EXPECT_GT(page.entries[0].open_volume.open_version, get_map().version);
  EXPECT_TRUE(page.library_ids.empty());
  table.handle_close(1);
  EXPECT_TRUE(table.list_open_volumes(get_map(), now, {}, 10).entries.empty());
}

TEST_F(OpenVolumeTableTest, PagesOfUnequalControllersHaveEachEntryOnce) {
  constexpr size_t kPageSize = 3;
  std::array<OpenVolumeTable, 2> tables;
  std::set<OpenVolumeKey> expected_keys;
  for (size_t step = 1; step <= 9; ++step) {
    const Identity peer{.name = fmt::format("peer-{}", step)};
    AdminRequest report{.ids = {1, UINT64_MAX}};
    for (VolumeId id = 1; id <= kVolumeCount; id += step) {
      report.open_volumes.push_back({id, 1});
      expected_keys.emplace(id, peer.name);
    }
    tables[step % 4 == 0 ? 0 : 1].record_report(10 - step, get_map(), peer, report, {});
  }
  std::vector<OpenVolumeKey> keys;
  for (OpenVolumePage page{.has_more = true}; page.has_more;) {
    std::array<NodeMetrics, 2> replies;
    for (size_t index = 0; index < tables.size(); ++index) {
      replies[index].open_volumes = tables[index].list_open_volumes(
          get_map(), {}, keys.empty() ? OpenVolumeKey() : keys.back(), kPageSize);
    }
    page = merge_open_volume_pages(replies);
    ASSERT_LE(page.entries.size(), tables.size() * kPageSize);
    for (const HostOpenVolume& entry : page.entries) keys.push_back(entry.get_key());
  }
  EXPECT_EQ(keys, std::vector(expected_keys.begin(), expected_keys.end()));
}

// The reporter of host "reporter" first connects to c3, and `client` to c1 or c2.
class OpenVolumeTest : public testing::Test, public ControlCluster {
 protected:
  void open_volumes(size_t count) {
    start_cluster();
    ASSERT_TRUE(run_request(
        {.operation = kCreateVolumes, .names = make_volume_names(count), .size = kBlockSize}));
    for (VolumeId id = 1; id <= count; ++id) handles.push_back(reporter_.add_open_volume(id, 1));
    reactor_.post([this] {
      reporter_client_.submit({.operation = kFetchMap}, 1s, [](const Result<AdminReply>&) {});
    });
    world.run_for(2s);
  }

  OpenVolumePage fetch_page(const OpenVolumeKey& last_key = {}) {
    return run_request({.operation = kListOpenVolumes, .last_open_volume = last_key})
        .value()
        .open_volumes;
  }

  void expect_handle_in_complete_pages() {
    OpenVolumePage page;
    for (const Timestamp end = world.get_time() + 10s; world.get_time() < end;
         world.run_for(20ms)) {
      page = fetch_page();
      ASSERT_TRUE(!page.has_all_reports || !page.entries.empty());
    }
    EXPECT_TRUE(page.has_all_reports);
  }

  std::vector<OpenVolumePointer> handles;

 private:
  simulation::Process process_{world, "reporter"};
  Reactor& reactor_ = process_.add_reactor();
  MapStore store_;
  AdminClient reporter_client_{
      reactor_,
      store_,
      {.cluster_id = kTestClusterId, .name = "reporter", .credential = options.credential},
      {.endpoints = {{"c3", 1000}}}};
  OpenVolumeReporter reporter_{reactor_, reporter_client_, ""};
};

TEST_F(OpenVolumeTest, ManyVolumesAreReportedAndListedInPages) {
  open_volumes(3000);
  for (const size_t expected_count : {3000, 500, 0}) {
    handles.resize(expected_count);
    world.run_for(1s);
    OpenVolumePage page = fetch_page();
    size_t count = page.entries.size();
    while (page.has_more) {
      page = fetch_page(page.entries.back().get_key());
      count += page.entries.size();
    }
    EXPECT_EQ(count, expected_count);
  }
}

TEST_F(OpenVolumeTest, CrashOfAControllerHidesNoHandle) {
  open_volumes(1);
  kill_node("c3");
  expect_handle_in_complete_pages();
}

TEST_F(OpenVolumeTest, RestartOfAControllerHidesNoHandle) {
  open_volumes(1);
  start_node("c3");
  expect_handle_in_complete_pages();
}

TEST_F(OpenVolumeTest, PauseOfAControllerHidesNoHandle) {
  open_volumes(1);
  nodes["c3"]->process.set_paused(true);
  expect_handle_in_complete_pages();
}

TEST_F(OpenVolumeTest, EvictedControllerThatStillAnswersHidesNoHandle) {
  open_volumes(1);
  nodes["c3"]->is_shard_hung = true;
  expect_handle_in_complete_pages();
  EXPECT_FALSE(is_up("c3"));
}

TEST_F(OpenVolumeTest, ControllerThatOnlyHostsReachHidesNoHandle) {
  open_volumes(1);
  // The search during an earlier outage of the database tries 3 others, and ends on c2.
  for (const bool is_isolated : {true, false}) {
    network.set_isolated(simulation::MemoryDatabase::kHost, is_isolated);
    world.run_for(5s);
  }
  network.block("c2", simulation::MemoryDatabase::kHost);
  for (const auto& [host, node] : nodes) {
    if (host == "c2") continue;
    network.block("c2", host);
    network.block(host, "c2");
  }
  expect_handle_in_complete_pages();
  EXPECT_FALSE(is_up("c2"));
}

TEST_F(OpenVolumeTest, ResetOfAConnectionHidesNoHandle) {
  open_volumes(1);
  for (const simulation::StreamInfo& stream : network.list_streams()) {
    if (*stream.destination_host == "reporter") network.reset_connection(stream.id);
  }
  expect_handle_in_complete_pages();
}

}  // namespace
}  // namespace symblock
