// The locks that keep a second process away from a node's cache file or data directory.
#pragma once

#include <cerrno>
#include <chrono>
#include <filesystem>
#include <thread>

#include "base/file_descriptor.hpp"
#include "base/result.hpp"

namespace symblock {

// Repeats `attempt`, which returns a Result, while it fails with EWOULDBLOCK, for as long as a
// killed predecessor may need to release its locks.
template <typename Attempt>
auto retry_while_locked(const Attempt& attempt) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(2);
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
    auto result = attempt();
    if (result || result.error().code != EWOULDBLOCK) return result;
    if (std::chrono::steady_clock::now() > deadline) return result;
  }
}

// Takes an exclusive lock that lasts until `file`, which is open at `path`, is closed.
Result<void> lock_file(const FileDescriptor& file, const std::filesystem::path& path);
// Creates the directory if it is missing, and locks it.
Result<FileDescriptor> lock_data_directory(const std::filesystem::path& path);

}  // namespace symblock
