#include "history/history_file.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <array>

namespace symblock::history {
namespace {

using testing::HasSubstr;

class HistoryFileTest : public testing::Test {
 protected:
  void SetUp() override {
    ByteVector operations;
    encode_operation({.kind = OperationKind::kWrite, .length = 512, .write_id = 3}, {}, operations);
    encode_operation({.outcome = Outcome::kOk, .length = 4096, .response_time = 9},
                     std::array{SectorRun{3, 1}, SectorRun{kZeroSector, 7}}, operations);
    HistoryWriter writer;
    ASSERT_TRUE(writer.open(path));
    writer.append(operations);
    ASSERT_TRUE(writer.close());
  }
  void TearDown() override { std::filesystem::remove(path); }

  std::filesystem::path path = fmt::format("{}history-{}", testing::TempDir(), getpid());
};

TEST_F(HistoryFileTest, RestoresOperationsAndRuns) {
  const auto history = load_history(path);
  ASSERT_TRUE(history);
  ASSERT_EQ(history->get_operations().size(), 2);
  EXPECT_THAT(history->describe_operation(0), HasSubstr("write 3 of volume 0 offset 0 length 512"));
  EXPECT_THAT(history->describe_operation(1), HasSubstr("ok at 9; 1 x write 3; 7 x zeros"));
}

TEST_F(HistoryFileTest, RejectsTruncatedFile) {
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_THAT(load_history(path).error().message, HasSubstr("invalid operation at byte 72"));
}

TEST_F(HistoryFileTest, RejectsUnknownFormatVersion) {
  std::fstream(path, std::ios::in | std::ios::out).seekp(8).put(2);
  EXPECT_THAT(load_history(path).error().message, HasSubstr("format version 2; expected 1"));
}

}  // namespace
}  // namespace symblock::history
