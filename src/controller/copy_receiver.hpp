// The receiving side of slice copies.
#pragma once

#include "controller/slice_table.hpp"
#include "wire/messenger.hpp"

namespace symblock {

class CopyReceiver {
 public:
  explicit CopyReceiver(ShardContext& context) : context_(context) {}

  // Returns false if `message` is malformed or is not part of a slice copy.
  bool handle_message(Channel& channel, const Message& message);

 private:
  ShardContext& context_;
};

}  // namespace symblock
