#include "history/history_file.hpp"

#include <array>
#include <cerrno>

#include "base/byte_string.hpp"
#include "base/files.hpp"

namespace symblock::history {
namespace {

struct FileHeader {
  std::array<char, 8> magic{'S', 'Y', 'M', 'B', 'H', 'I', 'S', 'T'};
  uint64_t format_version = kHistoryFormatVersion;
};

bool is_valid(const RecordedOperation& operation) {
  return operation.kind >= OperationKind::kRead &&
         operation.kind <= OperationKind::kCreateSnapshot &&
         operation.outcome <= Outcome::kRejected && operation.offset % kSectorSize == 0 &&
         operation.length % kSectorSize == 0 && operation.offset <= kMaxVolumeSize &&
         operation.invocation_time <= operation.response_time;
}

// Returns false if `input` does not start with a valid operation.
bool decode_operation(ByteSpan& input, std::vector<SectorRun>& runs, History& history) {
  const auto operation = consume_value<RecordedOperation>(input);
  if (!operation || !is_valid(*operation)) return false;
  const bool has_runs =
      operation->kind == OperationKind::kRead && operation->outcome == Outcome::kOk;
  runs.clear();
  for (uint64_t remaining = has_runs ? operation->length / kSectorSize : 0; remaining > 0;) {
    const auto run = consume_value<SectorRun>(input);
    if (!run || run->sector_count == 0 || run->sector_count > remaining) return false;
    remaining -= run->sector_count;
    runs.push_back(*run);
  }
  history.add_operation(*operation, runs);
  return true;
}

}  // namespace

void encode_operation(const RecordedOperation& operation, std::span<const SectorRun> runs,
                      ByteVector& output) {
  append_value(output, operation);
  append_bytes(output, std::as_bytes(runs));
}

Result<void> HistoryWriter::open(const std::filesystem::path& path) {
  path_ = path;
  stream_.open(path, std::ios::binary);
  if (!stream_) return make_file_error("create", path);
  const FileHeader header;
  append(get_value_bytes(header));
  return {};
}

void HistoryWriter::append(ByteSpan operations) {
  const std::scoped_lock lock(mutex_);
  stream_.write(reinterpret_cast<const char*>(operations.data()),
                static_cast<std::streamsize>(operations.size()));
}

Result<void> HistoryWriter::close() {
  stream_.close();
  if (!stream_) return make_error(EIO, "cannot write the history file {}", path_.string());
  return {};
}

Result<History> load_history(const std::filesystem::path& path) {
  const auto contents = read_file(path, SIZE_MAX);
  if (!contents) return tl::unexpected(contents.error());
  ByteSpan input = as_byte_span(*contents);
  const auto header = consume_value<FileHeader>(input);
  if (!header || header->magic != FileHeader{}.magic) {
    return make_error(EINVAL, "{} is not a history file", path.string());
  }
  if (header->format_version != kHistoryFormatVersion) {
    return make_error(EINVAL, "{} has history format version {}; expected {}", path.string(),
                      header->format_version, kHistoryFormatVersion);
  }
  History history;
  std::vector<SectorRun> runs;
  while (!input.empty()) {
    const size_t offset = contents->size() - input.size();
    if (!decode_operation(input, runs, history)) {
      return make_error(EINVAL, "{} has a truncated or invalid operation at byte {}", path.string(),
                        offset);
    }
  }
  return history;
}

}  // namespace symblock::history
