#include "node/cache_owner.hpp"

#include <array>
#include <cerrno>
#include <fstream>

#include "base/byte_string.hpp"
#include "base/types.hpp"
#include "node/stored_file.hpp"

namespace symblock {
namespace {

namespace fs = std::filesystem;

constexpr size_t kOwnerOffset = 1024;
using OwnerField = std::array<char, kBlockSize - kOwnerOffset>;  // Ends with a null character.

constexpr StoredFileType kCachePathFile{
    .file_name = "cache-path", .magic = "SYMBLCPA", .format_version = 1};

bool is_same_file(const fs::path& first, const fs::path& second) {
  std::error_code error;
  return equivalent(first, second, error);
}

Result<fs::path> load_cache_path(const fs::path& data_directory) {
  return load_stored_file(data_directory, kCachePathFile).map([](const auto& body) {
    return body ? fs::path(as_string_view(*body)) : fs::path();
  });
}

}  // namespace

fs::path read_cache_owner(const fs::path& cache_path) {
  OwnerField field{};
  std::error_code error;
  if (!is_regular_file(cache_path, error)) return {};
  std::ifstream(cache_path).seekg(kOwnerOffset).read(field.data(), field.size() - 1);
  return field.data();
}

Result<void> check_cache_owner(const ControllerConfig& controller) {
  const fs::path owner = read_cache_owner(controller.cache_path);
  std::error_code error;
  if (owner.is_absolute() && is_directory(owner, error) &&
      !is_same_file(owner, controller.data_directory)) {
    return make_error(EEXIST,
                      "cache_path {} of {} belongs to the controller with data_dir {:?}, not {}; "
                      "correct the paths, or remove that directory if it is an unused copy",
                      controller.cache_path.string(), controller.name, owner.string(),
                      controller.data_directory.string());
  }
  const Result<fs::path> previous = load_cache_path(controller.data_directory);
  if (!previous) return tl::unexpected(previous.error());
  if (is_same_file(*previous, controller.cache_path) ||
      !is_same_file(read_cache_owner(*previous), controller.data_directory)) {
    return {};
  }
  return make_error(EEXIST,
                    "cache_path of {} is {}, but its cache is still at {:?}; restore that "
                    "cache_path, or delete the file if the controller is drained",
                    controller.name, controller.cache_path.string(), previous->string());
}

Result<void> record_cache_owner(const ControllerConfig& controller, MutableByteSpan memory) {
  OwnerField field{};
  controller.data_directory.native().copy(field.data(), field.size() - 1);
  store_value(&memory[kOwnerOffset], field);
  if (load_cache_path(controller.data_directory) == controller.cache_path) return {};
  return save_stored_file(controller.data_directory, kCachePathFile,
                          as_byte_span(controller.cache_path.native()));
}

}  // namespace symblock
