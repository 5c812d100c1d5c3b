#include "io/receive_buffers.hpp"

#include <gtest/gtest.h>

#include <set>

namespace symblock {
namespace {

// Takes buffers from the ring as the kernel does.
class ReceiveBuffersTest : public testing::Test {
 protected:
  static constexpr uint32_t kMaxCount = 256;

  [[nodiscard]] uint16_t count_provided() const { return entries_[0].resv - head_; }

  // Returns the buffers that the batch used.
  std::set<uint16_t> run_batch(size_t receive_count) {
    const bool is_starved = receive_count > count_provided();
    std::set<uint16_t> buffer_ids;
    for (size_t count = std::min<size_t>(receive_count, count_provided()); count > 0; --count) {
      const io_uring_buf& entry = entries_[head_++ % kMaxCount];
      EXPECT_EQ(entry.addr, reinterpret_cast<uint64_t>(buffers_->get_bytes(entry.bid, 0).data()));
      EXPECT_TRUE(buffer_ids.insert(entry.bid).second);
    }
    for (const uint16_t buffer_id : buffer_ids) buffers_->release_buffer(buffer_id);
    buffers_->finish_batch(is_starved);
    return buffer_ids;
  }

 private:
  std::unique_ptr<ReceiveBuffers> buffers_ = ReceiveBuffers::create(kMaxCount, 4096).value();
  const io_uring_buf* entries_ =
      reinterpret_cast<const io_uring_buf*>(buffers_->get_registration().ring_addr);
  uint16_t head_ = 0;
};

TEST_F(ReceiveBuffersTest, SmallBatchesReuseFewBuffers) {
  std::set<uint16_t> buffer_ids;
  for (int batch = 0; batch < 10'000; ++batch) buffer_ids.merge(run_batch(10));
  EXPECT_EQ(buffer_ids.size(), 64);
}

TEST_F(ReceiveBuffersTest, CountGrowsToTheMaximumAndShrinksAgain) {
  for (const size_t expected_count : {64, 128, 256, 256}) {
    EXPECT_EQ(run_batch(1000).size(), expected_count);
  }
  for (int batch = 0; batch < 1000; ++batch) run_batch(4);
  EXPECT_EQ(count_provided(), 64);
}

}  // namespace
}  // namespace symblock
