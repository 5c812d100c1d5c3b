// Reads of snapshots: one instant for a group of volumes, whole writes, and constant contents.
#include <gmock/gmock.h>

#include "checker_fixture.hpp"

namespace symblock::history {
namespace {

using testing::Contains;
using testing::IsEmpty;

class SnapshotCheckerTest : public CheckerTest {
 protected:
  static constexpr WriteId kSnapshotId = 7;

  void add_creation(Interval interval) {
    history.add_operation(
        make_operation(OperationKind::kCreateSnapshot, interval, 0, 0, kSnapshotId));
  }
  void add_snapshot_read(WriteId id, uint64_t first_sector = 0, VolumeId volume_id = 1) {
    RecordedOperation read =
        make_operation(OperationKind::kRead, {100, 101}, first_sector, 8, kSnapshotId);
    read.volume_id = volume_id;
    const SectorRun run{id, 8};
    history.add_operation(read, {&run, 1});
  }
};

TEST_F(SnapshotCheckerTest, AcceptsEachPrefixOfTheWritesDuringTheCreation) {
  for (const WriteId id : {1, 2, 3, 4, 5}) {
    history = {};
    for (const EventTime index : {1, 2, 3, 4, 5}) add_write(index, {10 * index, 10 * index + 1});
    add_creation({25, 45});
    add_snapshot_read(id);
    add_read(5, {90, 91});
    EXPECT_EQ(list_violations(history).empty(), id >= 2 && id <= 4) << id;
  }
}

TEST_F(SnapshotCheckerTest, FindsAWriteWithoutItsPredecessorInAnotherVolume) {
  for (const WriteId first_contents : {WriteId{1}, kZeroSector}) {
    history = {};
    add_creation({1, 50});
    add_write(1, {10, 11});
    RecordedOperation dependent_write = make_operation(OperationKind::kWrite, {20, 21}, 0, 8, 2);
    dependent_write.volume_id = 2;
    history.add_operation(dependent_write);
    add_snapshot_read(first_contents);
    add_snapshot_read(2, 0, 2);
    EXPECT_EQ(list_violations(history).empty(), first_contents == 1);
  }
}

TEST_F(SnapshotCheckerTest, FindsAPartOfAWrite) {
  add_creation({1, 50});
  add_write(1, {10, 40}, 0, 16);
  add_snapshot_read(1);
  add_snapshot_read(kZeroSector, 8);
  EXPECT_THAT(list_violations(history), Contains("partial_write"));
  add_trim({20, 30}, 8);
  EXPECT_THAT(list_violations(history), IsEmpty());
}

TEST_F(SnapshotCheckerTest, FindsTwoReadsThatDiffer) {
  add_creation({1, 50});
  add_write(1, {10, 40});
  add_snapshot_read(kZeroSector);
  EXPECT_THAT(list_violations(history), IsEmpty());
  add_snapshot_read(1);
  EXPECT_THAT(list_violations(history), Contains("changed_snapshot"));
}

}  // namespace
}  // namespace symblock::history
