// The limits of the map keep every snapshot small enough for the database and for one frame.
#include <numeric>

#include "control/admin_transition.hpp"
#include "control/map_database.hpp"
#include "map/nvme_transitions.hpp"
#include "unit/map/map_builder.hpp"
#include "wire/message_type.hpp"

namespace symblock {
namespace {

// Values with the longest encodings.
constexpr uint32_t kLarge = 1U << 29;
constexpr uint64_t kHuge = uint64_t{1} << 55;
constexpr ShardId kShard{1000, 255};
constexpr size_t kExpectedSliceLimit = 65536;

// Requests splits until one is refused, or the map would have twice kExpectedSliceLimit slices.
size_t request_all_splits(MapEditor& editor) {
  size_t slice_count = kMaxBaseSliceCount;
  for (size_t index = 0; slice_count < 2 * kExpectedSliceLimit; ++index) {
    const RoutingKey first_key = get_first_base_key(index, kMaxBaseSliceCount);
    std::vector<RoutingKey> keys(512);
    std::iota(keys.begin(), keys.end(), first_key + 1);
    if (!request_split(editor, first_key, keys)) break;
    slice_count += keys.size();
  }
  return slice_count;
}

void fill_tables(MapEditor& editor) {
  const auto make_name = [](size_t id) { return fmt::format("{:0{}}", id, kMaxNameSize); };
  const std::vector<Revocation> revocations(kMaxRevocationCount / kMaxVolumeCount + 1,
                                            {kLarge, kLarge});
  for (uint32_t index = 0; index < kMaxVolumeCount; ++index) {
    editor.put_volume({kLarge + index, make_name(index), kHuge,           WritePolicy::kWriteBack,
                       kLarge,         DirtyMark::kSet,  kLarge,          kLarge,
                       kLarge,         kLarge,           kLarge,          true,
                       kLarge,         kLarge,           kLarge,          kLarge,
                       kLarge,         kLarge,           {kLarge, kHuge}, revocations});
  }
  for (uint32_t index = 0; index < kMaxSessionCount; ++index) {
    editor.put_session(
        {kHuge + index, std::string(kMaxOwnerNameSize, 'x'), kShard.node, kLarge, kLarge});
  }
  for (uint32_t index = 0; index < kMaxAttachmentCount; ++index) {
    editor.put_attachment({kHuge + index, kHuge, kLarge, kLarge,
                           fmt::format("{0}~{1}.{1}", make_name(index), kLarge), true, kLarge, true,
                           kLarge, kHuge, kLarge, AttachmentProtocol::kNbd, true, kLarge});
  }
  const std::vector<Grant> grants(kMaxGrantCount / kMaxHostCount,
                                  {kLarge, true, kLarge, kLarge, true, kLarge, kLarge, kLarge});
  const NvmeIdentity nvme{std::string(kMaxNqnSize, 'x'),
                          {kMaxNvmeAddressCount, std::string(39, 'f')}};
  for (uint32_t index = 0; index < kMaxHostCount; ++index) {
    editor.put_host({kLarge + index, make_name(index), kLarge, true, grants, kLarge, nvme});
  }
  for (uint32_t index = 0; index < kMaxReceiptCount; ++index) {
    editor.put_receipt({kHuge + index, kLarge, kHuge, {EIO, std::string(400, 'x')}});
  }
}

TEST(MapSize, SplitsStopAtTheSliceLimit) {
  MapEditor editor(MapBuilder(kMaxBaseSliceCount).store.get_map());
  EXPECT_EQ(request_all_splits(editor), kExpectedSliceLimit);
}

TEST(MapSize, AMapAtAllLimitsCanBeStoredAndSent) {
  MapEditor editor(MapBuilder(kMaxBaseSliceCount).store.get_map());
  fill_tables(editor);
  for (size_t index = 0; index < kMaxBaseSliceCount; ++index) {
    BaseSlice& base = editor.edit_pool_placement(index);
    base.pool_replicas.assign(4, {kShard, ReplicaState::kRetained, kLarge, kLarge});
    Slice& slice = base.slices.front();
    slice.home = slice.mirror = slice.syncing = CacheCopy{kShard, kLarge, kHuge, kLarge};
    slice.target = Placement{kShard, kShard};
    slice.void_marker_version = kHuge;
    static_assert(kExpectedSliceLimit == size_t{2} * kMaxBaseSliceCount);
    editor.split_slice(slice.first_key + 1);
  }
  EXPECT_LE(encode_map_snapshot(editor.get_map()).size(), kMaxMapValueSize);
  EXPECT_LE(kMaxMapValueSize, kMaxFrameBodySize);
}

}  // namespace
}  // namespace symblock
