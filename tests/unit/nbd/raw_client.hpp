#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "nbd/protocol.hpp"
#include "simulation/engine/network.hpp"

namespace symblock::nbd {

template <PackedValue Value>
std::string encode_text(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

inline std::string encode_string(const std::string& text) {
  return encode_text(Uint32(text.size())) + text;
}

inline std::string convert_to_text(const ByteVector& bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

struct OptionReply {
  uint32_t type = 0;
  std::string data;
};

// An NBD client that sends raw bytes. Its receive functions run the world until they have data.
class RawClient final : private StreamHandler {
 public:
  RawClient(simulation::World& world, Reactor& reactor, const Endpoint& endpoint)
      : world_(world), connection_(reactor.connect(endpoint, *this)) {}

  void send(const std::string& bytes) {
    store_bytes(connection_->append_output(bytes.size()), std::as_bytes(std::span(bytes)));
  }

  // Returns zeros after a failure.
  std::string receive(size_t size) {
    world_.run_until([&] { return input_.size() >= size || is_closed_; });
    EXPECT_GE(input_.size(), size);
    std::string bytes = input_.substr(0, size);
    input_.erase(0, size);
    bytes.resize(size);
    return bytes;
  }

  template <PackedValue Value>
  Value receive_value() {
    return load_value<Value>(reinterpret_cast<const std::byte*>(receive(sizeof(Value)).data()));
  }

  void exchange_greeting(uint32_t flags = kHandshakeFixedNewstyle | kHandshakeNoZeroes) {
    EXPECT_EQ(receive(sizeof(Greeting)), std::string("NBDMAGICIHAVEOPT\0\3", 18));
    send(encode_text(Uint32(flags)));
  }

  void send_option(uint32_t option, const std::string& data = {}) {
    send(encode_text(OptionHeader{kOptionMagic, option, static_cast<uint32_t>(data.size())}) +
         data);
  }

  // Returns the replies up to the acknowledgement or the error.
  std::vector<OptionReply> exchange_option(uint32_t option, const std::string& data = {}) {
    send_option(option, data);
    std::vector<OptionReply> replies;
    do {
      const auto header = receive_value<OptionReplyHeader>();
      EXPECT_EQ(header.magic, kOptionReplyMagic);
      EXPECT_EQ(header.option, option);
      replies.push_back({header.type, receive(header.length)});
    } while (replies.back().type >= kReplyServer && replies.back().type <= kReplyMetaContext);
    return replies;
  }

  std::vector<OptionReply> exchange_go(const std::string& name) {
    return exchange_option(kOptionGo, encode_string(name) + encode_text(Uint16(0)));
  }

  void send_command(uint16_t command, uint64_t offset, uint32_t length,
                    const std::string& payload = {}, uint16_t flags = 0) {
    send(encode_text(RequestHeader{kRequestMagic, flags, command, ++cookie_, offset, length}) +
         payload);
  }

  uint32_t receive_simple_error() {
    const auto reply = receive_value<SimpleReply>();
    EXPECT_EQ(reply.magic, kSimpleReplyMagic);
    return reply.error;
  }

  // Returns the type and the payload of a chunk.
  std::pair<uint16_t, std::string> receive_chunk(uint16_t expected_flags = kChunkDone) {
    const auto header = receive_value<ChunkHeader>();
    EXPECT_EQ(header.magic, kChunkMagic);
    EXPECT_EQ(header.flags, expected_flags);
    EXPECT_EQ(header.cookie, cookie_);
    return {header.type, receive(header.length)};
  }

  bool wait_for_close() {
    return world_.run_until([&] { return is_closed_; });
  }
  void close() { connection_.reset(); }
  void set_input_paused(bool is_paused) { connection_->set_input_paused(is_paused); }
  [[nodiscard]] size_t get_received_size() const { return input_.size(); }

 private:
  void handle_input(ByteSpan bytes) override {
    input_.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  }
  void handle_close(int /*error*/) override { is_closed_ = true; }

  simulation::World& world_;
  std::string input_;
  bool is_closed_ = false;
  uint64_t cookie_ = 0;
  std::unique_ptr<Connection> connection_;
};

}  // namespace symblock::nbd
