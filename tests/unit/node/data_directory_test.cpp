#include <gmock/gmock.h>

#include <fstream>
#include <set>
#include <thread>

#include "base/byte_string.hpp"
#include "base/files.hpp"
#include "map/map_editor.hpp"
#include "map/map_format.hpp"
#include "node/pool_layout.hpp"
#include "node/stored_file.hpp"
#include "node/stored_map.hpp"
#include "support/temporary_directory.hpp"

namespace symblock {
namespace {

using testing::HasSubstr;

constexpr StoredFileType kTestFile{.file_name = "test", .magic = "TESTFILE", .format_version = 1};

TEST(ReplaceFile, IsPrivateDespiteALeftoverAndKeepsOtherFiles) {
  namespace fs = std::filesystem;
  const TemporaryDirectory temporary_directory;
  const fs::path& directory = temporary_directory.get_path();
  for (const char* name : {".key.tmp", "key.new"}) {
    std::ofstream(directory / name) << "other contents";
    fs::permissions(directory / name, fs::perms::all);
  }
  ASSERT_TRUE(replace_file(directory / "key", "secret"));
  EXPECT_EQ(read_file(directory / "key", 100).value(), "secret");
  EXPECT_EQ(fs::status(directory / "key").permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_TRUE(fs::exists(directory / "key.new"));
  EXPECT_FALSE(fs::exists(directory / ".key.tmp"));
}

TEST(StoredFile, RefusesOtherVersionsAndCorruption) {
  const TemporaryDirectory temporary_directory;
  const std::filesystem::path& directory = temporary_directory.get_path();
  EXPECT_EQ(load_stored_file(directory, kTestFile).value(), std::nullopt);
  ASSERT_TRUE(save_stored_file(directory, kTestFile, as_byte_span("body")));
  EXPECT_EQ(load_stored_file(directory, kTestFile).value(), copy_bytes("body"));

  StoredFileType other_type = kTestFile;
  other_type.format_version = 2;
  EXPECT_THAT(load_stored_file(directory, other_type).error().message,
              HasSubstr("has format version 1"));
  const std::string contents = read_file(directory / "test", 100).value();
  for (size_t size = 0; size < contents.size(); ++size) {
    ASSERT_TRUE(replace_file(directory / "test", contents.substr(0, size)));
    EXPECT_EQ(load_stored_file(directory, kTestFile).error().code, EBADMSG);
  }
}

TEST(StoredMap, LoadsTheLastSnapshotOnlyForItsCluster) {
  const TemporaryDirectory directory;
  {
    MapWriter writer(directory.get_path());
    for (const uint32_t base_slice_count : {2, 4}) {
      MapStore source;
      ASSERT_TRUE(source.apply_update(encode_genesis_map(7, base_slice_count).value()));
      writer.submit_map(source.get_map());
    }
  }
  MapStore store;
  ASSERT_TRUE(load_stored_map(directory.get_path(), 7, store));
  EXPECT_EQ(store.get_map()->base_slices.size(), 4);
  MapStore other_store;
  EXPECT_THAT(load_stored_map(directory.get_path(), 8, other_store).error().message,
              HasSubstr("belongs to cluster 0000000000000007"));
}

// Ignoring the change would let this release replace the log.
TEST(StoredMap, RefusesALogWithALaterClusterVersion) {
  const TemporaryDirectory directory;
  MapStore source;
  ASSERT_TRUE(source.apply_update(encode_genesis_map(7, 2).value()));
  MapEditor editor(source.get_map());
  editor.set_cluster_version(kMaxClusterVersion + 1);
  MapWriter(directory.get_path())
      .submit_extension(source, {.deltas = editor.encode_delta(), .version = 2});
  MapStore store;
  const Result<void> loaded = load_stored_map(directory.get_path(), 7, store);
  ASSERT_FALSE(loaded);
  EXPECT_THAT(loaded.error().message, HasSubstr("the map has format version"));
}

TEST(StoredMap, LargeMapGetsANewSnapshotOnlyAfterManyChanges) {
  constexpr uint32_t kBaseSliceCount = 32768;
  const TemporaryDirectory directory;
  MapStore source;
  ASSERT_TRUE(source.apply_update(encode_genesis_map(7, kBaseSliceCount).value()));
  MapWriter writer(directory.get_path());
  std::set<std::string> snapshots;
  const auto store_change = [&](uint32_t changed_count) {
    MapEditor editor(source.get_map());
    for (uint32_t index = 0; index < changed_count; ++index) editor.edit_pool_placement(index);
    ASSERT_TRUE(source.apply_update(editor.encode_delta()));
    writer.submit_map(source.get_map(), &source);
    while (writer.get_stored_version() != source.get_version()) std::this_thread::yield();
    snapshots.insert(read_file(directory.get_path() / "map", size_t{16} << 20).value());
    MapStore loaded;
    ASSERT_TRUE(load_stored_map(directory.get_path(), 7, loaded));
    EXPECT_EQ(loaded.get_map()->get_head(), source.get_map()->get_head());
  };
  for (int count = 0; count < 4; ++count) store_change(64);
  EXPECT_EQ(snapshots.size(), 1);
  store_change(kBaseSliceCount / 2);
  EXPECT_EQ(snapshots.size(), 2);
}

TEST(PoolLayout, RefusesAChangedShardCountOrCapacity) {
  const TemporaryDirectory directory;
  PoolConfig pool{{.shard_count = 2, .data_directory = directory.get_path()}, uint64_t{1} << 30};
  ASSERT_TRUE(check_pool_layout(7, pool));
  PoolConfig changed = pool;
  changed.shard_count = 3;
  EXPECT_THAT(check_pool_layout(7, changed).error().message, HasSubstr("shards = 3"));
  changed = pool;
  changed.capacity *= 2;
  EXPECT_THAT(check_pool_layout(7, changed).error().message, HasSubstr("capacity = 2GiB"));
  EXPECT_FALSE(check_pool_layout(8, pool));
  EXPECT_TRUE(check_pool_layout(7, pool));
}

TEST(PoolLayout, RefusesACapacityAboveTheFileSystemSize) {
  const TemporaryDirectory directory;
  const auto space = std::filesystem::space(directory.get_path());
  const uint64_t reserved_size = space.free - space.available;
  PoolConfig pool{{.shard_count = 1, .data_directory = directory.get_path()},
                  space.capacity - reserved_size + 1};
  EXPECT_THAT(check_pool_layout(7, pool).error().message, HasSubstr("mount the pool's disk"));
  --pool.capacity;
  EXPECT_TRUE(check_pool_layout(7, pool));
}

// Two nodes that started on each other's disks would discard both replicas of some slices.
TEST(PoolLayout, RefusesTheDirectoryOfAnotherNode) {
  const TemporaryDirectory directory;
  PoolConfig pool{{.name = "pool-1", .shard_count = 1, .data_directory = directory.get_path()}, 1};
  ASSERT_TRUE(check_pool_layout(7, pool));
  pool.name = "pool-2";
  EXPECT_THAT(check_pool_layout(7, pool).error().message,
              HasSubstr(R"(belongs to pool node "pool-1", not to "pool-2")"));
}

}  // namespace
}  // namespace symblock
