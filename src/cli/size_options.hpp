// The options that `up` and `init` share.
#pragma once

#include <CLI/CLI.hpp>
#include <string_view>

#include "config/cluster_config.hpp"

namespace symblock {

// What the help text says, in parentheses, about each option that is omitted.
struct SizeOptionNotes {
  std::string_view shard_count;
  std::string_view cache_size;
  std::string_view pool_shard_count;
  std::string_view pool_capacity;
  std::string_view pool_replica_count = "default: 2";
};

void add_size_options(CLI::App& command, SizeSettings& settings, const SizeOptionNotes& notes);

}  // namespace symblock
