#pragma once

#include "cli/command.hpp"
#include "management/interruption_marks.hpp"

namespace symblock {

// Adds `volume attach` and `volume detach`.
void add_attachment_commands(CLI::App& noun, CommandOptions& client);

// Lists on stderr the marks that a command has affected, and what the remaining ones need.
void print_marks(const MarkList& marks);

}  // namespace symblock
