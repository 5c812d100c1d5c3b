#include "base/checksum.hpp"

#include <isa-l/crc.h>
#include <xxhash.h>

#ifdef __x86_64__
#include <immintrin.h>
#include <xxh_x86dispatch.h>  // Makes XXH3_64bits use the widest vectors of the CPU.
#endif

#include "base/types.hpp"

namespace symblock {
namespace {

// Like the others below, it neither inverts `state` nor its result.
uint32_t extend_with_library(uint32_t state, ByteSpan bytes) {
  // ISA-L only reads the buffer, although its parameter is not const.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return crc32_iscsi(data, static_cast<int>(bytes.size()), state);
}

#ifdef __x86_64__

// ISA-L's code is unrolled to 9 KiB, which is not in the instruction cache after a system call. So
// short loops handle the sizes of the request path: headers and blocks (journal/request-logic.md).
constexpr size_t kMaxSerialSize = 512;
constexpr size_t kStreamSize = 1360;  // Three concurrent streams cover all but 16 bytes of a block.

// Returns the factor that advances a state over `byte_count` zeros: x^(8 * byte_count - 33).
consteval uint32_t compute_shift_factor(size_t byte_count) {
  constexpr uint32_t kReflectedPolynomial = 0x82f63b78;
  uint32_t factor = 1U << 31;
  for (size_t count = 8 * byte_count - 33; count != 0; --count) {
    factor = factor >> 1 ^ ((factor & 1) != 0 ? kReflectedPolynomial : 0);
  }
  return factor;
}

[[gnu::target("sse4.2,pclmul")]] uint64_t shift_state(uint64_t state, uint32_t factor) {
  const __m128i product = _mm_clmulepi64_si128(_mm_cvtsi64_si128(static_cast<int64_t>(state)),
                                               _mm_cvtsi64_si128(factor), 0);
  return _mm_crc32_u64(0, _mm_cvtsi128_si64(product));
}

[[gnu::target("sse4.2,pclmul")]] uint32_t extend_with_instructions(uint64_t state, ByteSpan bytes) {
  if (bytes.size() >= 3 * kStreamSize) {
    uint64_t second_state = 0;
    uint64_t third_state = 0;
    for (size_t offset = 0; offset < kStreamSize; offset += sizeof(uint64_t)) {
      const std::byte* word = bytes.data() + offset;
      state = _mm_crc32_u64(state, load_value<uint64_t>(word));
      second_state = _mm_crc32_u64(second_state, load_value<uint64_t>(word + kStreamSize));
      third_state = _mm_crc32_u64(third_state, load_value<uint64_t>(word + 2 * kStreamSize));
    }
    state = shift_state(state, compute_shift_factor(2 * kStreamSize)) ^
            shift_state(second_state, compute_shift_factor(kStreamSize)) ^ third_state;
    bytes = bytes.subspan(3 * kStreamSize);
  }
  while (const auto word = consume_value<uint64_t>(bytes)) state = _mm_crc32_u64(state, *word);
  auto result = static_cast<uint32_t>(state);
  if (const auto word = consume_value<uint32_t>(bytes)) result = _mm_crc32_u32(result, *word);
  for (const std::byte value : bytes) result = _mm_crc32_u8(result, static_cast<uint8_t>(value));
  return result;
}

#endif

}  // namespace

uint32_t compute_checksum(ByteSpan bytes) {
#ifdef __x86_64__
  // With AVX-512, ISA-L has a shorter and much faster loop for blocks.
  const bool is_block = bytes.size() == kBlockSize && !__builtin_cpu_supports("avx512vbmi2");
  if ((bytes.size() <= kMaxSerialSize || is_block) && __builtin_cpu_supports("sse4.2") &&
      __builtin_cpu_supports("pclmul")) {
    return ~extend_with_instructions(UINT32_MAX, bytes);
  }
#endif
  return ~extend_with_library(UINT32_MAX, bytes);
}

uint64_t compute_hash(ByteSpan bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace symblock
