#include "io/buffer_mapping.hpp"

#include <sys/mman.h>

#include <cerrno>

#include "base/resource_shortage.hpp"

namespace symblock {

Result<BufferMapping> BufferMapping::create(size_t header_size, uint32_t count,
                                            uint32_t buffer_size) {
  // Keeps the first bytes of different buffers out of the same sets of the processor's cache.
  constexpr size_t kPaddingSize = 4096 + 256;
  const size_t stride = buffer_size + kPaddingSize;
  const size_t size = header_size + count * stride;
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    return make_error(ENOMEM, "cannot allocate {} bytes of receive buffers: {}", size,
                      describe_system_error(ENOMEM));
  }
  madvise(address, size, MADV_HUGEPAGE);
  // More buffers come into use during a backlog, when a fault of a huge page hurts most: in a
  // virtual machine it may take 10 ms.
  madvise(address, size, MADV_POPULATE_WRITE);
  return BufferMapping({static_cast<std::byte*>(address), size}, header_size, stride);
}

BufferMapping::~BufferMapping() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

}  // namespace symblock
