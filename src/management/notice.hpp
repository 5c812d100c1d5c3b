// What an operation tells its caller while it runs. Operations themselves print nothing.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

namespace symblock {

enum class NoticeKind : uint8_t {
  kProgress,  // Replaces the previous one, so a handler may drop it.
  kWarning,
};

using NoticeHandler = std::function<void(NoticeKind kind, std::string_view text)>;

}  // namespace symblock
