#include "cli/command.hpp"
#include "cli/node_commands.hpp"

namespace symblock {

void add_controller_commands(CLI::App& root, CommandOptions& client) {
  CLI::App& noun = add_noun(root, "controller", "Manage controllers");
  add_node_commands(noun, NodeRole::kController, client);
}

}  // namespace symblock
