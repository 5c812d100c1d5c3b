#pragma once

#include <spdlog/sinks/base_sink.h>

#include <mutex>

#include "node/stderr_writer.hpp"

namespace symblock {

class NonBlockingSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    writer_.queue_text({line.data(), line.size()});
  }

  void flush_() override {}

  StderrWriter writer_;
};

}  // namespace symblock
