#pragma once

#include <memory>
#include <string_view>

namespace symblock {

// Writes to stderr on a thread of its own, because a write to any kind of file can block. Drops
// text while 4 MiB are queued. Destroying it waits up to a second for the queue to be written.
class StderrWriter {
 public:
  StderrWriter();
  StderrWriter(const StderrWriter&) = delete;
  StderrWriter& operator=(const StderrWriter&) = delete;
  ~StderrWriter();

  void queue_text(std::string_view text);

 private:
  struct Queue;

  std::shared_ptr<Queue> queue_;  // A blocked thread outlives the writer.
};

}  // namespace symblock
