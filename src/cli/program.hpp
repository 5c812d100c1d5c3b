// What the programs `symblock` and `symblock-bench` share: global options, errors and exit
// statuses.
#pragma once

#include <CLI/CLI.hpp>

#include <filesystem>
#include <functional>

namespace symblock {

// The options that all client commands share. Outlives the command tree.
struct CommandOptions {
  std::filesystem::path config_path;
  bool is_json = false;
};

// --config is accepted both before and after the command.
void add_config_option(CLI::App& command, CommandOptions& client);

// Adds the command without its options, which only `symblock-bench` has.
CLI::App& add_bench_command(CLI::App& root);

// Executes this program again with huge pages for its heap, unless it has them already.
void restart_with_huge_pages(char** arguments);

// Runs the one of `add_commands`' commands that `arguments` select, and returns the exit status.
// Every command accepts --json. One that then prints no value itself gets the empty object.
int run_program(int argument_count, char** arguments,
                const std::function<void(CLI::App& root, CommandOptions& client)>& add_commands);

}  // namespace symblock
