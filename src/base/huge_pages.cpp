#include "base/huge_pages.hpp"

#include <sys/mman.h>
#include <sys/prctl.h>

#include <algorithm>
#include <memory>

#include "base/bytes.hpp"

namespace symblock {

void prefault_heap(size_t size) {
  // Below the size at which malloc maps and unmaps an allocation separately.
  constexpr size_t kMaxSize = size_t{24} << 20;
  const ByteVector memory(std::min(size, kMaxSize));
  // Keeps the compiler from deleting the allocation.
  asm volatile("" : : "r"(memory.data()) : "memory");
}

void advise_huge_pages(void* memory, size_t size) {
  if (std::align(kHugePageSize, kHugePageSize, memory, size) == nullptr) return;
  madvise(memory, size - size % kHugePageSize, MADV_HUGEPAGE);
}

void disable_huge_page_faults() { prctl(PR_SET_THP_DISABLE, 1UL, 0UL, 0UL, 0UL); }

}  // namespace symblock
