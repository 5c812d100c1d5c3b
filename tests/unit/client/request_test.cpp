// Validation, splitting, checksums, credits and request IDs.
#include <tuple>

#include "unit/client/client_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;
using enum RequestType;

class RequestTest : public ClientFixture {
 protected:
  using Range = std::tuple<IoOperation, uint64_t, uint32_t>;

  std::vector<Range> list_received_ranges() const {
    std::vector<Range> ranges;
    ranges.reserve(cluster.requests.size());
    for (const fake::ReceivedRequest& request : cluster.requests) {
      ranges.emplace_back(request.header.operation, request.header.offset, request.header.length);
    }
    return ranges;
  }

  void expect_refusal(TestRequest& request, int code, const std::string& text) {
    const Result<void> result = client->submit(request);
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, code);
    EXPECT_THAT(result.error().message, HasSubstr(text));
    EXPECT_EQ(wait_for_completion(request, 1s), -1);
    EXPECT_TRUE(cluster.requests.empty());
  }
};

TEST_F(RequestTest, InvalidRequestsAreRefusedWithTheRejectedValue) {
  start_client();
  expect_refusal(make_request(kWrite, 100, 512), EINVAL, "offset 100");
  expect_refusal(make_request(kRead, 0, 513), EINVAL, "length 513");
  expect_refusal(make_request(kTrim, 0, 0), EINVAL, "length 0");
  expect_refusal(make_request(kWrite, 0, kMaxRequestSize + 512), EINVAL, "33554944");
  expect_refusal(make_request(kRead, kVolumeSize - 512, 1024), ERANGE, "volume 'volume'");
  expect_refusal(make_request(kRead, UINT64_MAX - 511, 1024), ERANGE, "18446744073709551104");
  volume = {99, 0};
  expect_refusal(make_request(kRead, 0, 512), ENODEV, "volume 99");
}

TEST_F(RequestTest, RangeBeyondTheHandleIsCheckedAgainstTheMap) {
  volume.size = kBlockSize;
  EXPECT_EQ(wait_for_completion(submit(kWrite, kVolumeSize - 512, 512)), 0);
}

TEST_F(RequestTest, WriteIsSentWholeAndReadIsSplitAtExtents) {
  constexpr uint64_t kOffset = kExtentSize - 1536;
  constexpr uint32_t kLength = kExtentSize + 2048;
  const TestRequest& write = submit(kWrite, kOffset, kLength);
  ASSERT_EQ(wait_for_completion(write), 0);
  const TestRequest& read = submit(kRead, kOffset, kLength);
  ASSERT_EQ(wait_for_completion(read), 0);
  EXPECT_EQ(read.data, write.data);
  EXPECT_THAT(list_received_ranges(),
              testing::UnorderedElementsAre(Range{IoOperation::kWrite, kOffset, kLength},
                                            Range{IoOperation::kRead, kOffset, 1536},
                                            Range{IoOperation::kRead, kExtentSize, kExtentSize},
                                            Range{IoOperation::kRead, 2 * kExtentSize, 512}));
}

TEST_F(RequestTest, ReadIsSplitAgainWhenItsSliceSplitsBeforeARetry) {
  const TestRequest& write = submit(kWrite, 0, 4 * kBlockSize);
  ASSERT_EQ(wait_for_completion(write), 0);
  cluster.choose_status = fake::hold_request;
  const TestRequest& read = submit(kRead, 512, 3 * kBlockSize);
  ASSERT_TRUE(wait_for_request_count(2));
  cluster.edit_map([&](MapEditor& editor) { editor.split_slice(get_routing_key(volume.id, 2)); });
  cluster.answer(cluster.requests[1], IoStatus::kRetry);
  cluster.answer_all();

  ASSERT_EQ(wait_for_completion(read), 0);
  EXPECT_EQ(read.data, cluster.read_bytes(volume.id, 512, 3 * kBlockSize));
  cluster.requests.erase(cluster.requests.begin(), cluster.requests.begin() + 2);
  EXPECT_THAT(list_received_ranges(),
              UnorderedElementsAre(Range{IoOperation::kRead, 512, 2 * kBlockSize - 512},
                                   Range{IoOperation::kRead, 2 * kBlockSize, kBlockSize + 512}));
}

TEST_F(RequestTest, ShortTrimIsOneAtomicOperation) {
  ASSERT_EQ(wait_for_completion(submit(kTrim, kBlockSize, kMaxRequestSize)), 0);
  ASSERT_EQ(wait_for_completion(submit(kTrim, 512, 2 * kExtentSize)), 0);
  EXPECT_THAT(list_received_ranges(),
              ElementsAre(Range{IoOperation::kTrim, kBlockSize, kMaxRequestSize},
                          Range{IoOperation::kTrim, 512, 2 * kExtentSize}));
  EXPECT_EQ(cluster.read_bytes(volume.id, 0, 3 * kExtentSize), ByteVector(3 * kExtentSize));
}

TEST_F(RequestTest, LongTrimIsSplitWithBoundedConcurrencyAndZeroedEdges) {
  constexpr uint64_t kEnd = 100 * kExtentSize + kBlockSize + 1024;
  for (uint64_t offset = 0; offset < kEnd; offset += kExtentSize) {
    ASSERT_EQ(wait_for_completion(submit(kWrite, offset, kBlockSize)), 0);
  }
  cluster.requests.clear();
  cluster.choose_status = fake::hold_request;
  const TestRequest& trim = submit(kTrim, 512, kEnd - 512);
  world.run_for(10ms);
  // The partly trimmed extents are not listed, so the first one's two trims precede the listing.
  ASSERT_THAT(
      list_received_ranges(),
      ElementsAre(testing::_, testing::_, Range{IoOperation::kListExtents, kExtentSize, 99}));
  cluster.answer(cluster.requests.back());
  cluster.requests.pop_back();
  world.run_for(100ms);
  EXPECT_EQ(cluster.requests.size(), 64U);
  cluster.answer_all();
  ASSERT_EQ(wait_for_completion(trim), 0);

  const std::vector<Range> ranges = list_received_ranges();
  ASSERT_EQ(ranges.size(), 103U);
  EXPECT_EQ(ranges[0], Range(IoOperation::kTrim, 512, kBlockSize - 512));
  EXPECT_EQ(ranges[1], Range(IoOperation::kTrim, kBlockSize, kExtentSize - kBlockSize));
  EXPECT_EQ(ranges[100], Range(IoOperation::kTrim, 99 * kExtentSize, kExtentSize));
  EXPECT_EQ(ranges[101], Range(IoOperation::kTrim, 100 * kExtentSize, kBlockSize));
  EXPECT_EQ(ranges[102], Range(IoOperation::kTrim, kEnd - 1024, 1024));
}

TEST_F(RequestTest, QueryMergesTheBitmapsOfSeveralExtents) {
  ASSERT_EQ(wait_for_completion(submit(kWrite, kExtentSize - kBlockSize, 2 * kBlockSize)), 0);
  const TestRequest& query = submit(kQueryAllocation, kExtentSize - 3 * kBlockSize, 8 * kBlockSize);
  ASSERT_EQ(wait_for_completion(query), 0);
  EXPECT_EQ(query.data[0], std::byte{0b1100});
}

TEST_F(RequestTest, CorruptReadIsRetriedAndFailsOnlyIfMarkedAsDamaged) {
  cluster.corrupt_read_count = 5;
  const TestRequest& read = submit(kRead, 0, kBlockSize);
  EXPECT_EQ(wait_for_completion(read), 0);
  EXPECT_EQ(read.data, ByteVector(kBlockSize));
  cluster.marked_read_count = 3;
  EXPECT_EQ(wait_for_completion(submit(kRead, 0, kBlockSize)), EIO);
  EXPECT_EQ(client->get_metrics().checksum_failure_count, 8U);
}

TEST_F(RequestTest, DamagedWriteIsRepeatedUntilItArrivesIntact) {
  constexpr size_t kAttemptCount = 6;
  cluster.choose_status = [&](const auto& /*request*/) {
    return cluster.requests.size() < kAttemptCount ? IoStatus::kChecksumMismatch : IoStatus::kOk;
  };
  EXPECT_EQ(wait_for_completion(submit(kWrite, 0, 512)), 0);
  EXPECT_EQ(client->get_metrics().checksum_failure_count, kAttemptCount - 1);
  EXPECT_EQ(cluster.requests.back().header.watermark, 1U);
}

TEST_F(RequestTest, ErrorsAreReportedAndAdvanceTheWatermark) {
  for (const auto& [status, error] : {std::pair{IoStatus::kNoSpace, ENOSPC},
                                      {IoStatus::kDataLost, EIO},
                                      {IoStatus::kInvalid, EINVAL},
                                      {IoStatus::kOk, 0}}) {
    cluster.choose_status = [status](const auto& /*request*/) { return status; };
    EXPECT_EQ(wait_for_completion(submit(kWrite, 0, 512)), error);
    EXPECT_EQ(cluster.requests.back().header.watermark, requests.size());
  }
}

TEST_F(RequestTest, MissingVolumeIsAnErrorOnlyIfTheMapAgrees) {
  cluster.choose_status = [](const auto& /*request*/) { return IoStatus::kNoVolume; };
  const TestRequest& read = submit(kRead, 0, 512);
  EXPECT_EQ(wait_for_completion(read, 1s), -1);
  cluster.edit_map([&](MapEditor& editor) { editor.erase_volume(volume.id); });
  EXPECT_EQ(wait_for_completion(read), ENODEV);
}

TEST_F(RequestTest, CreditsLimitRequestsAndBytesButAdmitOneOfAnySize) {
  cluster.credit = 3 * kBlockSize;
  cluster.choose_status = fake::hold_request;
  submit(kWrite, 0, 8 * kBlockSize);
  for (int index = 0; index < 4; ++index) submit(kWrite, 0, 512);
  world.run_for(100ms);
  ASSERT_EQ(cluster.requests.size(), 1U);
  cluster.answer(cluster.requests[0]);
  world.run_for(100ms);
  EXPECT_EQ(cluster.requests.size(), 4U);
  cluster.answer_all();
  EXPECT_EQ(wait_for_completion(requests.back()), 0);
}

TEST_F(RequestTest, InitialCreditLimitsRequestsInTransitButNotThoseThatTheShardHolds) {
  constexpr size_t kRequestCount = 200;
  cluster.credit = kInitialCredit;
  ASSERT_EQ(wait_for_completion(submit(kWrite, 0, kBlockSize)), 0);
  cluster.credit = kMaxFlowCredit;
  world.get_network().set_link_speed("host", 10ms, 0);
  cluster.choose_status = fake::hold_request;
  for (size_t index = 0; index < kRequestCount; ++index) submit(kWrite, 0, kBlockSize);
  world.run_for(25ms);
  EXPECT_EQ(cluster.requests.size(), 1 + kInitialCredit / kBlockSize);
  world.run_for(100ms);
  EXPECT_EQ(cluster.requests.size(), 1 + kRequestCount);
  cluster.answer_all();
  EXPECT_EQ(wait_for_completion(requests.back()), 0);
}

TEST_F(RequestTest, SmallRequestsShareNeitherCreditsNorConnectionWithLargeOnes) {
  cluster.choose_status = [](const fake::ReceivedRequest& request) {
    return request.header.length == kExtentSize ? std::nullopt : std::optional(IoStatus::kOk);
  };
  for (int index = 0; index < 5; ++index) {
    submit(kWrite, 0, kExtentSize);
    submit(kRead, 0, kExtentSize);
  }
  ASSERT_TRUE(wait_for_request_count(2 * kMaxFlowCredit / kExtentSize));
  EXPECT_EQ(wait_for_completion(submit(kWrite, 0, kBlockSize)), 0);
  EXPECT_EQ(wait_for_completion(submit(kRead, 0, kBlockSize)), 0);
  EXPECT_NE(cluster.requests.back().channel_id, cluster.requests.front().channel_id);
  cluster.answer_all();
  for (const TestRequest& request : requests) EXPECT_EQ(wait_for_completion(request), 0);
}

TEST_F(RequestTest, UnansweredWriteHoldsTheWatermarkAndTheWindow) {
  start_client({.request_id_window = 3});
  cluster.choose_status = [](const fake::ReceivedRequest& request) {
    return request.header.request_id == 1 ? std::nullopt : std::optional(IoStatus::kOk);
  };
  for (int index = 0; index < 5; ++index) submit(kWrite, 0, 512);
  EXPECT_EQ(wait_for_completion(submit(kRead, 0, 512)), 0);
  ASSERT_EQ(cluster.requests.size(), 4U);
  cluster.answer_all();
  ASSERT_EQ(wait_for_completion(requests[4]), 0);
  EXPECT_EQ(cluster.requests.back().header.request_id, 5U);
  EXPECT_EQ(cluster.requests.back().header.watermark, 4U);
}

TEST_F(RequestTest, CreditOfZeroAdmitsOneRequestAtATime) {
  cluster.credit = 0;
  ASSERT_EQ(wait_for_completion(submit(kWrite, 0, 512)), 0);
  cluster.choose_status = fake::hold_request;
  for (int index = 0; index < 3; ++index) submit(kWrite, 0, 512);
  world.run_for(1s);
  EXPECT_EQ(cluster.requests.size(), 2U);
  cluster.answer_all();
  EXPECT_EQ(wait_for_completion(requests.back()), 0);
}

TEST_F(RequestTest, CreditExpiresOnlyWhileUnused) {
  constexpr size_t kRequestCount = 20;
  const auto count_first_flight = [&] {
    const size_t previous_count = cluster.requests.size();
    for (size_t index = 0; index < kRequestCount; ++index) submit(kWrite, 0, kBlockSize);
    world.run_for(25ms);
    const size_t count = cluster.requests.size() - previous_count;
    EXPECT_EQ(wait_for_completion(requests.back()), 0);
    return count;
  };
  ASSERT_EQ(wait_for_completion(submit(kWrite, 0, kBlockSize)), 0);
  world.get_network().set_link_speed("host", 10ms, 0);
  for (int round = 0; round < 20; ++round) EXPECT_EQ(count_first_flight(), kRequestCount);
  world.run_for(1s);
  EXPECT_EQ(count_first_flight(), kInitialCredit / kBlockSize);
}

TEST_F(RequestTest, VolumesShareAFullConnectionInRoundRobinOrder) {
  cluster.choose_status = fake::hold_request;
  std::vector<VolumeId> volume_ids;
  for (const char* name : {"a", "b", "c"})
    volume_ids.push_back(cluster.create_volume(name, kVolumeSize));
  for (const VolumeId id : volume_ids) {
    volume.id = id;
    submit(kWrite, 0, id == volume_ids.back() ? kExtentSize : kMaxRequestSize);
    submit(kWrite, 0, kExtentSize);
  }
  world.run_for(1s);
  ASSERT_EQ(cluster.requests.size(), kMaxConnectionCost / kMaxRequestSize);
  cluster.answer(cluster.requests[0]);
  ASSERT_TRUE(wait_for_request_count(5));
  EXPECT_EQ(cluster.requests[2].header.volume_id, volume_ids[2]);
  EXPECT_EQ(cluster.requests[3].header.volume_id, volume_ids[0]);
}

TEST_F(RequestTest, UnansweredWritesBlockNeitherReadsNorOtherVolumes) {
  const VolumeId other_id = cluster.create_volume("other", kVolumeSize);
  cluster.choose_status = [](const fake::ReceivedRequest& request) {
    return request.header.operation == IoOperation::kTrim ? std::nullopt
                                                          : std::optional(IoStatus::kOk);
  };
  for (uint32_t index = 0; index <= kMaxRequestIdWindow; ++index) submit(kTrim, 0, kBlockSize);
  EXPECT_EQ(wait_for_completion(submit(kRead, 0, 512)), 0);
  volume.id = other_id;
  for (uint32_t index = 0; index <= kMaxRequestIdWindow; ++index) {
    ASSERT_EQ(wait_for_completion(submit(kWrite, 0, 512)), 0);
    ASSERT_EQ(cluster.requests.back().header.watermark, get_first_request_id(2) + index);
  }
}

TEST_F(RequestTest, IdleClientHasNoTimer) {
  ASSERT_EQ(wait_for_completion(submit(kWrite, 0, 512)), 0);
  world.run_for(60s);
  const uint64_t event_count = world.get_event_count();
  world.run_for(60s);
  EXPECT_EQ(world.get_event_count(), event_count);
}

}  // namespace
}  // namespace symblock
