#include "cli/client_file_output.hpp"

#include <unistd.h>

#include "base/files.hpp"
#include "management/command_error.hpp"

namespace symblock {

void require_new_client_file(const std::filesystem::path& path) {
  if (path == "-") return;
  if (exists(symlink_status(path))) {
    throw CommandError(EEXIST, "{} already exists; remove it or pass another --output",
                       path.string());
  }
  if (::access(absolute(path).parent_path().c_str(), W_OK) != 0) {
    throw_error(make_file_error("create", path));
  }
}

Json output_client_file(const ClientConfig& config, const std::filesystem::path& path, bool is_json,
                        std::string_view instruction, std::string_view remedy) {
  if (path == "-") {
    if (!is_json) fmt::print("{}", format_client_config(config));
    return {{"client_file_text", format_client_config(config)}};
  }
  if (const Result<void> saved = save_client_config(config, path); !saved) {
    throw CommandError("{}; {}", saved.error().message, remedy);
  }
  if (!is_json) fmt::print("Wrote {}. {} and keep it private.\n", path.string(), instruction);
  return {{"client_file", absolute(path)}};
}

}  // namespace symblock
