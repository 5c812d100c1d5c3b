#pragma once

#include <string>
#include <string_view>

namespace symblock {

// Returns one text for all names that differ only in case, in Unicode normalization, in invisible
// characters, in the kind of dash, or in the kind and number of spaces.
std::string fold_name(std::string_view name);

}  // namespace symblock
