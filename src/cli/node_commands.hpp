// What `controller`, `pool` and `status` share: the table of nodes and the verbs of both roles.
#pragma once

#include "cli/command.hpp"
#include "cli/output.hpp"

namespace symblock {

std::vector<Column> get_node_columns(NodeRole role);

void add_node_commands(CLI::App& noun, NodeRole role, CommandOptions& client);

}  // namespace symblock
