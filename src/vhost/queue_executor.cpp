#include "vhost/queue_executor.hpp"

#include <algorithm>
#include <cerrno>
#include <ranges>

#include "base/test_hooks.hpp"
#include "vhost/successor_check.hpp"

namespace symblock::vhost {
namespace {

constexpr uint32_t kMaxPassRequestCount = 256;

bool is_write_or_trim(RequestType type) {
  return type == RequestType::kWrite || type == RequestType::kTrim;
}

}  // namespace

QueueExecutor::QueueExecutor(Reactor& reactor, Device& device, ClusterAccess& cluster,
                             AttachedVolume& volume, bool is_read_only, RequestPool& pool,
                             Reactor::Task schedule)
    : reactor_(reactor),
      device_(&device),
      cluster_(cluster),
      volume_(volume),
      is_read_only_(is_read_only),
      pool_(pool),
      account_{.volume_id = static_cast<VolumeId>(device.get_disk().volume_id)},
      schedule_(std::move(schedule)) {
  volume_.create_writer(*this);
  adopt_receipts();
}

// The device replaces its table only while it has no request.
void QueueExecutor::adopt_receipts() {
  if (std::exchange(receipts_, device_->get_receipts()) == receipts_ || receipts_ == nullptr)
    return;
  const AttachmentId own_id = volume_.get_attachment_id();
  const AttachmentId previous_id = std::exchange(receipts_->get_attachment_id(), own_id);
  if (previous_id == 0 || previous_id == own_id) return;
  previous_attachment_id_ = previous_id;
  has_updated_retentions_ = false;
}

void QueueExecutor::update_retentions() {
  if (has_updated_retentions_ || !volume_.supports_lookups()) return;
  const auto needs_lookup = [session_id = volume_.get_session_id()](const WriteReceipt& receipt) {
    return receipt.session_id != 0 && receipt.session_id != session_id &&
           WriteReceipt::is_request_id(receipt.state);
  };
  if (receipts_ != nullptr &&
      std::ranges::any_of(std::views::join(receipts_->get_queues()), needs_lookup)) {
    return;
  }
  volume_.update_retentions(previous_attachment_id_);
  has_updated_retentions_ = true;
}

QueueExecutor::~QueueExecutor() {
  release_device();
  while (!requests_.empty()) release_request(requests_.front());
}

void QueueExecutor::release_device() {
  device_ = nullptr;
  pool_.close_account(account_);
}

QueueExecutor::Step QueueExecutor::process_queues() {
  std::deque<DeviceQueue>& queues = device_->get_queues();
  Step step = Step::kIdle;
  uint32_t remaining_count = kMaxPassRequestCount;
  // The guest may have withdrawn the request that was waiting for memory.
  pool_.close_account(account_);
  for (size_t count = 0; count < queues.size() && step == Step::kIdle; ++count) {
    const uint32_t previous_count = remaining_count;
    step = start_requests(queues[first_queue_index_], remaining_count);
    // The queues take turns, but one that has got no memory at all stays the first.
    if (step == Step::kBlocked && remaining_count == previous_count) break;
    if (++first_queue_index_ == queues.size()) first_queue_index_ = 0;
  }
  for (DeviceQueue& queue : queues) {
    if (queue.ring && queue.ring->publish_used_chains(device_->get_disk_tag()))
      queue.notify_guest();
  }
  return step;
}

QueueExecutor::Step QueueExecutor::start_requests(DeviceQueue& queue, uint32_t& remaining_count) {
  for (; device_->can_take_request(queue); --remaining_count) {
    if (remaining_count == 0) return Step::kContinue;
    if (!queue.ring->read_next_chain(chain_)) {
      queue.may_have_requests = false;
      break;
    }
    if (!start_request(queue)) return Step::kBlocked;
  }
  return Step::kIdle;
}

bool QueueExecutor::start_request(DeviceQueue& queue) {
  GuestMemory& memory = device_->get_memory();
  const BlockCommand command = decode_command(memory, chain_, is_read_only_);
  if (memory.has_error()) return false;
  if (command.status) {
    queue.ring->take_chain(chain_.head);
    const auto serial = format_serial(device_->get_disk());
    const size_t size =
        command.returns_serial ? std::min(serial.size(), chain_.writable_size - 1) : 0;
    return_chain(queue, chain_.head, chain_.writable_segments, chain_.writable_size,
                 get_value_bytes(serial).first(size), *command.status);
    return true;
  }
  if (!is_size_known(command)) return false;
  if (is_write_or_trim(command.type) && (is_still_submitted(queue) || !admit_write(queue)))
    return false;
  pool_.set_rate_limit_state(account_, volume_.get_rate_limit_state());
  // The size also accounts for the copy of the segments.
  auto* request = static_cast<GuestRequest*>(pool_.acquire_request(
      account_, std::max<uint32_t>(command.get_data_size(),
                                   chain_.writable_segments.size() * sizeof(Segment))));
  if (request == nullptr) return false;
  requests_.push_back(*request);
  if (command.type == RequestType::kWrite) {
    memory.read_segments(chain_.readable_segments, sizeof(virtio_blk_outhdr),
                         {request->buffer, command.length});
  }
  if (memory.has_error()) {
    release_request(*request);
    return false;
  }
  request->queue = &queue;
  request->head = chain_.head;
  request->writable_size = chain_.writable_size;
  request->writable_segments = chain_.writable_segments;
  request->type = command.type;
  request->offset = command.offset;
  request->length = command.length;
  request->is_fua = device_->is_write_through() && is_write_or_trim(command.type);
  request->start_time = reactor_.get_time();
  request->receipt = nullptr;
  request->lookup_session_id = 0;
  queue.ring->take_chain(chain_.head);
  // A longer trim has many request IDs.
  if (is_write_or_trim(command.type) && command.length <= kMaxRequestSize &&
      queue.ring->find_receipt(chain_.head) != nullptr) {
    resume_write(*request);
  } else {
    submit_request(*request);
  }
  return true;
}

bool QueueExecutor::is_still_submitted(const DeviceQueue& queue) const {
  if (!queue.ring->has_recovered_chains()) [[likely]]
    return false;
  const WriteReceipt* receipt = queue.ring->find_receipt(chain_.head);
  return receipt != nullptr && receipt->session_id == volume_.get_session_id() &&
         receipt->state < WriteReceipt::kFailed;
}

void QueueExecutor::resume_write(GuestRequest& request) {
  const WriteReceipt& receipt = *request.queue->ring->find_receipt(request.head);
  const SessionId session_id = receipt.session_id;
  if (session_id == 0 || !is_rule_enabled("vhost.use_receipts")) [[likely]] {
    return submit_write(request);
  }
  const uint64_t state = receipt.state;
  if (state >= WriteReceipt::kCancelling) {
    return finish_request(request, state == WriteReceipt::kApplied ? 0 : EIO);
  }
  if (state == WriteReceipt::kUnapplied || !volume_.supports_lookups())
    return submit_write(request);
  request.lookup_session_id = session_id;
  request.lookup_request_id = state;
  submit_request(request);
}

void QueueExecutor::submit_write(GuestRequest& request) {
  request.receipt = request.queue->ring->find_receipt(request.head);
  request.receipt->store_state(WriteReceipt::kUnapplied);
  request.receipt->store_session_id(volume_.get_session_id());
  submit_request(request);
}

void QueueExecutor::submit_request(GuestRequest& request) {
  if (const Result<void> submission = volume_.submit(request); !submission) {
    finish_request(request, submission.error().code);
  }
}

void QueueExecutor::handle_lookup_result(GuestRequest& request, int error) {
  request.lookup_session_id = 0;
  if (error == ENOENT) {
    const Result<void> checked = check_inherited_write(request);
    if (checked) return submit_write(request);
    device_->get_memory().record_error(tl::unexpected(checked.error()));
    return release_request(request);
  }
  if (error != ESHUTDOWN && error != ECANCELED) {
    request.queue->ring->find_receipt(request.head)
        ->store_state(error == 0 ? WriteReceipt::kApplied : WriteReceipt::kFailed);
  }
  finish_request(request, error);
}

// The guest may have learned of a resize on another host, before it migrated.
bool QueueExecutor::is_size_known(const BlockCommand& command) {
  const auto is_in_range = [&] {
    return command.offset <= known_size_ && command.length <= known_size_ - command.offset;
  };
  if (is_in_range()) return true;
  known_size_ = volume_.get_status().size;
  // The size of a deleted volume is 0.
  if (!is_in_range() && known_size_ != 0) {
    if (size_fetch_number_ == 0) size_fetch_number_ = cluster_.request_fetch();
    if (!cluster_.is_fetch_finished(size_fetch_number_)) return false;
  }
  size_fetch_number_ = 0;
  return true;
}

bool QueueExecutor::admit_write(const DeviceQueue& queue) {
  if (queue.ring->is_inherited(chain_.head)) {
    if (const auto checked = check_inherited_writes(*device_, queue, volume_); !checked) {
      device_->get_memory().record_error(tl::unexpected(checked.error()));
      return false;
    }
  }
  return prepare_guest_write(*device_, volume_);
}

Result<void> QueueExecutor::check_unfinished_writes() const {
  for (const GuestRequest& request : requests_) {
    if (auto checked = check_inherited_write(request); !checked) return checked;
  }
  return {};
}

Result<void> QueueExecutor::check_inherited_write(const GuestRequest& request) const {
  const DeviceQueue& queue = *request.queue;
  if (!is_write_or_trim(request.type) || !queue.ring->is_inherited(request.head)) return {};
  return check_inherited_writes(*device_, queue, volume_);
}

void QueueExecutor::handle_completion(BlockRequest& request, int error) {
  if (request.lookup_session_id != 0 && device_ != nullptr) [[unlikely]] {
    handle_lookup_result(static_cast<GuestRequest&>(request), error);
  } else {
    finish_request(static_cast<GuestRequest&>(request), error);
  }
  schedule_();
}

void QueueExecutor::finish_request(GuestRequest& request, int error) {
  // The next connection of this session waits for the end of the receipt, or for an outcome.
  if (error != 0 && request.receipt != nullptr &&
      request.receipt->state == WriteReceipt::kUnapplied) {
    request.receipt->store_session_id(0);
  }
  if (device_ == nullptr) return release_request(request);
  if (error == ESHUTDOWN || error == ECANCELED) {
    // The write may still take effect, so the guest must not take it as failed and go on.
    device_->get_memory().record_error(make_error(error, "its session or its writer has ended"));
  } else {
    const size_t size = error == 0 && request.type == RequestType::kRead ? request.length : 0;
    return_chain(*request.queue, request.head, request.writable_segments, request.writable_size,
                 {request.buffer, size}, error == 0 ? VIRTIO_BLK_S_OK : VIRTIO_BLK_S_IOERR);
  }
  release_request(request);
}

void QueueExecutor::return_chain(DeviceQueue& queue, uint16_t head,
                                 std::span<const Segment> segments, uint64_t writable_size,
                                 ByteSpan data, uint8_t status) {
  GuestMemory& memory = device_->get_memory();
  memory.write_segments(segments, 0, data);
  memory.write_segments(segments, writable_size - 1, get_value_bytes(status));
  queue.ring->add_used_chain(head, data.size() + 1);
}

void QueueExecutor::release_request(GuestRequest& request) {
  requests_.erase(requests_.iterator_to(request));
  pool_.release_request(account_, request);
}

}  // namespace symblock::vhost
