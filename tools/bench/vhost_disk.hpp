// A vhost-user-blk front end together with its guest's driver: one queue, used as Linux does.
#pragma once

#include <deque>
#include <filesystem>
#include <optional>

#include "client/block_request.hpp"
#include "io/uring_reactor.hpp"
#include "vhost/message_socket.hpp"
#include "vhost/shared_mapping.hpp"

namespace symblock::bench {

class VhostDisk {
 public:
  using Completions = std::vector<std::pair<BlockRequest*, int>>;

  // Finished requests are appended to `completions`, with their errno values.
  static Result<std::unique_ptr<VhostDisk>> create(UringReactor& reactor,
                                                   std::filesystem::path socket_path,
                                                   Completions& completions);
  // Stops the queue, so that the server leaves no interruption mark.
  ~VhostDisk();

  // Blocks until the server has opened the volume. Unfinished requests continue, as with QEMU.
  Result<void> connect();
  [[nodiscard]] bool is_connected() const { return socket_.has_value(); }

  // Returns whether this is the first request since the last call of send_requests.
  bool add_request(BlockRequest& request);
  void send_requests();

 private:
  struct Layout;

  struct Slot {
    BlockRequest* request = nullptr;
    uint64_t buffer_offset = 0;
    bool needs_flush = false;  // virtio has no FUA.
  };

  VhostDisk(UringReactor& reactor, std::filesystem::path socket_path, Completions& completions);

  Result<void> set_up_device();
  Result<vhost::Message> send_query(vhost::MessageCode code, ByteSpan payload);
  [[nodiscard]] Layout& get_layout() const;
  std::optional<uint64_t> allocate_buffer(uint64_t length);
  void add_command(uint16_t head, RequestType type);
  void receive_completions();
  void finish_command(uint16_t head);

  UringReactor& reactor_;
  const std::filesystem::path socket_path_;
  Completions& completions_;
  FileDescriptor memory_file_;
  vhost::FaultFlag fault_flag_;
  std::unique_ptr<vhost::SharedMapping> memory_;
  FileDescriptor inflight_file_;
  vhost::InflightDescription inflight_description_;
  FileDescriptor kick_event_;
  FileDescriptor call_event_;
  std::optional<vhost::MessageSocket> socket_;
  std::unique_ptr<Registration> call_watch_;
  std::unique_ptr<Registration> socket_watch_;

  std::deque<BlockRequest*> waiting_requests_;
  bool has_new_requests_ = false;
  std::vector<Slot> slots_;  // By head descriptor.
  std::vector<uint16_t> free_heads_;
  std::array<std::vector<uint64_t>, 32> free_buffers_;  // By the logarithm of their size.
  uint64_t buffer_end_ = 0;
  uint16_t available_index_ = 0;
  uint16_t used_index_ = 0;
};

}  // namespace symblock::bench
