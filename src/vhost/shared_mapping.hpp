// A mapping of a file that another process owns, and may truncate at any time.
#pragma once

#include <boost/intrusive/list.hpp>

#include <atomic>
#include <csignal>
#include <memory>

#include "base/bytes.hpp"
#include "base/file_descriptor.hpp"
#include "base/result.hpp"
#include "vhost/protocol.hpp"

namespace symblock::vhost {

// Whether an access to any of a group of mappings has raised SIGBUS.
class FaultFlag {
 public:
  // Covers all earlier accesses of this thread.
  [[nodiscard]] bool is_set() const {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return value_ != 0;
  }
  void set() { value_ = 1; }

 private:
  volatile std::sig_atomic_t value_ = 0;
};

// An access beyond the file's end replaces the whole mapping with private zeros, and sets the flag.
// So check the flag before acting on what was read. Only the creating thread may use the mapping.
class SharedMapping : public boost::intrusive::list_base_hook<
                          boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // Fails unless `file` is a regular file that contains `range`.
  static Result<std::unique_ptr<SharedMapping>> create(const FileDescriptor& file, FileRange range,
                                                       FaultFlag& fault_flag);
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping();

  [[nodiscard]] MutableByteSpan get_bytes() const { return bytes_; }

 private:
  SharedMapping(MutableByteSpan pages, MutableByteSpan bytes, FaultFlag& fault_flag);
  static void handle_bus_error(int signal_number, siginfo_t* information, void* context);

  const MutableByteSpan pages_;
  const MutableByteSpan bytes_;
  FaultFlag& fault_flag_;
};

// Returns a file in memory whose size nobody can change.
Result<FileDescriptor> create_sealed_memory_file(const char* name, uint64_t size);

}  // namespace symblock::vhost
