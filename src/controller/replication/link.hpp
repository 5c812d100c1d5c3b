// A controller shard's requests to another shard. The requests of both directions share one
// connection, so that one send per batch carries records and acknowledgements.
#pragma once

#include <cstdint>

#include "controller/replication/link_sampler.hpp"
#include "wire/pool_reply_pages.hpp"
#include "wire/shard_link.hpp"

namespace symblock {

// Timeouts count ticks rather than time, so a pause of this shard expires none of them.
inline constexpr Duration kTickInterval = std::chrono::milliseconds(10);

class Link : public ShardLink<uint64_t> {
 public:
  Link(Messenger& messenger, ShardId shard) : ShardLink(shard), messenger_(messenger) {}
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;
  virtual ~Link() = default;

  // Connects if necessary. Returns null while the node is down or the link is backing off.
  Channel* get_channel() { return find_channel() != nullptr ? find_channel() : open_channel(); }
  [[nodiscard]] uint64_t get_silent_tick_count() const { return get_silence(tick_); }

  bool handle_message(const Message& message) {
    if (!message.is_datagram) record_progress(tick_);
    clear_failures();
    if (message.type != MessageType::kPoolReply) return handle_reply(message);
    return assembler_.add_frame(message.body, [&](ByteSpan body) {
      return handle_reply({message.type, message.map_version, body});
    });
  }
  void handle_close();
  void handle_map(const ClusterMap* previous);
  // Returns whether the peer has been needed and silent for `timeout_tick_count` ticks.
  bool handle_tick(uint32_t timeout_tick_count);

  LinkSampler sampler;

 protected:
  virtual bool handle_reply(const Message& message) = 0;
  // Fails everything in flight.
  virtual void handle_disconnect() = 0;
  [[nodiscard]] virtual bool is_waiting() const = 0;
  // Sends a message that the peer answers at once.
  virtual void send_probe() = 0;

  void request_probe() { needs_probe_ = true; }

 private:
  Channel* open_channel();

  Messenger& messenger_;
  uint64_t tick_ = 0;
  bool was_needed_ = false;
  bool needs_probe_ = false;
  PoolReplyAssembler assembler_;
};

}  // namespace symblock
