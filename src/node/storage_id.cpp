#include "node/storage_id.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cerrno>

#include "base/identifier.hpp"
#include "map/witnesses.hpp"
#include "node/process.hpp"
#include "node/storage_lock.hpp"
#include "node/stored_file.hpp"

namespace symblock {
namespace {

namespace fs = std::filesystem;

// Returns the ID in the file `path`, which is created with `new_id` if it does not exist.
Result<uint64_t> load_or_record_id(const fs::path& path, uint64_t new_id) {
  const fs::path directory = absolute(path).parent_path();
  const std::string file_name = path.filename();
  const StoredFileType type{.file_name = file_name, .magic = "SYMBLSID", .format_version = 1};
  const auto body = load_stored_file(directory, type);
  if (!body) return tl::unexpected(body.error());
  if (!*body) {
    return save_stored_file(directory, type, std::as_bytes(std::span(&new_id, 1))).map([=] {
      return new_id;
    });
  }
  ByteSpan input = **body;
  return consume_value<uint64_t>(input).value_or(0);
}

Result<uint64_t> load_data_directory_id(const ControllerConfig& controller) {
  return load_or_record_id(controller.data_directory / "id", generate_identifier());
}

Result<void> check_id(const fs::path& path, const NodeConfig& node, uint64_t id,
                      std::string_view contents) {
  const Result<uint64_t> recorded_id = load_or_record_id(path, id);
  if (recorded_id == id) return {};
  if (recorded_id) {
    return make_error(ENODATA,
                      "data_dir {} does not have {}; mount its disk, or if that was replaced or "
                      "erased, delete {}",
                      node.data_directory.string(), contents, path.string());
  }
  if (std::error_code error; exists(path, error)) return tl::unexpected(recorded_id.error());
  return make_error(recorded_id.error().code,
                    "{}; pass --storage-id-file with a writable path outside the data_dir's disk",
                    recorded_id.error().message);
}

}  // namespace

fs::path get_storage_id_path(const fs::path& cluster_directory, std::string_view name) {
  return cluster_directory / fmt::format("{}.id", name);
}

Result<void> check_storage_id(const fs::path& path, const PoolConfig& pool, uint64_t storage_id) {
  return check_id(path, pool, storage_id, "the pool that this node last used");
}

Result<void> check_data_directory_id(const fs::path& path, const ControllerConfig& controller) {
  return load_data_directory_id(controller).and_then([&](uint64_t id) {
    return check_id(path, controller, id, "the cache image that this controller saved");
  });
}

fs::path get_machine_id_path(fs::path storage_id_path) { return storage_id_path += ".machine"; }

MachineId lock_machine_id(const fs::path& path, const ControllerConfig* controller) {
  // check_data_directory_id reports an error.
  const uint64_t data_directory_id =
      controller == nullptr ? 0 : load_data_directory_id(*controller).value_or(0);
  const Result<uint64_t> id = load_or_record_id(path, generate_identifier());
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const Result<void> locked = id.and_then([&](uint64_t) { return lock_file(file, path); });
  if (locked) return {make_machine_id(*id, data_directory_id), std::move(file)};
  spdlog::warn("with a new data_dir, this node counts as a replacement machine: {}",
               locked.error().message);
  return {.value = make_machine_id(generate_identifier(), data_directory_id)};
}

}  // namespace symblock
