// Direct file I/O through the reactor's ring.
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/vfs.h>

#include <cerrno>
#include <climits>
#include <deque>
#include <utility>

#include "base/files.hpp"
#include "io/uring_loop.hpp"

namespace symblock {
namespace {

int translate_result(int result, int expected_result) {
  if (result == -EDQUOT || result == -EFBIG) return ENOSPC;
  if (result < 0) return -result;
  return result == expected_result ? 0 : EIO;
}

// FUSE passes RWF_DSYNC only as a flag of the write, which a server may ignore.
bool supports_durable_writes(int descriptor) {
  struct statfs status{};
  return fstatfs(descriptor, &status) == 0 && status.f_type != FUSE_SUPER_MAGIC;
}

class UringFile final : public File {
 public:
  UringFile(UringLoop& loop, FileDescriptor file, uint64_t size)
      : loop_(loop), file_(std::move(file)), size_(size) {}
  ~UringFile() override {
    for (const FileOperation& operation : operations_) {
      if (operation.is_in_flight) loop_.get_ring().discard_completion(operation);
    }
  }

  [[nodiscard]] uint64_t get_size() const override { return size_; }
  void read(uint64_t offset, MutableByteSpan buffer, Callback callback) override {
    io_uring_prep_read(add_entry(create_operation(buffer.size(), std::move(callback))), file_.get(),
                       buffer.data(), buffer.size(), offset);
  }
  void write(uint64_t offset, ByteSpan buffer, Callback callback) override {
    submit_write(create_operation(buffer.size(), std::move(callback)), offset, buffer);
  }
  void sync(Callback callback) override {
    io_uring_prep_fsync(add_entry(create_operation(0, std::move(callback))), file_.get(),
                        IORING_FSYNC_DATASYNC);
  }
  void write_durably(uint64_t offset, ByteSpan buffer, Callback callback) override {
    if (!has_durable_writes_) return File::write_durably(offset, buffer, std::move(callback));
    FileOperation& operation = create_operation(buffer.size(), std::move(callback));
    operation.write_flags = RWF_DSYNC;
    submit_write(operation, offset, buffer);
  }
  void deallocate(uint64_t offset, uint64_t size, Callback callback) override {
    io_uring_prep_fallocate(add_entry(create_operation(0, std::move(callback))), file_.get(),
                            FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                            static_cast<off_t>(size));
  }

 private:
  struct FileOperation final : CompletionTarget {
    void handle_completion(unsigned /*tag*/, int result, uint32_t /*flags*/) override {
      // Only a write of the remainder tells whether a short write ran out of space.
      if (result > 0 && std::cmp_less(result, write_buffer.size())) {
        return file->submit_write(*this, write_offset + result, write_buffer.subspan(result));
      }
      // The callback may destroy the file, and this operation with it.
      const Callback finished_callback = std::exchange(callback, nullptr);
      is_in_flight = false;
      file->free_operations_.push_back(this);
      file->loop_.record_input();
      finished_callback(translate_result(result, expected_result));
    }

    UringFile* file = nullptr;
    Callback callback;
    int expected_result = 0;
    bool is_in_flight = false;
    int write_flags = 0;
    uint64_t write_offset = 0;
    ByteSpan write_buffer;  // Empty unless this is a write.
  };

  FileOperation& create_operation(size_t transfer_size, Callback callback) {
    SYMBLOCK_CHECK(transfer_size <= INT_MAX);
    if (free_operations_.empty()) free_operations_.push_back(&operations_.emplace_back());
    FileOperation& operation = *free_operations_.back();
    free_operations_.pop_back();
    operation.file = this;
    operation.callback = std::move(callback);
    operation.expected_result = static_cast<int>(transfer_size);
    operation.is_in_flight = true;
    operation.write_flags = 0;
    operation.write_buffer = {};
    return operation;
  }

  io_uring_sqe* add_entry(FileOperation& operation) {
    return loop_.get_ring().add_operation(&operation);
  }

  void submit_write(FileOperation& operation, uint64_t offset, ByteSpan buffer) {
    operation.expected_result = static_cast<int>(buffer.size());
    operation.write_offset = offset;
    operation.write_buffer = buffer;
    io_uring_sqe* entry = add_entry(operation);
    io_uring_prep_write(entry, file_.get(), buffer.data(), buffer.size(), offset);
    entry->rw_flags = operation.write_flags;
  }

  UringLoop& loop_;
  FileDescriptor file_;
  uint64_t size_;
  bool has_durable_writes_ = supports_durable_writes(file_.get());
  std::deque<FileOperation> operations_;
  std::vector<FileOperation*> free_operations_;
};

}  // namespace

Result<std::unique_ptr<File>> UringLoop::open_file(const std::filesystem::path& path,
                                                   uint64_t size) {
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) return make_file_error("open", path);
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) return make_file_error("lock", path);
  // tmpfs has no direct I/O before Linux 6.6, and does not need it.
  if (fcntl(file.get(), F_SETFL, O_DIRECT) != 0 && errno != EINVAL) {
    return make_file_error("enable direct I/O on", path);
  }
  const off_t existing_size = lseek(file.get(), 0, SEEK_END);
  if (existing_size < 0) return make_file_error("get the size of", path);
  if (existing_size != 0) {
    size = existing_size;
  } else if (ftruncate(file.get(), static_cast<off_t>(size)) != 0) {
    return make_file_error(fmt::format("set a size of {} bytes for", size), path);
  }
  // Unconditional, because an earlier process may have died before it synced.
  if (fsync(file.get()) != 0) return make_file_error("sync", path);
  return sync_directory(std::filesystem::absolute(path).parent_path()).map([&] {
    return std::unique_ptr<File>(std::make_unique<UringFile>(*this, std::move(file), size));
  });
}

}  // namespace symblock
