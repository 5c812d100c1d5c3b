// Orders a new connection after the older writable connections of its volume, across the threads of
// a server.
//
// A client that loses a connection repeats its unanswered writes on another one, and then writes
// the same blocks again. The server cannot tell the repeats from new writes. So a new connection
// holds its writes until the writes that older connections had received are finished, whether or
// not their clients have closed them. BarrierRequester extends this to other servers.
//
// Where that wait depends on a client, it ends after kClientStallTimeout, and the older
// connection's input counts as overtaken: WriteGate closes it rather than let it replace a
// sibling's write.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "admin/barrier_message.hpp"
#include "base/types.hpp"
#include "frontend/barrier.hpp"

namespace symblock {

// How long a client can hold up the writes of other connections.
inline constexpr Duration kClientStallTimeout = std::chrono::seconds(3);

// What keeps a connection from starting its next command.
enum class InputState : uint8_t { kAwaitsClient, kAwaitsServer, kAwaitsBarrier, kEnded };

// One connection's state. It belongs to that connection's reactor. Positions count the bytes of
// input since the end of the handshake.
class WriteOrder {
  struct Peer {
    Reactor* reactor = nullptr;
    std::weak_ptr<WriteOrder> order;
    MapVersion attach_version = 0;
    std::atomic<uint32_t>* sibling_count = nullptr;
  };
  using PeerTable = std::multimap<VolumeId, Peer>;

 public:
  // Shared by all threads of a server.
  class Registry {
   public:
    // Passes a request of another server to the connections that it concerns.
    void handle_remote_request(const BarrierMessage& request, const Barrier& barrier);

    void add_session(SessionId id);
    void remove_session(SessionId id);
    [[nodiscard]] bool has_session(SessionId id);

   private:
    friend WriteOrder;
    // Both require the mutex.
    void start_barrier(VolumeId volume_id, MapVersion attach_version, const Barrier& barrier);
    void announce_writes(VolumeId volume_id, const Peer* source,
                         const std::vector<WriteRange>& ranges, const Barrier& barrier);

    std::mutex mutex_;
    PeerTable peers_;
    std::set<SessionId> session_ids_;
  };

  // Returns the position at which the input that the machine has received ends.
  using InputMeasure = std::function<uint64_t()>;
  using AnnouncementHandler = std::function<void(std::span<const WriteRange>, const Barrier&)>;

  static std::shared_ptr<WriteOrder> create(Registry& registry, Reactor& reactor,
                                            const Attachment& attachment,
                                            InputMeasure measure_input);
  WriteOrder(Registry& registry, Reactor& reactor, InputMeasure measure_input)
      : registry_(registry), reactor_(reactor), measure_input_(std::move(measure_input)) {}
  // Releases the connections that wait for this one, so all of its writes must have finished.
  ~WriteOrder();

  void await_barrier(AwaitedBarrier barrier);
  // While this holds, a timer wakes the reactor, so that a batch hook can ask again.
  [[nodiscard]] bool is_blocked() const { return !awaited_barriers_.empty(); }
  [[nodiscard]] bool has_held_write() const { return input_state_ == InputState::kAwaitsBarrier; }
  [[nodiscard]] bool holds_barrier() const { return !held_barriers_.empty(); }

  // Whether the server has other writable connections to the volume.
  [[nodiscard]] bool has_siblings() const { return sibling_count_ != 0; }
  // Calls the announcement handler of each of them, on its own thread.
  void announce_writes(const std::vector<WriteRange>& ranges, const Barrier& barrier);
  void set_announcement_handler(AnnouncementHandler handler) {
    handle_announcement_ = std::move(handler);
  }

  // No write that starts before `end_position` may be executed.
  void revoke_input(uint64_t end_position) { revoked_position_ = end_position; }
  [[nodiscard]] bool is_revoked(uint64_t position) const { return position < revoked_position_; }
  [[nodiscard]] bool is_overtaken(uint64_t position) const {
    return position < overtaken_position_;
  }
  [[nodiscard]] bool is_next_command_overtaken() const { return is_overtaken(command_position_); }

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
  void handle_close() { input_state_ = InputState::kEnded; }

 private:
  struct HeldBarrier {
    Barrier barrier;
    uint64_t end_position = 0;
    Timestamp check_time{};
    Duration stall_time{};
    Duration client_time{};                 // The part of the wait that depended on the client.
    uint64_t input_position = 0;            // The end of the received input at check_time.
    std::optional<uint64_t> release_epoch;  // Set once it waits only for started writes.
  };

  void hold_barrier(Barrier barrier);
  void advance_barrier(HeldBarrier& held);
  void start_timer();
  void handle_tick();

  Registry& registry_;
  Reactor& reactor_;
  const InputMeasure measure_input_;
  AnnouncementHandler handle_announcement_;
  std::optional<PeerTable::iterator> registration_;  // Of a writable connection.
  std::atomic<uint32_t> sibling_count_{0};
  // The epoch advances only after all writes of the previous epoch have finished.
  uint64_t epoch_ = 0;
  uint32_t current_write_count_ = 0;
  uint32_t previous_write_count_ = 0;
  InputState input_state_ = InputState::kAwaitsServer;
  uint64_t command_position_ = 0;
  uint64_t revoked_position_ = 0;
  uint64_t overtaken_position_ = 0;
  std::vector<AwaitedBarrier> awaited_barriers_;
  std::vector<HeldBarrier> held_barriers_;
  std::unique_ptr<Registration> timer_;
};

}  // namespace symblock
