// The small files of a data directory. Each is an 8-byte magic string, a 32-bit format version, the
// CRC32C of the body, and the body.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace symblock {

struct StoredFileType {
  std::string_view file_name;
  std::string_view magic;
  uint32_t format_version = 0;
};

// Returns the body, or nothing if the file does not exist.
Result<std::optional<ByteVector>> load_stored_file(const std::filesystem::path& directory,
                                                   const StoredFileType& type);
// Replaces the file atomically and durably.
Result<void> save_stored_file(const std::filesystem::path& directory, const StoredFileType& type,
                              ByteSpan body);
// Allocates the space for save_padded_file, for a file of `size` bytes.
Result<void> reserve_stored_file(const std::filesystem::path& directory, const StoredFileType& type,
                                 size_t size);
// Like save_stored_file, but works on a full file system. It pads `body` with zeros.
Result<void> save_padded_file(const std::filesystem::path& directory, const StoredFileType& type,
                              ByteSpan body);

}  // namespace symblock
