// Every release must read the files that each earlier release wrote, and refuse a later format.
#include <gmock/gmock.h>

#include "base/byte_string.hpp"
#include "base/files.hpp"
#include "base/serialization.hpp"
#include "block/storage_limits.hpp"
#include "cache/cache_check.hpp"
#include "cache/cache_file.hpp"
#include "cache/slot_arena.hpp"
#include "etcd/compression.hpp"
#include "formats/samples.hpp"
#include "formats/simulated_store.hpp"
#include "node/pool_layout.hpp"
#include "node/stored_map.hpp"
#include "unit/support/temporary_directory.hpp"

namespace symblock::formats {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;
using testing::UnorderedElementsAreArray;

constexpr uint32_t kUnknownVersion = 99;

std::vector<std::string> list_releases() {
  std::vector<std::string> releases;
  for (const auto& entry : fs::directory_iterator(FIXTURE_DIRECTORY)) {
    releases.push_back(entry.path().filename());
  }
  return releases;
}

class FormatFixture : public testing::TestWithParam<std::string> {
 protected:
  FormatFixture() { fs::copy(fs::path(FIXTURE_DIRECTORY) / GetParam(), directory); }

  [[nodiscard]] ByteVector load_file(const char* name) const {
    return copy_bytes(read_file(directory / name, kMinPoolShardCapacity).value());
  }

  // Returns the new contents of the file.
  ByteVector store_unknown_version(const char* name, std::initializer_list<size_t> offsets) const {
    ByteVector contents = load_file(name);
    for (const size_t offset : offsets) store_value(&contents[offset], kUnknownVersion);
    EXPECT_TRUE(replace_file(directory / name, as_string_view(contents)));
    return contents;
  }

  TemporaryDirectory temporary_directory;
  const fs::path& directory = temporary_directory.get_path();
};

TEST(FormatFixtures, IncludeThisRelease) {
  EXPECT_THAT(list_releases(), testing::Contains(SYMBLOCK_VERSION)) << "run make format-fixture";
}

// Stored versions, sessions and auxiliary blocks are interpreted with these functions.
TEST(FormatFixtures, SharedEncodingsAreUnchanged) {
  EXPECT_EQ(get_first_write_version(3), uint64_t{3} << 34);
  EXPECT_EQ(get_opening_version(0x9'0000'0001), 9U);
  EXPECT_EQ(make_auxiliary_block(8, kFirstPayloadIndex), 0x8000'0000'0002'0100U);
}

TEST_P(FormatFixture, PoolIsReadWhole) {
  const ByteVector layout = load_file("layout");
  EXPECT_TRUE(check_pool_layout(kSampleClusterId, make_sample_pool_config(directory)));
  EXPECT_EQ(load_file("layout"), layout);
  const auto contents = read_pool_sample(load_file("shard-0.pool"));
  ASSERT_TRUE(contents) << contents.error().message;
  EXPECT_THAT(*contents, UnorderedElementsAreArray(list_pool_sample_contents()));
}

TEST_P(FormatFixture, PoolHistoriesAreReadWhole) {
  const bool has_histories =
      GetParam() != "0.1.0" && GetParam() != "0.2.0" && GetParam() != "0.3.0";
  ASSERT_EQ(fs::exists(directory / "history.pool"), has_histories);
  if (!has_histories) return;
  const auto contents = read_history_sample(load_file("history.pool"));
  ASSERT_TRUE(contents) << contents.error().message;
  EXPECT_THAT(*contents, UnorderedElementsAreArray(list_history_sample_contents()));
}

pool::Task<> convert_pool(SimulatedStore& disk) {
  const Result<uint64_t> opened = co_await disk.get_store().open(kSampleClusterId, 0);
  EXPECT_TRUE(opened);
  disk.start(kSampleClusterId);
  co_await disk.get_store().wait_for_new_checkpoint();
}

TEST_P(FormatFixture, PoolIsReadWholeAfterAPowerLossDuringItsConversion) {
  const ByteVector file = load_file("shard-0.pool");
  bool is_converted = false;
  for (Duration delay{}; !is_converted; delay += std::chrono::microseconds(150)) {
    SimulatedStore disk(file);
    const pool::Task<> conversion = convert_pool(disk);
    disk.get_world().run_for(delay);
    is_converted = conversion.await_ready();
    EXPECT_TRUE(
        !is_converted ||
        disk.get_store().get_index().find_entry({0, {0, kSampleVolumeId}})->page.is_valid());
    disk.cut_power();
    const auto contents = read_pool_sample(disk.copy_image());
    ASSERT_TRUE(contents) << contents.error().message;
    ASSERT_THAT(*contents, UnorderedElementsAreArray(list_pool_sample_contents()));
  }
}

TEST_P(FormatFixture, CacheIsReadWhole) {
  ByteVector memory = load_file("cache");
  const auto contents = read_cache_sample(memory);
  ASSERT_TRUE(contents) << contents.error().message;
  EXPECT_THAT(*contents, UnorderedElementsAreArray(list_cache_sample_contents()));
}

// Each image has the words of the converted file up to some offset, and the old header.
TEST_P(FormatFixture, CacheIsReadWholeAfterAnInterruptedConversion) {
  ByteVector image = load_file("cache");
  ByteVector converted = image;
  ASSERT_TRUE(open_cache_memory(converted, {kSampleClusterId, 0, kSampleCacheShardCount}));
  store_value(&image[8], kCacheFormatVersion);
  for (size_t offset = kBlockSize; offset < image.size(); offset += sizeof(uint64_t)) {
    const auto word = load_value<uint64_t>(&converted[offset]);
    if (word == load_value<uint64_t>(&image[offset])) continue;
    store_value(&image[offset], word);
    ByteVector memory = image;
    EXPECT_THAT(read_cache_sample(memory).value(),
                UnorderedElementsAreArray(list_cache_sample_contents()));
  }
}

// Both sides are encoded by this release, so a field that it added has its default on both.
TEST_P(FormatFixture, MapIsReadWhole) {
  MapStore store;
  const auto loaded = load_stored_map(directory, kSampleClusterId, store);
  ASSERT_TRUE(loaded) << loaded.error().message;
  ClusterMap expected_map = make_sample_map();
  expected_map.settings.may_have_unstaged_writes = GetParam() == "0.1.0" || GetParam() == "0.2.0";
  EXPECT_EQ(encode_map_snapshot(*store.get_map()), encode_map_snapshot(expected_map));

  const ByteVector delta = decompress_value(as_string_view(load_file("etcd-delta"))).value();
  ASSERT_TRUE(store.apply_update(delta));
  EXPECT_EQ(store.get_map()->find_volume("erased"), nullptr);
  const auto change = decode_value<MapChange>(ByteSpan(delta).subspan(sizeof(MapChangeHeader)), "");
  EXPECT_EQ(encode_value(change.value()), encode_value(make_sample_map_change()));
}

// The map stores this digest, so another function would report the loss of an intact replica.
TEST_P(FormatFixture, ReplicaDigestIsUnchanged) {
  SimulatedStore disk(load_file("shard-0.pool"));
  ASSERT_TRUE(disk.open(kSampleClusterId));
  ASSERT_TRUE(disk.load_index());
  pool::PoolIndex& index = disk.get_store().get_index();
  EXPECT_EQ(index.compute_swept_digest(index.get_replica(0)), 0xb3aa8b7b1a1520a9U);
  EXPECT_EQ(index.compute_swept_digest(index.get_replica(1)), 0xb75f9bfefd1a5ec4U);
}

// This release derives the expected keys, so the keys that hosts already have stay valid.
TEST_P(FormatFixture, ConfigFilesAreReadWhole) {
  ClusterConfig expected = make_sample_cluster_config();
  expected.key_path = directory / expected.key_path;
  const auto config = load_cluster_config(directory / "cluster.toml");
  ASSERT_TRUE(config) << config.error().message;
  EXPECT_EQ(*config, expected);
  EXPECT_EQ(load_client_config(directory / "client.toml").value(),
            make_sample_administrator_config());
  EXPECT_EQ(load_client_config(directory / "host.toml").value(), make_sample_host_config());
}

TEST_P(FormatFixture, UnknownConfigVersionIsRefused) {
  const auto store_later_version = [this](const char* name) {
    EXPECT_TRUE(replace_file(directory / name, "format_version = 99\nlater_key = true\n"));
  };
  const auto is_version_error = AllOf(HasSubstr("format_version"), HasSubstr("99"));
  for (const char* name : {"sample.key", "cluster.toml"}) {
    store_later_version(name);
    EXPECT_THAT(load_cluster_config(directory / "cluster.toml").error().message,
                AllOf(HasSubstr(name), is_version_error));
  }
  store_later_version("host.toml");
  EXPECT_THAT(load_client_config(directory / "host.toml").error().message, is_version_error);
}

TEST_P(FormatFixture, UnknownPoolVersionIsRefusedUnmodified) {
  // The checksums no longer match, as if that version computed them differently.
  const ByteVector file = store_unknown_version("shard-0.pool", {4, kBlockSize + 4});
  SimulatedStore disk(file);
  EXPECT_THAT(disk.open(kSampleClusterId).error().message, HasSubstr("format version 99"));
  EXPECT_TRUE(disk.copy_image() == file);

  const ByteVector layout = store_unknown_version("layout", {8});
  EXPECT_THAT(
      check_pool_layout(kSampleClusterId, make_sample_pool_config(directory)).error().message,
      HasSubstr("format version 99"));
  EXPECT_EQ(load_file("layout"), layout);
}

TEST_P(FormatFixture, UnknownCacheVersionIsRefusedUnmodified) {
  const ByteVector file = store_unknown_version("cache", {8});
  ByteVector memory = file;
  EXPECT_THAT(read_cache_sample(memory).error().message, HasSubstr("format version 99"));
  EXPECT_TRUE(memory == file);
}

TEST_P(FormatFixture, UnknownSlotStateIsRefused) {
  ByteVector memory = load_file("cache");
  const MutableByteSpan region = get_shard_region(memory, kSampleCacheShardCount, 1);
  ASSERT_TRUE(open_cache_memory(memory, {kSampleClusterId, 0, kSampleCacheShardCount}));
  ASSERT_TRUE(check_cache_region(region));
  StoredSlot& slot = locate_slots(region)[2];
  slot.tag.store(SlotState{9}, slot.identity);
  EXPECT_THAT(check_cache_region(region).error().message, HasSubstr("slot 2 has the state 9"));
}

TEST_P(FormatFixture, UnknownMapVersionIsRefusedUnmodified) {
  const ByteVector file = store_unknown_version("map", {8});
  MapStore store;
  EXPECT_THAT(load_stored_map(directory, kSampleClusterId, store).error().message,
              HasSubstr("format version 99"));
  EXPECT_EQ(load_file("map"), file);

  ByteVector delta = decompress_value(as_string_view(load_file("etcd-delta"))).value();
  store_value(delta.data(), kUnknownVersion);
  EXPECT_THAT(store.apply_update(delta).error().message, HasSubstr("format version 99"));
  EXPECT_EQ(store.get_map(), nullptr);
}

INSTANTIATE_TEST_SUITE_P(Releases, FormatFixture, testing::ValuesIn(list_releases()));

}  // namespace
}  // namespace symblock::formats
