// The output of the commands that issue a key. A `path` of "-" means stdout.
#pragma once

#include <filesystem>
#include <string_view>

#include "config/client_config.hpp"
#include "management/description.hpp"

namespace symblock {

// Throws CommandError unless the file can be created, so that no key is issued and then lost.
void require_new_client_file(const std::filesystem::path& path);

// Returns the fields for --json. `instruction` follows the confirmation, and `remedy` an error.
Json output_client_file(const ClientConfig& config, const std::filesystem::path& path, bool is_json,
                        std::string_view instruction, std::string_view remedy);

}  // namespace symblock
