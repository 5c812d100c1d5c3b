#include "bench/load_thread.hpp"

#include <gmock/gmock.h>

#include <cerrno>
#include <utility>

namespace symblock::bench {
namespace {

using testing::Contains;
using testing::HasSubstr;

enum class Fault : uint8_t { kNone, kLostWrite, kFlippedBit, kUnfilledBuffer, kError, kNoResponse };

// One volume in memory. The fault affects request number `kFaultyRequestIndex` and later ones.
class MemoryTransport final : public Transport {
 public:
  explicit MemoryTransport(Fault fault) : fault_(fault) {}

  Result<SessionId> submit(BlockRequest& request, const RequestPlan& /*plan*/) override {
    pending_.push_back(&request);
    return 1;
  }

  void poll(Duration /*timeout*/) override {
    for (BlockRequest* request : std::exchange(pending_, {})) {
      const Fault fault = request_count_++ < kFaultyRequestIndex ? Fault::kNone : fault_;
      if (fault == Fault::kNoResponse) continue;
      std::byte* stored = &data_[request->offset];
      if (request->type == RequestType::kWrite && fault != Fault::kLostWrite) {
        store_bytes(stored, {request->buffer, request->length});
      }
      if (request->type == RequestType::kRead && fault != Fault::kUnfilledBuffer) {
        store_bytes(request->buffer, {stored, request->length});
        if (fault == Fault::kFlippedBit) request->buffer[request->length - 1] ^= std::byte{1};
      }
      request->handler->handle_completion(*request, fault == Fault::kError ? EIO : 0);
    }
  }

 private:
  static constexpr int kFaultyRequestIndex = 2;

  Fault fault_;
  int request_count_ = 0;
  ByteVector data_ = ByteVector(kBlockSize);
  std::vector<BlockRequest*> pending_;
};

// Writes and then reads one block, twice.
class ScriptedSource final : public RequestSource {
 public:
  std::optional<RequestPlan> generate_request(Duration /*elapsed*/) override {
    if (count_ == 4) return std::nullopt;
    return RequestPlan{count_++ % 2 == 0 ? RequestClass::kWrite : RequestClass::kRead, 0, 0,
                       kBlockSize};
  }

 private:
  int count_ = 0;
};

class LoadThreadTest : public testing::Test {
 protected:
  void run_script(Fault fault) {
    Verifier verifier(make_verifier_state({.volume_sizes = {kBlockSize}}, {7}, 1, 16));
    LoadThread load(0, std::make_unique<MemoryTransport>(fault), verifier, nullptr,
                    read_clock() - Duration(1), 1);
    const Phase phase{.start_time = read_clock(),
                      .timeout = fault == Fault::kNoResponse ? kTimeout : Duration::max(),
                      .max_in_flight_count = 1,
                      .max_in_flight_bytes = kBlockSize};
    ScriptedSource source;
    WindowCollector collector(1);
    load.run_phase(phase, source, collector);
    while (const auto window = collector.take_window()) totals.add_window(*window);
    problems = load.get_problems();
  }

  static constexpr Duration kTimeout = std::chrono::milliseconds(10);

  Window totals;
  std::vector<std::string> problems;
};

TEST_F(LoadThreadTest, AcceptsCorrectVolume) {
  run_script(Fault::kNone);
  EXPECT_EQ(totals.operation_count, 4);
  EXPECT_EQ(totals.byte_count, 4 * kBlockSize);
  EXPECT_THAT(problems, testing::IsEmpty());
}

TEST_F(LoadThreadTest, DetectsStaleBlock) {
  run_script(Fault::kLostWrite);
  EXPECT_EQ(totals.wrong_answer_count, 1);
  EXPECT_THAT(problems, Contains(HasSubstr("returned write 1 at offset 0, which")));
}

TEST_F(LoadThreadTest, DetectsCorruptedBlock) {
  run_script(Fault::kFlippedBit);
  EXPECT_EQ(totals.wrong_answer_count, 1);
  EXPECT_THAT(problems, Contains(HasSubstr("corrupt data at offset 3584")));
}

TEST_F(LoadThreadTest, DetectsReadThatLeavesItsBufferUnchanged) {
  run_script(Fault::kUnfilledBuffer);
  EXPECT_EQ(totals.wrong_answer_count, 1);
}

TEST_F(LoadThreadTest, CountsErrorsAndContinues) {
  run_script(Fault::kError);
  EXPECT_EQ(totals.operation_count, 2);
  EXPECT_EQ(totals.error_count, 2);
  EXPECT_EQ(totals.wrong_answer_count, 0);
}

TEST_F(LoadThreadTest, CountsUnansweredRequestAsErrorAndStall) {
  run_script(Fault::kNoResponse);
  EXPECT_EQ(totals.error_count, 1);
  EXPECT_GT(totals.longest_stall, kTimeout);
}

TEST(LatencyHistogramTest, BoundsQuantilesFromAbove) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.get_quantile(0.5), Duration{});
  for (int64_t value = 1; value <= 100'000; ++value) histogram.add_sample(Duration(value));
  for (const int64_t expected : {100, 50'000, 99'000, 100'000}) {
    const int64_t actual = histogram.get_quantile(static_cast<double>(expected) / 1e5).count();
    EXPECT_GE(actual, expected);
    EXPECT_LE(actual, expected + (expected / 64));
  }
  EXPECT_GE(histogram.count_samples_above(Duration(90'000)), 10'000);
  EXPECT_LE(histogram.count_samples_above(Duration(90'000)), 10'000 + (90'000 / 64));
  histogram.add_sample(Duration::max());
  EXPECT_EQ(histogram.get_quantile(1), Duration::max());
}

TEST(WindowCollectorTest, ReleasesWindowOnceEveryThreadHasPassedIt) {
  WindowCollector collector(2);
  collector.add_window(0, {.operation_count = 1}, false);
  collector.add_window(0, {.operation_count = 2}, true);
  EXPECT_FALSE(collector.take_window());
  EXPECT_FALSE(collector.is_finished());
  collector.add_window(1, {.operation_count = 10}, true);
  EXPECT_TRUE(collector.is_finished());
  EXPECT_EQ(collector.take_window()->operation_count, 11);
  EXPECT_EQ(collector.take_window()->operation_count, 2);
  EXPECT_FALSE(collector.take_window());
}

}  // namespace
}  // namespace symblock::bench
