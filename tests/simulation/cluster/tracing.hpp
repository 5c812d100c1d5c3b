// Shows what a simulation does: log messages, map changes and frames.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "map/cluster_map.hpp"
#include "simulation/engine/network.hpp"
#include "wire/message_type.hpp"

namespace symblock::simulation {

enum class TraceLevel : uint8_t { kOff, kEvents, kFrames };

// Sends spdlog's messages to standard output, with the simulated time and the running reactor.
class LogCapture {
 public:
  LogCapture(const World& world, TraceLevel level);
  ~LogCapture();
};

struct Frame {
  StreamInfo stream;
  FrameHeader header;
  ByteSpan body;
  size_t trailing_size = 0;  // The bytes that follow the frame in the same send.

  [[nodiscard]] size_t get_size() const;
};

// Appends `bytes` to `buffer`, and moves each complete frame from there to `observer`.
void assemble_frames(const StreamInfo& stream, ByteVector& buffer, ByteSpan bytes,
                     const std::function<void(const Frame&)>& observer);

// Reassembles the frames of every stream as they are sent. Construct it before any connection.
class FrameTap {
 public:
  using Observer = std::function<void(const Frame&)>;

  explicit FrameTap(Network& network);
  // `observer` runs before the frame's last byte leaves the sender, and may hold the stream.
  void add_observer(Observer observer) { observers_.push_back(std::move(observer)); }

 private:
  void handle_bytes(const StreamInfo& stream, ByteSpan bytes);

  std::vector<Observer> observers_;
  std::map<StreamId, ByteVector> partial_frames_;
};

// For an observer of `frame`. `bit_index` counts from the start of its header. If an earlier send
// had that bit, another one is flipped.
void flip_frame_bit(Network& network, const Frame& frame, size_t bit_index);

std::string describe_frame(const Frame& frame);
// Returns one line for each entry that differs from `previous`, which may be null.
std::string describe_map_change(const ClusterMap* previous, const ClusterMap& map);

}  // namespace symblock::simulation
