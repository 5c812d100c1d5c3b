// The linker takes this definition instead of the one in the base library.
#include "base/checksum.hpp"
#include "fuzz/fuzz_target.hpp"

namespace symblock {

uint32_t compute_checksum(ByteSpan /*bytes*/) { return fuzz::kConstantChecksum; }

}  // namespace symblock
