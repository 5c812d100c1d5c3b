#pragma once

#include <filesystem>

#include "base/file_descriptor.hpp"

namespace symblock {

// Opens or creates the file, private to its owner and without following a symbolic link. `flags`
// are added to those of open(). Throws CommandError.
FileDescriptor open_private_file(const std::filesystem::path& path, int flags);

// Waits for an exclusive lock, which lasts until the descriptor is closed.
FileDescriptor acquire_lock_file(const std::filesystem::path& path);

}  // namespace symblock
