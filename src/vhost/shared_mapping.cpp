#include "vhost/shared_mapping.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <cerrno>
#include <mutex>

#include "base/files.hpp"

namespace symblock::vhost {
namespace {

thread_local boost::intrusive::list<SharedMapping, boost::intrusive::constant_time_size<false>>
    thread_mappings;
struct sigaction previous_bus_action;

}  // namespace

Result<std::unique_ptr<SharedMapping>> SharedMapping::create(const FileDescriptor& file,
                                                             FileRange range,
                                                             FaultFlag& fault_flag) {
  struct stat status{};
  if (fstat(file.get(), &status) != 0) return make_file_error("examine", "a memory file");
  const auto file_size = static_cast<uint64_t>(status.st_size);
  if (!S_ISREG(status.st_mode) || range.size == 0 || range.size > file_size ||
      range.offset > file_size - range.size) {
    return make_error(EPROTO, "expected a regular file with {} bytes at offset {}, but it has {}",
                      range.size, range.offset, file_size);
  }
  // On hugetlbfs, st_blksize is the size of a huge page.
  const auto page_size = static_cast<uint64_t>(std::max(status.st_blksize, sysconf(_SC_PAGESIZE)));
  const uint64_t skipped_size = range.offset % page_size;
  const uint64_t size = (skipped_size + range.size + page_size - 1) / page_size * page_size;
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE,
                       file.get(), static_cast<off_t>(range.offset - skipped_size));
  if (address == MAP_FAILED) return make_file_error("map", "a memory file");
  madvise(address, size, MADV_DONTDUMP);
  const MutableByteSpan pages(static_cast<std::byte*>(address), size);
  return std::unique_ptr<SharedMapping>(
      new SharedMapping(pages, pages.subspan(skipped_size, range.size), fault_flag));
}

SharedMapping::SharedMapping(MutableByteSpan pages, MutableByteSpan bytes, FaultFlag& fault_flag)
    : pages_(pages), bytes_(bytes), fault_flag_(fault_flag) {
  static std::once_flag installation;
  std::call_once(installation, [] {
    struct sigaction action{};
    action.sa_sigaction = handle_bus_error;
    action.sa_flags = SA_SIGINFO;
    SYMBLOCK_CHECK(sigaction(SIGBUS, &action, &previous_bus_action) == 0);
  });
  // Reactor threads block all signals, and a fault with a blocked signal kills the process.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGBUS);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  thread_mappings.push_back(*this);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

SharedMapping::~SharedMapping() { munmap(pages_.data(), pages_.size()); }

void SharedMapping::handle_bus_error(int signal_number, siginfo_t* information, void* /*context*/) {
  const auto* address = static_cast<const std::byte*>(information->si_addr);
  const bool is_fault = information->si_code > 0;
  for (auto mapping = thread_mappings.begin(); is_fault && mapping != thread_mappings.end();
       ++mapping) {
    const MutableByteSpan pages = mapping->pages_;
    if (address >= pages.data() && address < pages.data() + pages.size() &&
        mmap(pages.data(), pages.size(), PROT_READ | PROT_WRITE,
             MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_NORESERVE, -1, 0) != MAP_FAILED) {
      return mapping->fault_flag_.set();
    }
  }
  sigaction(signal_number, &previous_bus_action, nullptr);
  if (!is_fault) raise(signal_number);  // A fault repeats by itself.
}

Result<FileDescriptor> create_sealed_memory_file(const char* name, uint64_t size) {
  FileDescriptor file(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.is_open() || ftruncate(file.get(), static_cast<off_t>(size)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_SEAL) != 0) {
    return make_file_error("create the memory file", name);
  }
  return file;
}

}  // namespace symblock::vhost
