// The load generator's association with one controller. It answers probes as Linux does.
#pragma once

#include <deque>
#include <vector>

#include "client/block_request.hpp"
#include "nvme/host_encoding.hpp"

namespace symblock::bench {

// After a failure it is never used again. Its requests then complete with ENOTCONN.
class NvmePath {
 public:
  using Completions = std::vector<std::pair<BlockRequest*, int>>;

  // It appends each finished request and its error to `completions`.
  NvmePath(Reactor& reactor, Endpoint endpoint, nvme::ConnectParameters parameters,
           Completions& completions);

  // Requires has_capacity. A read or a write has at most nvme::kMaxTransferSize bytes.
  void submit(BlockRequest& request, uint32_t namespace_id);
  // Call it once per second.
  void check_liveness();

  [[nodiscard]] const Endpoint& get_endpoint() const { return endpoint_; }
  [[nodiscard]] bool is_live() const { return connected_count_ == kQueueCount && !has_failed(); }
  [[nodiscard]] bool has_capacity() const { return is_live() && !free_ids_.empty(); }
  [[nodiscard]] bool has_failed() const { return !failure_.empty(); }
  [[nodiscard]] const std::string& get_failure() const { return failure_; }

 private:
  static constexpr uint16_t kQueueCount = 1 + nvme::kMaxIoQueueCount;
  static constexpr uint16_t kRequestsPerQueue = nvme::kMaxQueueDepth - 1;

  struct Queue final : StreamHandler {
    Queue(NvmePath& owner, uint16_t queue_id);
    void handle_input(ByteSpan bytes) override;
    void handle_close(int error) override;
    void send(ByteSpan bytes) const { store_bytes(connection->append_output(bytes.size()), bytes); }

    NvmePath& path;
    const uint16_t id;
    std::unique_ptr<Connection> connection;
    ByteVector input;
    bool is_connected = false;
  };

  void handle_pdu(Queue& queue, ByteSpan pdu);
  void handle_data_pdu(const Queue& queue, ByteSpan pdu);
  void handle_response(Queue& queue, const nvme::ResponseCapsule& response);
  void fail(std::string reason);

  Reactor& reactor_;
  const Endpoint endpoint_;
  nvme::ConnectParameters parameters_;
  Completions& completions_;
  std::deque<Queue> queues_;
  uint16_t connected_count_ = 0;
  // By command ID, which also selects the queue.
  std::array<BlockRequest*, size_t{nvme::kMaxIoQueueCount} * kRequestsPerQueue> requests_{};
  std::vector<uint16_t> free_ids_;
  uint32_t silent_seconds_ = 0;
  std::string failure_;
};

}  // namespace symblock::bench
