#include "cli/command.hpp"
#include "management/rollback_operations.hpp"

namespace symblock {

void add_rollback_commands(CLI::App& noun, CommandOptions& client) {
  const auto [command, rollback] = add_operation_command(
      noun, "rollback", "Return volumes to the contents of snapshots", client, roll_back_volumes);
  command.add_option("SNAPSHOT", rollback.names, "The snapshots, each as VOLUME@NAME")->required();
  command.add_flag("--accept-data-loss", rollback.accept_data_loss,
                   "Discard every write since the snapshots");
  command.add_flag("--detach", rollback.detaches,
                   "Roll the volumes back even if they are attached, and erase their marks");

  const auto [reopen_command, reopening] = add_operation_command(
      noun, "reopen", "Give up a rollback that cannot finish", client, reopen_volumes);
  reopen_command.add_option("NAME", reopening.names, "The volumes")->required();
  reopen_command.add_flag("--accept-data-loss", reopening.accept_data_loss,
                          "Reopen the volumes although they may be half restored");
}

}  // namespace symblock
