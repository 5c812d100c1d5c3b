// A slot never reads as another block, although all blocks have the same checksum.
#include <gmock/gmock.h>

#include "base/byte_string.hpp"
#include "base/files.hpp"
#include "base/test_hooks.hpp"
#include "formats/samples.hpp"
#include "formats/simulated_store.hpp"
#include "pool/unpinned_read.hpp"

namespace symblock::formats {
namespace {

using pool::get_slot_offset;
using pool::SlotHeader;
using pool::StoredBlock;

constexpr VolumeId kTestVolumeId = kSampleVolumeId + 1;
constexpr uint32_t kWrittenBlockCount = 200;

ByteVector make_checksummed_block(uint64_t block_index, WriteVersion version) {
  ByteVector block = make_sample_block(block_index, version);
  constexpr size_t kOffset = kBlockSize - sizeof(uint32_t);
  store_value(&block[kOffset], compute_checksum(ByteSpan(block).first(kOffset)));
  return block;
}

void start_store(SimulatedStore& disk, uint32_t cluster_version) {
  SYMBLOCK_CHECK(disk.open(kSampleClusterId));
  auto map = std::make_shared<ClusterMap>(*make_snapshot_map());
  map->settings.cluster_version = cluster_version;
  disk.start(map);
  disk.get_store().get_log().append_state(pool::OperationType::kRaiseState, 0, {.since_epoch = 1});
}

void write_version(SimulatedStore& disk, WriteVersion version) {
  pool::PoolStore& store = disk.get_store();
  disk.run_task(store.wait_for_space(pool::estimate_slot_count(kWrittenBlockCount, 0)));
  for (uint64_t index = 0; index < kWrittenBlockCount; ++index) {
    const ByteVector block = make_checksummed_block(index, version);
    store.get_log().append_block(0, {kTestVolumeId, index}, version,
                                 {compute_checksum(block), block.data()});
  }
  SYMBLOCK_CHECK(disk.run_task(store.get_log().commit()) == 0);
}

SlotHeader load_slot_header(ByteSpan image, uint32_t slot) {
  return load_value<SlotHeader>(&image[get_slot_offset(slot)]);
}

// Gives the last slot of a stripe, whose data is exactly one disk block, the data of another block.
StoredBlock replace_slot_data(MutableByteSpan image, WriteVersion version) {
  uint32_t slot = pool::kSlotsPerStripe - 1;
  while (load_slot_header(image, slot).version != version) slot += pool::kSlotsPerStripe;
  store_bytes(&image[get_slot_offset(slot) + sizeof(SlotHeader)], make_checksummed_block(999, 1));
  return {load_slot_header(image, slot).address, version, slot};
}

// Counts the blocks of kTestVolumeId by their description.
std::map<std::string, int> count_stored_blocks(ByteSpan image) {
  SimulatedStore disk(image);
  SYMBLOCK_CHECK(disk.open(kSampleClusterId) && disk.load_index());
  std::map<std::string, int> counts;
  disk.read_blocks([&](const StoredBlock& block, pool::BlockData data) {
    if (block.address.volume_id != kTestVolumeId) return;
    const bool is_expected = std::ranges::equal(
        data.get_bytes(), make_checksummed_block(block.address.block_index, block.version));
    ++counts[!data.is_intact() ? "corrupt"
             : is_expected     ? fmt::format("version {}", block.version)
                               : "wrong"];
  });
  return counts;
}

// Writes the versions 1001 and 1002, and then replaces the data of one slot of the second.
std::map<std::string, int> lose_disk_write(bool is_last_group) {
  SimulatedStore disk;
  start_store(disk, kClusterVersion5);
  write_version(disk, 1001);
  write_version(disk, 1002);
  if (!is_last_group) disk.run_task(disk.get_store().wait_for_new_checkpoint());
  ByteVector image = disk.copy_image();
  replace_slot_data(image, 1002);
  return count_stored_blocks(image);
}

// Answers the first read from `image` once complete_read is called, and others from `file`.
class DelayedFile final : public File {
 public:
  DelayedFile(File& file, ByteSpan image) : file_(file), image_(image) {}

  [[nodiscard]] uint64_t get_size() const override { return file_.get_size(); }
  void read(uint64_t offset, MutableByteSpan buffer, Callback callback) override {
    if (callback_) return file_.read(offset, buffer, std::move(callback));
    store_bytes(buffer.data(), image_.subspan(offset, buffer.size()));
    callback_ = std::move(callback);
  }
  void write(uint64_t /*offset*/, ByteSpan /*buffer*/, Callback /*callback*/) override {}
  void sync(Callback /*callback*/) override {}
  void deallocate(uint64_t /*offset*/, uint64_t /*size*/, Callback /*callback*/) override {}
  void complete_read() { callback_(0); }

 private:
  File& file_;
  ByteSpan image_;
  Callback callback_;
};

class SlotHashTest : public testing::Test {
 protected:
  SlotHashTest() { test_hooks = {}; }
  ~SlotHashTest() override { test_hooks = {}; }

  using Counts = std::map<std::string, int>;
};

TEST_F(SlotHashTest, TornGroupIsDropped) {
  EXPECT_EQ(lose_disk_write(/*is_last_group=*/true), (Counts{{"version 1001", 200}}));
  test_hooks.disabled_rule = "pool.hash_slots";
  EXPECT_EQ(lose_disk_write(/*is_last_group=*/true), (Counts{{"version 1002", 199}, {"wrong", 1}}));
}

TEST_F(SlotHashTest, LostWriteIsCorrupt) {
  EXPECT_EQ(lose_disk_write(/*is_last_group=*/false),
            (Counts{{"version 1002", 199}, {"corrupt", 1}}));
}

TEST_F(SlotHashTest, FileOfVersion4IsConvertedOnlyAtClusterVersion5) {
  const ByteVector fixture =
      copy_bytes(read_file(FIXTURE_DIRECTORY "/0.4.0/shard-0.pool", kMinPoolShardCapacity).value());
  for (const uint32_t cluster_version : {kFirstClusterVersion, kClusterVersion5}) {
    SimulatedStore disk(fixture);
    start_store(disk, cluster_version);
    write_version(disk, 1001);
    disk.get_world().run_for(std::chrono::milliseconds(100));
    const ByteVector image = disk.copy_image();
    for (const size_t offset : {size_t{0}, size_t{kBlockSize}}) {
      EXPECT_EQ(load_value<pool::Superblock>(&image[offset]).format_version, cluster_version);
    }
    uint32_t hashed_count = 0;
    for (uint32_t slot = 0; slot < disk.get_store().get_slot_count(); ++slot) {
      hashed_count += load_slot_header(image, slot).hash_check != 0 ? 1 : 0;
    }
    EXPECT_EQ(hashed_count, cluster_version == kClusterVersion5 ? kWrittenBlockCount : 0);
    EXPECT_EQ(count_stored_blocks(image), (Counts{{"version 1001", 200}}));
    EXPECT_THAT(read_pool_sample(image).value(),
                testing::IsSupersetOf(list_pool_sample_contents()));
  }
}

TEST_F(SlotHashTest, ReadOfAnUnhashedSlotDetectsItsReuse) {
  SimulatedStore disk;
  start_store(disk, kFirstClusterVersion);
  pool::PoolStore& store = disk.get_store();
  WriteVersion version = 1001;
  write_version(disk, version);
  ByteVector image = disk.copy_image();
  const std::array blocks{replace_slot_data(image, version)};

  DelayedFile slow_file(store.get_file(), image);
  pool::BlockReader reader;
  pool::Task<int> read = pool::read_live_slots(store, slow_file, blocks, reader);
  while (load_slot_header(disk.copy_image(), blocks[0].slot).version == blocks[0].version) {
    write_version(disk, ++version);
  }
  slow_file.complete_read();
  EXPECT_EQ(disk.run_task(std::move(read)), 0);
  EXPECT_FALSE(reader.get_block(0).is_intact());

  // This read starts after the segment's allocation.
  DelayedFile racing_file(store.get_file(), image);
  ASSERT_TRUE(disk.load_index());
  pool::Task<int> late_read = pool::read_possibly_dead_slots(store, racing_file, blocks, reader);
  racing_file.complete_read();
  EXPECT_EQ(disk.run_task(std::move(late_read)), 0);
  EXPECT_FALSE(reader.get_block(0).is_intact());
}

}  // namespace
}  // namespace symblock::formats
