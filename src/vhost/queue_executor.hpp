// Executes the requests of a device's queues on its volume.
#pragma once

#include "frontend/attached_volume.hpp"
#include "vhost/block_command.hpp"
#include "vhost/device.hpp"

namespace symblock::vhost {

// The guest can change its buffers, and a request may outlast its connection. So it has its own
// copy of the data, and guest addresses instead of pointers.
struct GuestRequest final : FrontEndRequest {
  DeviceQueue* queue = nullptr;
  uint16_t head = 0;
  uint64_t writable_size = 0;
  std::vector<Segment> writable_segments;
};

// Errors that must close the connection are recorded in the device's memory.
class QueueExecutor final : private AttachedVolume::Handler {
 public:
  enum class Step : uint8_t {
    kIdle,      // Until the next kick or call of `schedule`.
    kContinue,  // It has stopped to let other connections run.
    kBlocked,   // By memory, or by the map. Call again after each batch.
  };

  // `volume` is open. `schedule` runs when there are completions to publish, or challenges.
  QueueExecutor(Reactor& reactor, Device& device, ClusterAccess& cluster, AttachedVolume& volume,
                bool is_read_only, RequestPool& pool, Reactor::Task schedule);
  // Requires that no request is unfinished, or that the client has been destroyed.
  ~QueueExecutor() override;

  // Starts the available requests, and shows the finished ones to the guest.
  Step process_queues();
  // As check_inherited_writes, for those that are submitted and unfinished.
  [[nodiscard]] Result<void> check_unfinished_writes() const;
  // Call it after each message, and before process_queues.
  void adopt_receipts();
  // Call it regularly. Ends the previous connection's retention once no receipt needs a lookup.
  void update_retentions();
  // The device is not used any more. Submitted requests still complete.
  void release_device();

 private:
  Step start_requests(DeviceQueue& queue, uint32_t& remaining_count);
  // Of chain_. Returns false if it has not taken the request.
  bool start_request(DeviceQueue& queue);
  // Returns false while a map fetch may still show that the range of `command` exists.
  bool is_size_known(const BlockCommand& command);
  // Whether the recovered write or trim in chain_ is unfinished on an earlier connection of this
  // session.
  [[nodiscard]] bool is_still_submitted(const DeviceQueue& queue) const;
  // Continues a taken write or trim as its receipt requires.
  void resume_write(GuestRequest& request);
  void submit_write(GuestRequest& request);
  void submit_request(GuestRequest& request);
  void handle_lookup_result(GuestRequest& request, int error);
  // Returns whether the write or trim in chain_ may start now.
  bool admit_write(const DeviceQueue& queue);
  [[nodiscard]] Result<void> check_inherited_write(const GuestRequest& request) const;
  void return_chain(DeviceQueue& queue, uint16_t head, std::span<const Segment> segments,
                    uint64_t writable_size, ByteSpan data, uint8_t status);
  void finish_request(GuestRequest& request, int error);
  void release_request(GuestRequest& request);
  void handle_completion(BlockRequest& request, int error) override;
  void handle_challenge() override { schedule_(); }

  const Reactor& reactor_;
  Device* device_;  // Null once released.
  ClusterAccess& cluster_;
  AttachedVolume& volume_;
  const bool is_read_only_;
  RequestPool& pool_;
  RequestPool::Account account_;
  const Reactor::Task schedule_;
  boost::intrusive::list<GuestRequest, boost::intrusive::constant_time_size<false>> requests_;
  std::shared_ptr<ReceiptTable> receipts_;   // The device's, for the requests that outlast it.
  AttachmentId previous_attachment_id_ = 0;  // Of the connection that had receipts_ before.
  bool has_updated_retentions_ = false;
  DescriptorChain chain_;
  uint64_t known_size_ = 0;
  uint64_t size_fetch_number_ = 0;  // For a request beyond known_size_, or 0.
  size_t first_queue_index_ = 0;    // Of the next pass.
};

}  // namespace symblock::vhost
