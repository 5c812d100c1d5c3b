// Keeps the unanswered writes of a dropped connection from overwriting later writes.
//
// A client that loses a connection repeats its unanswered writes on another one, and then writes
// the same blocks again. The server cannot tell the repeats from new writes, so it orders the
// connections of each volume, across its threads:
//
// - When a connection closes with unfinished writes, all others hold new writes until those finish.
// - A new connection holds its writes until the writes that older connections had started are
//   finished, because the server may not have seen the close yet.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/types.hpp"
#include "io/reactor.hpp"

namespace symblock::nbd {

// One connection's state. It belongs to that connection's reactor.
class WriteOrder {
  struct Peer {
    Reactor* reactor = nullptr;
    std::weak_ptr<WriteOrder> order;
  };
  using PeerTable = std::multimap<VolumeId, Peer>;

 public:
  // Shared by all threads of a server.
  class Registry {
    friend WriteOrder;
    std::mutex mutex_;
    PeerTable peers_;
  };

  static std::shared_ptr<WriteOrder> create(Registry& registry, Reactor& reactor,
                                            VolumeId volume_id);
  WriteOrder(Registry& registry, Reactor& reactor) : registry_(registry), reactor_(reactor) {}
  // Releases the connections that wait for this one, so all of its writes must have finished.
  ~WriteOrder();

  // While this holds, a timer wakes the reactor, so that a batch hook can ask again.
  [[nodiscard]] bool is_blocked() const { return !awaited_barriers_.empty(); }
  // Returns the argument for finish_write.
  uint64_t start_write() {
    ++current_write_count_;
    return epoch_;
  }
  void finish_write(uint64_t epoch) {
    --(epoch == epoch_ ? current_write_count_ : previous_write_count_);
  }
  // A connection that has stopped reading may have writes in its socket, and does not see a close.
  // That state counts as an unfinished write.
  void set_input_pending(bool is_pending);
  void handle_close();

 private:
  // Connections wait until nobody holds the barrier.
  using Barrier = std::shared_ptr<void>;
  struct HeldBarrier {
    Barrier barrier;
    uint64_t release_epoch = 0;
  };

  // Runs `task(WriteOrder&)` for each other connection to the volume, on that connection's thread.
  // Requires the registry's mutex.
  void post_to_peers(const auto& task);
  void hold_barrier(Barrier barrier);
  void await_barrier(std::weak_ptr<void> barrier);
  void start_timer();
  void handle_tick();

  Registry& registry_;
  Reactor& reactor_;
  PeerTable::iterator registration_;
  // The epoch advances only after all writes of the previous epoch have finished.
  uint64_t epoch_ = 0;
  uint32_t current_write_count_ = 0;
  uint32_t previous_write_count_ = 0;
  std::optional<uint64_t> pending_input_epoch_;
  std::vector<std::weak_ptr<void>> awaited_barriers_;
  std::vector<HeldBarrier> held_barriers_;
  std::unique_ptr<Registration> timer_;
};

}  // namespace symblock::nbd
