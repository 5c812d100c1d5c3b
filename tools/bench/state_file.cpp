#include "bench/state_file.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>

#include "base/byte_string.hpp"
#include "base/files.hpp"
#include "base/serialization.hpp"

namespace symblock::bench {
namespace {

// Followed by the state in MessagePack.
struct FileHeader {
  std::array<char, 8> magic{'S', 'Y', 'M', 'B', 'K', 'E', 'E', 'P'};
  uint64_t format_version = 1;
  uint64_t cluster_id = 0;
  uint64_t body_hash = 0;
};

}  // namespace

Result<void> save_state_file(const std::filesystem::path& path, uint64_t cluster_id,
                             const VerifierState& state) {
  const ByteVector body = encode_value(state);
  const FileHeader header{.cluster_id = cluster_id,
                          .body_hash = XXH3_64bits(body.data(), body.size())};
  std::string contents(sizeof header + body.size(), '\0');
  store_bytes(store_value(reinterpret_cast<std::byte*>(contents.data()), header), body);
  return replace_file(path, contents);
}

Result<VerifierState> load_state_file(const std::filesystem::path& path, uint64_t cluster_id) {
  const auto contents = read_file(path, SIZE_MAX);
  if (!contents) return tl::unexpected(contents.error());
  const auto refuse = [&](const std::string& reason) {
    return make_error(EINVAL, "cannot verify with {}: {}", path.string(), reason);
  };
  const FileHeader expected;
  ByteSpan body = as_byte_span(*contents);
  const auto header = consume_value<FileHeader>(body);
  if (!header || header->magic != expected.magic) return refuse("--keep did not write it");
  if (header->format_version != expected.format_version) {
    return refuse(fmt::format("its format version is {}, not {}", header->format_version,
                              expected.format_version));
  }
  if (header->cluster_id != cluster_id) {
    return refuse(
        fmt::format("it is for cluster {:016x}, not {:016x}", header->cluster_id, cluster_id));
  }
  if (header->body_hash != XXH3_64bits(body.data(), body.size())) {
    return refuse("its checksum does not match");
  }
  auto state = decode_value<VerifierState>(body, path.string());
  if (state && !state->is_consistent()) return refuse("its tables do not match its volumes");
  return state;
}

}  // namespace symblock::bench
