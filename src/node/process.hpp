// Process-wide state of a node: logging, limits, signals and locks.
#pragma once

#include <cerrno>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string_view>
#include <thread>

#include "base/file_descriptor.hpp"
#include "base/result.hpp"

namespace symblock {

// Sends the log to stderr, at the level that SPDLOG_LEVEL names.
void configure_logging(std::string_view node_name);

// Configures logging, raises the open-file limit, blocks the termination signals and starts the
// crash guard. Call it before any thread starts.
Result<void> initialize_process(std::string_view node_name, uint16_t control_port);

// Makes wait_for_termination return `error`. Thread-safe.
void terminate_with_error(const Error& error);
// Makes wait_for_termination return. Thread-safe.
void request_termination();
// Returns after SIGTERM, SIGINT, request_termination or terminate_with_error.
Result<void> wait_for_termination();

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

// Returns the bytes that the machine can allocate without swapping, by the kernel's estimate.
uint64_t get_available_memory();

// Returns a random number other than 0.
uint64_t generate_identifier();

}  // namespace symblock
