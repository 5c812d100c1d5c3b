// Replies that exceed the size of a frame.
#include "pool_fixture.hpp"

namespace symblock {
namespace {

using LargeReply = PoolFixture;

TEST_F(LargeReply, RebuildAndRecoveryCarryEveryCompletionRecord) {
  constexpr uint64_t kRecordCount = kMaxFrameBodySize / sizeof(RecordHeader) + 1;
  start_cluster({.capacity = uint64_t{4} << 30});
  for (uint64_t request_id = 1; request_id <= kRecordCount;) {
    TestWrite write;
    for (; write.records.size() < 8192 && request_id <= kRecordCount; ++request_id) {
      write.records.push_back({.volume_id = TestHome::kVolume,
                               .session_id = home->get_session(),
                               .request_id = request_id,
                               .watermark = 1});
    }
    ASSERT_EQ(home->write_all(0, write), PoolStatus::kOk);
  }
  restart_all([&] { cluster->get_node(1).disk.erase(); });
  EXPECT_EQ(home->recover_all(0).size(), 2 * kRecordCount);
}

}  // namespace
}  // namespace symblock
