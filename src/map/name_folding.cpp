#include "map/name_folding.hpp"

#include <absl/strings/ascii.h>
#include <unicase.h>
#include <unictype.h>
#include <uninorm.h>
#include <unistr.h>

#include <cstdlib>
#include <memory>

#include "base/result.hpp"

namespace symblock {

std::string fold_name(std::string_view name) {
  std::string visible;
  const auto* position = reinterpret_cast<const uint8_t*>(name.data());
  for (const uint8_t* end = position + name.size(); position != end;) {
    ucs4_t character = 0;
    const int size = u8_mbtouc(&character, position, end - position);
    if (uc_is_property_white_space(character)) {
      visible += ' ';
    } else if (uc_is_property_dash(character)) {
      visible += '-';
    } else if (!uc_is_property_default_ignorable_code_point(character)) {
      visible.append(position, position + size);
    }
    position += size;
  }
  absl::RemoveExtraAsciiWhitespace(&visible);
  size_t size = 0;
  const std::unique_ptr<uint8_t, decltype(&std::free)> folded(
      u8_casefold(reinterpret_cast<const uint8_t*>(visible.data()), visible.size(), nullptr,
                  UNINORM_NFKC, nullptr, &size),
      &std::free);
  SYMBLOCK_CHECK(folded != nullptr);
  return {folded.get(), folded.get() + size};
}

}  // namespace symblock
