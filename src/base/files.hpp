// Blocking file operations, for start-up and other work outside the event loops.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace symblock {

// Returns the error "cannot OPERATION PATH: REASON" for the current errno value.
[[nodiscard]] tl::unexpected<Error> make_file_error(std::string_view operation,
                                                    const std::filesystem::path& path);

// Fails with EFBIG if the file has more than `max_size` bytes.
Result<std::string> read_file(const std::filesystem::path& path, size_t max_size);

// Replaces the file atomically and durably. The new file is private to its owner.
Result<void> replace_file(const std::filesystem::path& path, std::string_view contents);
// The same, with the concatenation of `parts` as the contents.
Result<void> replace_file_with_parts(const std::filesystem::path& path,
                                     std::span<const ByteSpan> parts);

// A reserve file has allocated blocks, and becomes `path` through a hard link. There are two, so
// that one is unused. This extends each unused one to `size` bytes.
Result<void> allocate_reserve_files(const std::filesystem::path& path, size_t size);
// Replaces the file atomically and durably, without new blocks if the contents fit in the reserve
// file. `make_contents` gets that file's size, and returns at least as many bytes.
Result<void> replace_file_from_reserve(const std::filesystem::path& path,
                                       const std::function<ByteVector(size_t)>& make_contents);
// The same, with the concatenation of `parts`, which the rest of the reserve file follows.
Result<void> replace_file_from_reserve(const std::filesystem::path& path,
                                       std::span<const ByteSpan> parts);

// Creates the directory, private to its owner, and its parents, unless it exists.
Result<void> create_private_directory(const std::filesystem::path& path);

// Makes the directory's entries durable.
Result<void> sync_directory(const std::filesystem::path& path);

}  // namespace symblock
