#include "vhost/virtqueue.hpp"

#include <atomic>
#include <cerrno>

#include "base/test_hooks.hpp"

namespace symblock::vhost {
namespace {

std::atomic_ref<uint16_t> get_ring_field(std::byte* ring, size_t offset) {
  return std::atomic_ref(*reinterpret_cast<uint16_t*>(ring + offset));
}

uint16_t load_ring_field(std::byte* ring, size_t offset) {
  return get_ring_field(ring, offset).load(std::memory_order_acquire);
}

constexpr size_t kRingFlagsOffset = 0;
// In the used ring's flags, of which drivers test only VRING_USED_F_NO_NOTIFY. It is set while
// QEMU's dirty log may be the only record of a published request's result. That log ends with the
// connection, so a migration's destination that sees this flag may lack those results.
constexpr uint16_t kLoggedResultsFlag = 1 << 15;
// The element at the used index is free, or has a length that no block driver needs. That length is
// the disk's tag, which migrates with the guest. No real length has this bit.
constexpr uint32_t kDiskTagBit = 1U << 31;
// Set while the receipts belong to the ring's requests. An agent of 0.4.0 reuses heads without
// changing their receipts, and clears all unknown flags when it starts the queue.
constexpr uint16_t kReceiptsFlag = 1 << 13;

size_t get_length_offset(uint16_t used_index, uint16_t queue_size) {
  return get_used_entry_offset(used_index & (queue_size - 1)) + offsetof(vring_used_elem, len);
}

size_t get_last_length_offset(uint16_t queue_size) {
  return get_length_offset(queue_size - 1, queue_size);
}

}  // namespace

Result<void> Virtqueue::map_rings(const RingAddresses& addresses) {
  const auto find_ring = [&](uint64_t address, size_t size, size_t alignment) {
    std::byte* ring = memory_.find_user_range(address, size);
    return reinterpret_cast<uintptr_t>(ring) % alignment == 0 ? ring : nullptr;
  };
  const size_t event_size = has_event_index_ ? sizeof(uint16_t) : 0;
  descriptors_ =
      find_ring(addresses.descriptor_address, size_ * sizeof(vring_desc), VRING_DESC_ALIGN_SIZE);
  available_ring_ =
      find_ring(addresses.available_address, get_available_entry_offset(size_) + event_size,
                VRING_AVAIL_ALIGN_SIZE);
  used_ring_ = find_ring(addresses.used_address, get_used_entry_offset(size_) + event_size,
                         VRING_USED_ALIGN_SIZE);
  if (descriptors_ == nullptr || available_ring_ == nullptr || used_ring_ == nullptr) {
    return make_error(EPROTO, "a ring of queue {} is misaligned or outside the guest's memory",
                      addresses.index);
  }
  used_log_address_.reset();
  if ((addresses.flags & kRingLogFlag) != 0) used_log_address_ = addresses.log_address;
  return {};
}

// Requests are taken in the ring's order, and each is either published or has an entry. So their
// sum is the available index, which the front end cannot know after a crash.
Result<void> Virtqueue::recover_state(uint16_t base_index, uint32_t disk_tag) {
  used_index_ = load_ring_field(used_ring_, kRingIndexOffset);
  available_index_ = base_index;
  const uint16_t flags = load_ring_field(used_ring_, kRingFlagsOffset);
  const auto length = load_value<uint32_t>(used_ring_ + get_length_offset(used_index_, size_));
  if ((length & kDiskTagBit) != 0 && length != (disk_tag | kDiskTagBit) && !is_known_ring()) {
    return make_error(EIO,
                      "the guest was saved or migrated with another volume, or with this one "
                      "before its rollback, undeletion or accepted loss; restart the guest");
  }
  has_logged_results_ = (flags & kLoggedResultsFlag) != 0;
  if (has_logged_results_ && !is_known_ring() && is_rule_enabled("vhost.refuse_lost_results")) {
    return make_error(EIO,
                      "the source's agent has ended during the guest's migration, so the guest's "
                      "memory may lack the data of finished reads; end the source's QEMU, and "
                      "then restart the guest");
  }
  if (has_foreign_requests() && is_rule_enabled("vhost.refuse_foreign_requests")) {
    return make_error(EIO,
                      "the queue has requests that another server may execute, as after a "
                      "migration without the source's agent; end the source's QEMU, and then "
                      "restart the guest");
  }
  if (inflight_entries_ != nullptr && is_rule_enabled("vhost.recover_inflight_requests")) {
    for (uint16_t head = 0; head < size_; ++head) {
      const InflightEntry entry = std::atomic_ref((*inflight_entries_)[head]).load();
      const bool is_unpublished =
          (entry & kEntryUsed) != 0 && static_cast<uint16_t>(entry - used_index_) < size_;
      const bool is_unfinished = entry == kEntryTaken || is_unpublished;
      store_inflight_entry(head, is_unfinished ? kEntryTaken : kEntryFree);
      if (is_unfinished) recovered_heads_.push_back(head);
      if (!is_unfinished || (flags & kReceiptsFlag) == 0) clear_receipt(head);
    }
    unpublished_count_ = recovered_heads_.size();
    available_index_ = used_index_ + unpublished_count_;
  }
  available_end_ = available_index_;
  const size_t length_offset = get_last_length_offset(size_);
  if (load_value<uint32_t>(used_ring_ + length_offset) == 0) store_used_field(length_offset, 1);
  store_running_flags();
  return {};
}

void Virtqueue::store_running_flags() {
  store_used_field(kRingFlagsOffset, (has_logged_results_ ? kLoggedResultsFlag : 0) |
                                         (receipts_ != nullptr ? kReceiptsFlag : 0));
}

void Virtqueue::clear_receipt(uint16_t head) const {
  if (WriteReceipt* receipt = find_receipt(head)) receipt->store_session_id(0);
}

bool Virtqueue::is_known_ring() const {
  return inflight_entries_ != nullptr &&
         std::atomic_ref(inflight_entries_->front()).load() != kEntryUnstarted;
}

// QEMU migrates a guest even if its server has crashed, and without the in-flight entries. The
// destination could then repeat a finished write. The source could also reconnect, and execute a
// write again after later ones. So two marks in the used ring migrate with the guest:
// - The last element has a length once any server has started the ring, which a driver zeroes.
// - VRING_USED_F_NO_NOTIFY is set from a stop of the empty ring until its next start.
bool Virtqueue::has_foreign_requests() const {
  return !is_known_ring() &&
         load_value<uint32_t>(used_ring_ + get_last_length_offset(size_)) != 0 &&
         (load_ring_field(used_ring_, kRingFlagsOffset) & VRING_USED_F_NO_NOTIFY) == 0 &&
         load_ring_field(available_ring_, kRingIndexOffset) != used_index_;
}

void Virtqueue::mark_requests_as_inherited() {
  for (const uint16_t head : recovered_heads_) inherited_heads_.set(head);
  const uint16_t end_index = load_ring_field(available_ring_, kRingIndexOffset);
  for (uint16_t index = available_index_; index != end_index; ++index) {
    const size_t offset = get_available_entry_offset(index & (size_ - 1));
    inherited_heads_.set(load_ring_field(available_ring_, offset) & (size_ - 1));
  }
}

void Virtqueue::begin_stop() {
  if (stop_index_) return;
  stop_index_ = is_rule_enabled("vhost.drain_at_stop")
                    ? load_ring_field(available_ring_, kRingIndexOffset)
                    : available_index_;
}

// QEMU reads the log after a stop, but only if it has sent one on this connection.
void Virtqueue::finish_stop() {
  if (has_logged_results_ && memory_.is_awaiting_log()) return;
  if (load_ring_field(available_ring_, kRingIndexOffset) != used_index_) return;
  store_used_field(kRingFlagsOffset, VRING_USED_F_NO_NOTIFY);
}

std::optional<uint16_t> Virtqueue::find_next_head() {
  if (has_recovered_chains()) return recovered_heads_.back();
  const bool needs_entries = available_index_ == available_end_;
  if (needs_entries) available_end_ = load_ring_field(available_ring_, kRingIndexOffset);
  if (available_index_ == available_end_ && has_event_index_) {
    store_used_field(get_used_entry_offset(size_), available_index_);
    // The guest either sees that store and kicks, or its request is seen here.
    std::atomic_thread_fence(std::memory_order_seq_cst);
    available_end_ = load_ring_field(available_ring_, kRingIndexOffset);
  }
  const uint16_t available_count = available_end_ - available_index_;
  if (available_count == 0) return std::nullopt;
  if (available_count + unpublished_count_ > size_) {
    memory_.record_error(make_error(EPROTO, "a queue of {} entries has {} requests", size_,
                                    available_count + unpublished_count_));
    return std::nullopt;
  }
  if (needs_entries && available_count > 1) prefetch_chains();
  return load_ring_field(available_ring_,
                         get_available_entry_offset(available_index_ & (size_ - 1)));
}

// Another core has just written them, and each step of a chain would wait for its own cache miss.
void Virtqueue::prefetch_chains() const {
  for (uint16_t index = available_index_; index != available_end_; ++index) {
    const uint16_t head =
        load_ring_field(available_ring_, get_available_entry_offset(index & (size_ - 1)));
    memory_.prefetch_bytes(
        load_value<uint64_t>(descriptors_ + (head & (size_ - 1)) * sizeof(vring_desc)));
  }
}

bool Virtqueue::read_next_chain(DescriptorChain& chain) {
  const std::optional<uint16_t> head = find_next_head();
  if (!head) return false;
  chain.head = *head;
  chain.readable_segments.clear();
  chain.writable_segments.clear();
  chain.readable_size = chain.writable_size = 0;
  read_descriptors(chain);
  return !memory_.has_error();
}

void Virtqueue::read_descriptors(DescriptorChain& chain) {
  const auto refuse_chain = [&](std::string_view problem) {
    memory_.record_error(make_error(EPROTO, "the chain at descriptor {} {}", chain.head, problem));
  };
  std::optional<uint64_t> indirect_address;
  uint32_t table_size = size_;
  uint32_t index = chain.head;
  // The reference to an indirect table counts too.
  for (uint32_t count = 0; count <= kMaxQueueSize; ++count) {
    if (index >= table_size) return refuse_chain("has an index outside its table");
    vring_desc descriptor{};
    if (indirect_address) {
      memory_.read_bytes(*indirect_address + index * sizeof descriptor,
                         std::as_writable_bytes(std::span(&descriptor, 1)));
    } else {
      descriptor = load_value<vring_desc>(descriptors_ + index * sizeof descriptor);
    }
    // Keeps the compiler from reading the guest's descriptor a second time.
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (descriptor.addr > UINT64_MAX - descriptor.len) return refuse_chain("wraps around");
    const bool has_next = (descriptor.flags & VRING_DESC_F_NEXT) != 0;
    if ((descriptor.flags & VRING_DESC_F_INDIRECT) != 0) {
      if (indirect_address || has_next || descriptor.len % sizeof descriptor != 0) {
        return refuse_chain("has an invalid indirect table");
      }
      indirect_address = descriptor.addr;
      table_size = descriptor.len / sizeof descriptor;
      index = 0;
      continue;
    }
    if ((descriptor.flags & VRING_DESC_F_WRITE) != 0) {
      chain.writable_segments.push_back({descriptor.addr, descriptor.len});
      chain.writable_size += descriptor.len;
    } else {
      if (!chain.writable_segments.empty()) return refuse_chain("has input after its output");
      chain.readable_segments.push_back({descriptor.addr, descriptor.len});
      chain.readable_size += descriptor.len;
    }
    if (!has_next) return;
    index = descriptor.next;
  }
  refuse_chain(fmt::format("has a loop or more than {} descriptors", kMaxQueueSize));
}

void Virtqueue::take_chain(uint16_t head) {
  if (has_recovered_chains()) return recovered_heads_.pop_back();
  clear_receipt(head);
  store_inflight_entry(head, kEntryTaken);
  ++available_index_;
  ++unpublished_count_;
}

void Virtqueue::add_used_chain(uint16_t head, uint32_t written_size) {
  const uint16_t index = used_index_ + used_heads_.size();
  const size_t offset = get_used_entry_offset(index & (size_ - 1));
  store_value(used_ring_ + offset, vring_used_elem{head, written_size});
  log_used_write(offset, sizeof(vring_used_elem));
  store_inflight_entry(head, kEntryUsed | index);
  used_heads_.push_back(head);
}

void Virtqueue::update_logged_results_flag() {
  const bool is_set = memory_.is_logging() && (has_logged_results_ || !used_heads_.empty());
  if (std::exchange(has_logged_results_, is_set) == is_set) return;
  store_running_flags();
}

bool Virtqueue::publish_used_chains(uint32_t disk_tag) {
  update_logged_results_flag();
  // After an error, a request's data or status may be missing.
  if (memory_.has_error()) return false;
  if (!std::exchange(has_stored_tag_, true) || !used_heads_.empty()) {
    const size_t offset = get_length_offset(used_index_ + used_heads_.size(), size_);
    store_value(used_ring_ + offset, disk_tag | kDiskTagBit);
    log_used_write(offset, sizeof disk_tag);
  }
  if (used_heads_.empty()) return false;
  const auto count = static_cast<uint16_t>(used_heads_.size());
  const uint16_t first_index = std::exchange(used_index_, used_index_ + count);
  store_used_field(kRingIndexOffset, used_index_);
  for (const uint16_t head : used_heads_) {
    store_inflight_entry(head, kEntryFree);
    inherited_heads_[head] = false;
  }
  used_heads_.clear();
  unpublished_count_ -= count;
  // The guest either sees the new index, or its request for an interrupt is seen here.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (!has_event_index_) {
    return (load_ring_field(available_ring_, kRingFlagsOffset) & VRING_AVAIL_F_NO_INTERRUPT) == 0;
  }
  const uint16_t event_index = load_ring_field(available_ring_, get_available_entry_offset(size_));
  return static_cast<uint16_t>(event_index - first_index) < count;
}

void Virtqueue::store_used_field(size_t offset, uint16_t value) {
  get_ring_field(used_ring_, offset).store(value, std::memory_order_release);
  log_used_write(offset, sizeof value);
}

// Only a queue's start precedes the log, and QEMU marks the whole used ring dirty at its stop.
void Virtqueue::log_used_write(size_t offset, size_t size) {
  if (!used_log_address_ || memory_.is_awaiting_log()) return;
  memory_.log_write(*used_log_address_ + offset, size);
}

void Virtqueue::store_inflight_entry(uint16_t head, InflightEntry entry) {
  if (inflight_entries_ == nullptr) return;
  std::atomic_ref((*inflight_entries_)[head]).store(entry, std::memory_order_release);
}

}  // namespace symblock::vhost
