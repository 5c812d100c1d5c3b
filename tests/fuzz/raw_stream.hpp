// One end of a simulated connection that sends arbitrary bytes and counts what it receives.
#pragma once

#include "io/reactor.hpp"

namespace symblock::fuzz {

class RawStream final : private StreamHandler {
 public:
  RawStream(Reactor& reactor, const Endpoint& endpoint)
      : connection_(reactor.connect(endpoint, *this)) {}
  explicit RawStream(std::unique_ptr<Connection> connection) : connection_(std::move(connection)) {
    connection_->set_handler(*this);
  }

  void send(ByteSpan bytes) {
    if (!is_closed_ && !bytes.empty()) store_bytes(connection_->append_output(bytes.size()), bytes);
  }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] size_t get_received_size() const { return received_size_; }

 private:
  void handle_input(ByteSpan bytes) override { received_size_ += bytes.size(); }
  void handle_close(int /*error*/) override { is_closed_ = true; }

  std::unique_ptr<Connection> connection_;
  size_t received_size_ = 0;
  bool is_closed_ = false;
};

}  // namespace symblock::fuzz
