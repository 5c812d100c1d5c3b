// Keeps the unanswered writes of a dropped connection from overwriting later writes.
//
// A client that loses a connection repeats its unanswered writes on another one, and then writes
// the same blocks again. The server cannot tell the repeats from new writes, so it orders the
// connections of each volume, across its threads:
//
// - When a connection closes with unfinished writes, all others hold new writes until those finish.
// - A new connection holds its writes until the writes that older connections had received are
//   finished, because the server may not have seen the close yet. BarrierRequester extends this to
//   the connections of other servers.
//
// Where that wait might never end, the older connection's input is revoked instead: the connection
// closes rather than start a write from it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "base/types.hpp"
#include "io/reactor.hpp"

namespace symblock::nbd {

// Connections wait until nobody holds the barrier.
using Barrier = std::shared_ptr<void>;
using AwaitedBarrier = std::weak_ptr<void>;

// What keeps a connection from starting its next command.
enum class InputState : uint8_t { kAwaitsClient, kAwaitsServer, kAwaitsBarrier, kEnded };

// One connection's state. It belongs to that connection's reactor. Positions count the bytes of
// input since the end of the handshake.
class WriteOrder {
  struct Peer {
    Reactor* reactor = nullptr;
    std::weak_ptr<WriteOrder> order;
    MapVersion attach_version = 0;
  };
  using PeerTable = std::multimap<VolumeId, Peer>;

 public:
  // Shared by all threads of a server.
  class Registry {
   public:
    // Returns a barrier that the older connections hold for a connection of another server.
    AwaitedBarrier start_remote_barrier(VolumeId volume_id, MapVersion attach_version);

   private:
    friend WriteOrder;
    // Requires the mutex.
    AwaitedBarrier start_barrier(VolumeId volume_id, MapVersion attach_version, bool may_deadlock);

    std::mutex mutex_;
    PeerTable peers_;
  };

  // Returns the position at which the input that the machine has received ends.
  using InputMeasure = std::function<uint64_t()>;

  // `attach_version` is the Attachment::since_version, which orders the connections of all servers.
  // With 0, the connection counts as both older and newer than those of other servers.
  static std::shared_ptr<WriteOrder> create(Registry& registry, Reactor& reactor,
                                            VolumeId volume_id, MapVersion attach_version,
                                            InputMeasure measure_input);
  WriteOrder(Registry& registry, Reactor& reactor, InputMeasure measure_input)
      : registry_(registry), reactor_(reactor), measure_input_(std::move(measure_input)) {}
  // Releases the connections that wait for this one, so all of its writes must have finished.
  ~WriteOrder();

  void await_barrier(AwaitedBarrier barrier);
  // While this holds, a timer wakes the reactor, so that a batch hook can ask again.
  [[nodiscard]] bool is_blocked() const { return !awaited_barriers_.empty(); }
  [[nodiscard]] bool has_held_write() const { return input_state_ == InputState::kAwaitsBarrier; }

  void revoke_input(uint64_t end_position) {
    revoked_position_ = std::max(revoked_position_, end_position);
  }
  [[nodiscard]] bool is_revoked(uint64_t position) const { return position < revoked_position_; }

  // Returns the argument for finish_write.
  uint64_t start_write() {
    ++current_write_count_;
    return epoch_;
  }
  void finish_write(uint64_t epoch) {
    --(epoch == epoch_ ? current_write_count_ : previous_write_count_);
  }
  // Every command before `command_position` has been started.
  void set_input_state(uint64_t command_position, InputState state) {
    command_position_ = command_position;
    input_state_ = state;
  }
  void handle_close();

 private:
  struct HeldBarrier {
    Barrier barrier;
    uint64_t end_position = 0;
    bool may_deadlock = false;  // This connection may in turn be waiting for the barrier's.
    Duration stall_time{};
    std::optional<uint64_t> release_epoch;  // Set once no command before end_position can start.
  };

  void hold_barrier(Barrier barrier, bool may_deadlock);
  void advance_barrier(HeldBarrier& held);
  void start_timer();
  void handle_tick();

  Registry& registry_;
  Reactor& reactor_;
  const InputMeasure measure_input_;
  PeerTable::iterator registration_;
  // The epoch advances only after all writes of the previous epoch have finished.
  uint64_t epoch_ = 0;
  uint32_t current_write_count_ = 0;
  uint32_t previous_write_count_ = 0;
  InputState input_state_ = InputState::kAwaitsServer;
  uint64_t command_position_ = 0;
  uint64_t revoked_position_ = 0;
  std::vector<AwaitedBarrier> awaited_barriers_;
  std::vector<HeldBarrier> held_barriers_;
  std::unique_ptr<Registration> timer_;
};

}  // namespace symblock::nbd
