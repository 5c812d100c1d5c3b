// Makes the homes that wait for a new mirror send their pool writes and pings in the same batch, at
// most once per interval. One send per pool shard then carries them all
// (journal/short-takeover.md).
#pragma once

#include <memory>
#include <vector>

#include "controller/replication/peer_link.hpp"
#include "io/reactor.hpp"

namespace symblock {

class WriteThroughPacer {
 public:
  explicit WriteThroughPacer(ShardContext& context);
  ~WriteThroughPacer();

  // Returns whether `home` may send to the pool now. Otherwise it runs again once it may.
  bool try_send(SliceHome& home);

 private:
  void wake_homes();

  ShardContext& context_;
  Timestamp send_time_{};  // Of the last batch in which homes could send.
  std::vector<HomePointer> waiting_homes_;
  std::unique_ptr<Alarm> alarm_;
};

}  // namespace symblock
