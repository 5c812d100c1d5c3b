#include "pool/paced_file.hpp"

#include <gtest/gtest.h>

#include <cerrno>

#include "base/types.hpp"

namespace symblock::pool {
namespace {

constexpr size_t kWindowSize = size_t{128} << 10;

// Completes its transfers only on request, in order.
class ManualFile final : public File {
 public:
  [[nodiscard]] uint64_t get_size() const override { return contents.size(); }
  void read(uint64_t offset, MutableByteSpan buffer, Callback callback) override {
    store_bytes(buffer.data(), ByteSpan(contents).subspan(offset, buffer.size()));
    add_transfer(buffer.size(), std::move(callback));
  }
  void write(uint64_t offset, ByteSpan buffer, Callback callback) override {
    store_bytes(contents.data() + offset, buffer);
    add_transfer(buffer.size(), std::move(callback));
  }
  void sync(Callback callback) override { add_transfer(0, std::move(callback)); }
  void deallocate(uint64_t /*offset*/, uint64_t /*size*/, Callback callback) override {
    add_transfer(0, std::move(callback));
  }

  void complete_transfer(int error = 0) {
    const auto [size, callback] = std::move(transfers.front());
    transfers.pop_front();
    in_flight_size -= size;
    callback(error);
  }
  // Returns the most bytes that were in flight.
  size_t complete_all_transfers() {
    size_t max_size = 0;
    for (; !transfers.empty(); complete_transfer()) max_size = std::max(max_size, in_flight_size);
    return max_size;
  }

  ByteVector contents = ByteVector(128 * kWindowSize);
  std::deque<std::pair<size_t, Callback>> transfers;
  size_t in_flight_size = 0;

 private:
  void add_transfer(size_t size, Callback callback) {
    in_flight_size += size;
    transfers.emplace_back(size, std::move(callback));
  }
};

class PacedFileTest : public testing::Test {
 protected:
  PacedFileTest() {
    for (size_t index = 0; index < data.size(); ++index) data[index] = std::byte(index % 251);
  }
  File::Callback record_result() {
    return [this](int error) { results.push_back(error); };
  }

  ManualFile device;
  bool should_pace = true;
  PacedFile file{device, [this] { return should_pace; }};
  ByteVector data = ByteVector(5 * kWindowSize + kBlockSize);
  std::vector<int> results;
};

TEST_F(PacedFileTest, KeepsOneWindowInFlight) {
  ByteVector buffer(data.size());
  file.write(kBlockSize, data, record_result());
  file.read(kBlockSize, buffer, record_result());
  EXPECT_EQ(device.complete_all_transfers(), kWindowSize);
  EXPECT_EQ(results, std::vector({0, 0}));
  EXPECT_EQ(buffer, data);
}

TEST_F(PacedFileTest, EnlargesTheWindowForABacklog) {
  for (int index = 0; index < 64; ++index) file.write(0, data, record_result());
  EXPECT_EQ(device.complete_all_transfers() / data.size(), 3);
  EXPECT_EQ(results.size(), 64);
}

TEST_F(PacedFileTest, StartsTheRestOncePacingEnds) {
  file.write(0, data, record_result());
  should_pace = false;
  device.complete_transfer();
  EXPECT_EQ(device.in_flight_size, data.size() - kWindowSize);
  EXPECT_EQ(device.transfers.size(), 1);
}

TEST_F(PacedFileTest, PassesADurableWriteOnWhole) {
  file.write_durably(0, data, record_result());
  EXPECT_EQ(device.in_flight_size, data.size());
  device.complete_transfer();
  EXPECT_TRUE(std::ranges::equal(ByteSpan(device.contents).first(data.size()), data));
  ASSERT_EQ(device.transfers.size(), 1);
  device.complete_transfer(EIO);
  EXPECT_EQ(results, std::vector({EIO}));
}

TEST_F(PacedFileTest, ReportsTheErrorOfAnyPartOnce) {
  file.write(0, data, record_result());
  device.complete_transfer(EIO);
  device.complete_all_transfers();
  EXPECT_EQ(results, std::vector({EIO}));
}

}  // namespace
}  // namespace symblock::pool
