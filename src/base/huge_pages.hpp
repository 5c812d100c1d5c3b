// Keeps faults of huge pages off the request path. On a virtual machine, one can stop a thread for
// 20 ms (journal/long-steps.md).
#pragma once

#include <cstddef>

namespace symblock {

inline constexpr size_t kHugePageSize = size_t{2} << 20;

// Leaves `size` bytes of mapped memory, but at most 24 MiB, free in the calling thread's heap.
void prefault_heap(size_t size);

// Asks for huge pages in `memory`, which must not have been accessed yet.
void advise_huge_pages(void* memory, size_t size);

// Makes all later page faults of this process and its children map small pages. The huge pages that
// are mapped already stay.
void disable_huge_page_faults();

}  // namespace symblock
