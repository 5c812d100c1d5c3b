// Encodes a file that is mostly zeros as its other bytes, so that mutations hit its structures.
#pragma once

#include <algorithm>

#include "fuzz/fuzz_target.hpp"

namespace symblock::fuzz {

// Followed by `size` bytes.
struct ImageRun {
  uint32_t offset = 0;
  uint32_t size = 0;
};

inline ByteVector encode_sparse_image(ByteSpan image) {
  constexpr size_t kGranularity = 64;
  ByteVector output;
  for (uint32_t offset = 0; offset < image.size(); offset += kGranularity) {
    const ByteSpan bytes = image.subspan(offset, kGranularity);
    if (std::ranges::count(bytes, std::byte{0}) == kGranularity) continue;
    append_bytes(output, pack_values(ImageRun{offset, kGranularity}));
    append_bytes(output, bytes);
  }
  return output;
}

inline ByteVector decode_sparse_image(ByteSpan input, size_t image_size) {
  ByteVector image(image_size);
  while (const auto run = consume_value<ImageRun>(input)) {
    const size_t offset = run->offset % image_size;
    store_bytes(&image[offset],
                consume_bytes(input, std::min<size_t>(run->size, image_size - offset)));
  }
  return image;
}

}  // namespace symblock::fuzz
