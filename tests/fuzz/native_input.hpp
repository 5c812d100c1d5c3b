// The input of the native protocol's fuzz target: a ComponentKind, and then steps that its peers
// take. The peers complete the handshake, so their frames reach the component's message handlers.
#pragma once

#include <cstdint>

#include "wire/message_type.hpp"

namespace symblock::fuzz {

enum class ComponentKind : uint8_t { kControllerShard, kPoolShard, kControlLoop, kClient, kCount };

// The nodes of the map, whose IDs are these values. The component runs on one of the first two.
enum class PeerId : uint8_t {
  kHost = 0,
  kController = 1,
  kPool = 2,
  kOtherController = 3,
  kOtherPool = 4,
  kRawController = 5,  // Sends the steps' bytes without frames or a handshake.
  kCount,
};

enum class Action : uint8_t {
  kSend,  // On the peer's connection to the component.
  // On the component's connection to the peer. An answer starts with the tag of the oldest request
  // that has none yet.
  kSendBack,
  kAnswer,
  kSendFrames,  // As kSend, but the bytes include the frame headers.
  kClose,
  kToggleAnswers,  // Whether the peer answers requests by itself, as a healthy one does.
  kAdvanceMap,     // The peers adopt the next version.
  kWait,
  kCount,
};

// Followed by `size` bytes. Zeros extend them by `padding_sector_count` sectors.
struct Step {
  Action action{};
  PeerId peer{};
  MessageType type{};
  uint16_t size = 0;
  uint8_t padding_sector_count = 0;
  uint8_t is_batched = 0;  // If odd, the next step follows without a delay.
};

// Maps any byte to an enumerator.
template <typename Enumeration>
Enumeration wrap_enumerator(Enumeration value) {
  return static_cast<Enumeration>(static_cast<uint8_t>(value) %
                                  static_cast<uint8_t>(Enumeration::kCount));
}

}  // namespace symblock::fuzz
