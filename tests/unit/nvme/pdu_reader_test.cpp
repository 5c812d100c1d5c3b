#include "nvme/pdu_reader.hpp"

#include <gtest/gtest.h>

#include "unit/nvme/host_pdus.hpp"

namespace symblock::nvme {
namespace {

struct ReadOutcome {
  std::vector<ByteVector> data;  // Of each intact PDU.
  size_t damaged_count = 0;
  std::optional<FatalError> error;
};

ReadOutcome read_stream(ByteSpan stream, uint8_t digest_flags, size_t input_size = SIZE_MAX) {
  PduReader reader;
  reader.set_digest_flags(digest_flags);
  ReadOutcome outcome;
  while (!stream.empty()) {
    ByteSpan input = stream.first(std::min(input_size, stream.size()));
    stream = stream.subspan(input.size());
    while (!input.empty()) {
      const auto pdu = reader.read_pdu(input);
      if (!pdu) {
        outcome.error = pdu.error();
        return outcome;
      }
      if (!*pdu) continue;
      if ((*pdu)->has_damaged_data) {
        ++outcome.damaged_count;
      } else {
        outcome.data.emplace_back((*pdu)->data.begin(), (*pdu)->data.end());
      }
    }
  }
  return outcome;
}

TEST(PduReader, ReadsAStreamThatIsCutAnywhere) {
  const std::vector<ByteVector> payloads{
      ByteVector(200, std::byte{1}), {}, ByteVector(7, std::byte{2})};
  for (uint8_t digest_flags = 0; digest_flags <= kBothDigests; ++digest_flags) {
    ByteVector stream;
    for (const ByteVector& data : payloads)
      append_bytes(stream, encode_capsule({}, digest_flags, data));
    for (size_t input_size = 1; input_size <= stream.size(); ++input_size) {
      const ReadOutcome outcome = read_stream(stream, digest_flags, input_size);
      ASSERT_FALSE(outcome.error) << outcome.error->message;
      ASSERT_EQ(outcome.data, payloads) << input_size;
    }
  }
}

TEST(PduReader, DetectsEachFlippedBitWithDigests) {
  const ByteVector pdu = encode_capsule({}, kBothDigests, ByteVector(32));
  for (size_t bit_index = 0; bit_index < 8 * pdu.size(); ++bit_index) {
    ByteVector stream = pdu;
    stream[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
    const ReadOutcome outcome = read_stream(stream, kBothDigests);
    const bool is_in_header = bit_index / 8 < sizeof(CommandCapsule) + kDigestSize;
    EXPECT_EQ(outcome.error.has_value(), is_in_header) << bit_index;
    EXPECT_EQ(outcome.damaged_count, is_in_header ? 0 : 1) << bit_index;
  }
}

TEST(PduReader, RejectsAnInvalidCommonHeaderBeforeTheRestArrives) {
  using enum FatalStatus;
  constexpr PduType kCapsule = PduType::kCommandCapsule;
  for (const auto& [header, status, field_offset] :
       std::vector<std::tuple<CommonHeader, FatalStatus, uint32_t>>{
           {{PduType::kResponseCapsule, 0, 24, 0, 24}, kInvalidField, 0},
           {{kCapsule, kPduHeaderDigest, 72, 0, 76}, kInvalidField, 1},
           {{kCapsule, 0, 8, 0, 72}, kInvalidField, 2},
           {{kCapsule, 0, 72, 68, 100}, kInvalidField, 3},
           {{kCapsule, 0, 72, 74, 100}, kInvalidField, 3},
           {{kCapsule, 0, 72, 0, 71}, kInvalidField, 4},
           {{kCapsule, 0, 72, 128, 100}, kInvalidField, 4},
           {{kCapsule, 0, 72, 72, 73 + kMaxCapsuleDataSize}, kDataLimitExceeded, 0},
           {{PduType::kHostData, 0, 24, 24, UINT32_MAX}, kDataLimitExceeded, 0}}) {
    const ReadOutcome outcome = read_stream(get_value_bytes(header), 0);
    ASSERT_TRUE(outcome.error) << header.pdu_size;
    EXPECT_EQ(outcome.error->status, status) << outcome.error->message;
    EXPECT_EQ(outcome.error->information, field_offset) << outcome.error->message;
  }
  EXPECT_EQ(read_stream(encode_capsule({}, 0, ByteVector(kMaxCapsuleDataSize)), 0).data.size(), 1);
}

}  // namespace
}  // namespace symblock::nvme
