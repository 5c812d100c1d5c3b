// Reads of clones: the parent snapshot's contents, until the clone's own write or trim.
#include <gmock/gmock.h>

#include "checker_fixture.hpp"

namespace symblock::history {
namespace {

using testing::Contains;
using testing::IsEmpty;

// Volume 1 has write 1 in snapshot 7, and write 2 after it. Volume 2 is a clone of that snapshot.
class CloneCheckerTest : public CheckerTest {
 protected:
  CloneCheckerTest() {
    add_write(1, {1, 2});
    add_clone(2, 7, 3);
    add_write(2, {10, 11});
  }

  void add_clone(VolumeId volume_id, WriteId snapshot_id, EventTime time) {
    history.add_operation(
        make_operation(OperationKind::kCreateSnapshot, {time, time + 1}, 0, 0, snapshot_id));
    RecordedOperation creation =
        make_operation(OperationKind::kCreateClone, {time + 2, time + 2}, 0, 0, snapshot_id);
    creation.volume_id = volume_id;
    creation.offset = volume_id - 1;
    history.add_operation(creation);
  }

  void add_clone_change(OperationKind kind, WriteId write_id = 0) {
    RecordedOperation operation = make_operation(kind, {20, 21}, 0, 8, write_id);
    operation.volume_id = 2;
    history.add_operation(operation);
  }

  // Returns the violations of the history with one more read.
  std::vector<std::string_view> check_read(VolumeId volume_id, WriteId write_id) {
    RecordedOperation read = make_operation(OperationKind::kRead, {50, 51}, 0, 8);
    read.volume_id = volume_id;
    const SectorRun run{write_id, 8};
    History extended_history = history;
    extended_history.add_operation(read, {&run, 1});
    return list_violations(extended_history);
  }
};

TEST_F(CloneCheckerTest, AcceptsOnlyTheContentsOfTheSnapshot) {
  EXPECT_THAT(check_read(2, 1), IsEmpty());
  EXPECT_THAT(check_read(2, 2), Contains("invented_data"));
  EXPECT_THAT(check_read(2, kZeroSector), Contains("stale_read"));
}

TEST_F(CloneCheckerTest, FindsInheritedDataAfterAWrite) {
  add_clone_change(OperationKind::kWrite, 3);
  EXPECT_THAT(check_read(2, 3), IsEmpty());
  EXPECT_THAT(check_read(2, 1), Contains("stale_read"));
  EXPECT_THAT(check_read(1, 3), Contains("invented_data"));
}

TEST_F(CloneCheckerTest, FindsInheritedDataAfterATrim) {
  add_clone_change(OperationKind::kTrim);
  EXPECT_THAT(check_read(2, kZeroSector), IsEmpty());
  EXPECT_THAT(check_read(2, 1), Contains("stale_read"));
}

TEST_F(CloneCheckerTest, FollowsTwoLevels) {
  add_clone(3, 8, 30);
  EXPECT_THAT(check_read(3, 1), IsEmpty());
  EXPECT_THAT(check_read(3, kZeroSector), Contains("stale_read"));
  add_clone_change(OperationKind::kWrite, 3);
  EXPECT_THAT(check_read(3, 3), IsEmpty());
  EXPECT_THAT(check_read(3, 1), Contains("stale_read"));
}

}  // namespace
}  // namespace symblock::history
