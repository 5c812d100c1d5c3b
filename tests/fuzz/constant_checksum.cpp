// The linker takes these definitions instead of those in the base library.
#include "base/checksum.hpp"
#include "fuzz/fuzz_target.hpp"

namespace symblock {

uint32_t compute_checksum(ByteSpan /*bytes*/) { return fuzz::kConstantChecksum; }

uint64_t compute_hash(ByteSpan /*bytes*/) { return fuzz::kConstantChecksum; }

}  // namespace symblock
