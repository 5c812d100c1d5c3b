#include "bench/verifier.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "bench/state_file.hpp"

namespace symblock::bench {
namespace {

using history::SectorRun;
using history::WriteId;
using testing::HasSubstr;

constexpr RequestPlan kFirstBlock{.length = kBlockSize};
constexpr RequestPlan kSecondBlock{.offset = kBlockSize, .length = kBlockSize};
constexpr size_t kRingSize = 4;

class VerifierTest : public testing::Test {
 protected:
  WriteId acknowledge_write(uint32_t thread_index, int64_t invocation_time, int64_t response_time,
                            const RequestPlan& plan = kFirstBlock) {
    const WriteId write_id = make_write_id(thread_index, write_counts.at(thread_index)++);
    verifier.record_acknowledgement(plan, write_id, Duration(invocation_time),
                                    Duration(response_time));
    return write_id;
  }

  // Returns the problem with a read that starts now, or an empty string.
  std::string check_read(const std::vector<SectorRun>& runs) {
    std::vector<uint64_t> floors;
    verifier.sample_floors(kFirstBlock, floors);
    return verifier.find_wrong_answer(kFirstBlock, floors, runs).value_or("");
  }

  Verifier verifier{make_verifier_state({.volume_sizes = {2 * kBlockSize}}, {7}, 2, kRingSize)};
  std::array<uint64_t, 2> write_counts{};
};

TEST_F(VerifierTest, RejectsWriteThatAnotherThreadOverwrote) {
  const WriteId first = acknowledge_write(0, 10, 20);
  const WriteId second = acknowledge_write(1, 30, 40);
  EXPECT_EQ(check_read({{second, 8}}), "");
  EXPECT_THAT(check_read({{first, 8}}), HasSubstr("which an acknowledged write had overwritten"));
}

TEST_F(VerifierTest, AcceptsEitherConcurrentWriteAndOneInFlight) {
  const WriteId first = acknowledge_write(0, 10, 35);
  const WriteId second = acknowledge_write(1, 30, 40);
  EXPECT_EQ(check_read({{first, 8}}), "");
  EXPECT_EQ(check_read({{second, 8}}), "");
  EXPECT_EQ(check_read({{make_write_id(0, 1), 8}}), "");
}

TEST_F(VerifierTest, AcceptsWriteThatWasOverwrittenDuringTheRead) {
  const WriteId first = acknowledge_write(0, 10, 20);
  std::vector<uint64_t> floors;
  verifier.sample_floors(kFirstBlock, floors);
  acknowledge_write(1, 30, 40);
  EXPECT_FALSE(verifier.find_wrong_answer(kFirstBlock, floors, std::array{SectorRun{first, 8}}));
}

TEST_F(VerifierTest, RejectsZerosOnlyAfterAcknowledgement) {
  EXPECT_EQ(check_read({{history::kZeroSector, 8}}), "");
  acknowledge_write(0, 10, 20);
  EXPECT_THAT(check_read({{history::kZeroSector, 8}}), HasSubstr("returned zeros"));
}

TEST_F(VerifierTest, RejectsTornBlock) {
  const WriteId first = acknowledge_write(0, 10, 40);
  const WriteId second = acknowledge_write(1, 10, 40);
  EXPECT_THAT(check_read({{first, 3}, {second, 5}}), HasSubstr("offset 1536 in a torn block"));
}

TEST_F(VerifierTest, ChecksWriteThatLeftTheExactRing) {
  const WriteId old_write = acknowledge_write(0, 10, 20);
  for (uint64_t index = 0; index < AcknowledgementLog::kGroupSize + kRingSize; ++index) {
    acknowledge_write(0, 30, 40, kSecondBlock);
  }
  EXPECT_EQ(check_read({{old_write, 8}}), "");
  acknowledge_write(1, 50, 60);
  EXPECT_THAT(check_read({{old_write, 8}}), HasSubstr("overwritten"));
}

TEST_F(VerifierTest, KeepsItsKnowledgeInTheStateFile) {
  const std::string path = fmt::format("{}bench-state-{}", testing::TempDir(), getpid());
  const WriteId first = acknowledge_write(0, 10, 20);
  const WriteId second = acknowledge_write(1, 30, 40);
  ASSERT_TRUE(save_state_file(path, 1, verifier.get_state()));
  verifier = Verifier(load_state_file(path, 1).value());
  EXPECT_EQ(check_read({{second, 8}}), "");
  EXPECT_THAT(check_read({{first, 8}}), HasSubstr("overwritten"));

  EXPECT_THAT(load_state_file(path, 2).error().message, HasSubstr("is for cluster"));
  std::ofstream(path, std::ios::app).put(0);
  EXPECT_THAT(load_state_file(path, 1).error().message, HasSubstr("checksum"));
  std::fstream(path, std::ios::in | std::ios::out).seekp(8).put(9);
  EXPECT_THAT(load_state_file(path, 1).error().message, HasSubstr("format version is 9"));
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace symblock::bench
