// The commands of I/O queues: their validation, their block requests and their statuses.
#pragma once

#include "frontend/request_pool.hpp"
#include "nvme/protocol.hpp"
#include "nvme/subsystem.hpp"

namespace symblock::nvme {

class Queue;

// What remains of a command's state once it has memory.
struct CommandProgress {
  uint32_t received_size = 0;
  bool has_damaged_data = false;
  uint32_t next_range_index = 0;
  uint64_t fetch_number = 0;  // If not 0, the map fetch after which its range is checked again.
};

struct IoRequest final : FrontEndRequest {
  Queue* queue = nullptr;
  Command command;
  CommandProgress command_progress;
};

// Returns the status of a command that is refused, and otherwise 0. `entry` is null if the command
// names no active namespace.
uint16_t check_io_command(const Command& command, const Namespace* entry);

// The size of a valid command's data, which its buffer holds.
uint32_t get_data_size(const Command& command);

// Sets the request's type and range to the command's next range, which needs its data. Returns
// false if there is none.
bool advance_range(IoRequest& request);

// `error` is that of a submission or a completion.
uint16_t translate_error(const IoRequest& request, int error);

}  // namespace symblock::nvme
