#include "node/stored_file.hpp"

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/byte_string.hpp"
#include "base/checksum.hpp"
#include "base/files.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxFileSize = size_t{64} << 20;

struct FileHeader {
  std::array<char, 8> magic{};
  uint32_t format_version = 0;
  uint32_t checksum = 0;
};

ByteVector encode_file(const StoredFileType& type, ByteSpan body, size_t min_size) {
  ByteVector contents(std::max(sizeof(FileHeader) + body.size(), min_size), std::byte{0});
  store_bytes(contents.data() + sizeof(FileHeader), body);
  FileHeader header{.format_version = type.format_version,
                    .checksum = compute_checksum(ByteSpan(contents).subspan(sizeof(FileHeader)))};
  type.magic.copy(header.magic.data(), header.magic.size());
  store_value(contents.data(), header);
  return contents;
}

}  // namespace

Result<std::optional<ByteVector>> load_stored_file(const std::filesystem::path& directory,
                                                   const StoredFileType& type) {
  const std::filesystem::path path = directory / type.file_name;
  const auto contents = read_file(path, kMaxFileSize);
  if (!contents && contents.error().code == ENOENT) return std::nullopt;
  if (!contents) return tl::unexpected(contents.error());
  ByteSpan body = as_byte_span(*contents);
  const auto header = consume_value<FileHeader>(body);
  if (!header || !contents->starts_with(type.magic)) {
    return make_error(EBADMSG, "{} does not start with '{}'", path.string(), type.magic);
  }
  if (header->format_version != type.format_version) {
    return make_error(EPROTO, "{} has format version {}; this release reads only version {}",
                      path.string(), header->format_version, type.format_version);
  }
  if (header->checksum != compute_checksum(body)) {
    return make_error(EBADMSG, "{} is corrupt: its checksum does not match", path.string());
  }
  return ByteVector(body.begin(), body.end());
}

Result<void> save_stored_file(const std::filesystem::path& directory, const StoredFileType& type,
                              ByteSpan body) {
  return replace_file(directory / type.file_name, as_string_view(encode_file(type, body, 0)));
}

Result<void> reserve_stored_file(const std::filesystem::path& directory, const StoredFileType& type,
                                 size_t size) {
  return allocate_reserve_files(directory / type.file_name, std::min(size, kMaxFileSize));
}

Result<void> save_padded_file(const std::filesystem::path& directory, const StoredFileType& type,
                              ByteSpan body) {
  return replace_file_from_reserve(directory / type.file_name,
                                   [&](size_t size) { return encode_file(type, body, size); });
}

}  // namespace symblock
