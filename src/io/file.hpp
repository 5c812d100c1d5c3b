// Asynchronous direct I/O on one file, for the pool's log. A file belongs to one reactor.
#pragma once

#include <cstdint>
#include <functional>

#include "base/bytes.hpp"

namespace symblock {

// Offsets, sizes and buffer addresses are multiples of kBlockSize. Buffers stay valid until the
// callback. Operations complete in any order. After a power loss, each block of a write that no
// completed sync covers holds either its old or its new contents.
class File {
 public:
  // `error` is 0 or an errno value. A short transfer is an error.
  using Callback = std::function<void(int error)>;

  // Waits for operations in flight, without running their callbacks.
  virtual ~File() = default;
  [[nodiscard]] virtual uint64_t get_size() const = 0;
  // Blocks that were never written read as zeros.
  virtual void read(uint64_t offset, MutableByteSpan buffer, Callback callback) = 0;
  virtual void write(uint64_t offset, ByteSpan buffer, Callback callback) = 0;
  // Makes the writes that completed before this call durable.
  virtual void sync(Callback callback) = 0;
  // Makes this write durable, and possibly no other.
  virtual void write_durably(uint64_t offset, ByteSpan buffer, Callback callback) {
    write(offset, buffer, [this, callback = std::move(callback)](int error) {
      if (error != 0) return callback(error);
      sync(callback);
    });
  }
  // Returns the range's disk space to the file system. Its contents become unspecified.
  virtual void deallocate(uint64_t offset, uint64_t size, Callback callback) = 0;
};

}  // namespace symblock
