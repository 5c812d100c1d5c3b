// The history file: a header, then operations in any order. A successful read is followed by the
// SectorRuns that cover it. All structures are little-endian.
#pragma once

#include <filesystem>
#include <fstream>
#include <mutex>
#include <span>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "history/history.hpp"

namespace symblock::history {

inline constexpr uint64_t kHistoryFormatVersion = 1;

// Appends the stored form of an operation to `output`.
void encode_operation(const RecordedOperation& operation, std::span<const SectorRun> runs,
                      ByteVector& output);

class HistoryWriter {
 public:
  // Replaces the file at `path`.
  Result<void> open(const std::filesystem::path& path);
  // `operations` is the output of encode_operation. Thread-safe. close reports a failure.
  void append(ByteSpan operations);
  Result<void> close();

 private:
  std::filesystem::path path_;
  std::mutex mutex_;
  std::ofstream stream_;
};

Result<History> load_history(const std::filesystem::path& path);

}  // namespace symblock::history
