// The device's side of a running split virtqueue (virtio 1.2, section 2.7). A malformed ring or
// chain is recorded as the error of the guest's memory.
#pragma once

#include <bitset>
#include <optional>
#include <vector>

#include "vhost/guest_memory.hpp"
#include "vhost/inflight_table.hpp"

namespace symblock::vhost {

// A copy of one request's descriptors.
struct DescriptorChain {
  uint16_t head = 0;
  std::vector<Segment> readable_segments;
  std::vector<Segment> writable_segments;
  uint64_t readable_size = 0;
  uint64_t writable_size = 0;
};

class Virtqueue {
 public:
  // `size` is a power of two, up to kMaxQueueSize. `inflight_entries` and `receipts` may be null.
  Virtqueue(GuestMemory& memory, uint16_t size, bool has_event_index,
            InflightEntries* inflight_entries, QueueReceipts* receipts = nullptr)
      : memory_(memory),
        size_(size),
        has_event_index_(has_event_index),
        inflight_entries_(inflight_entries),
        receipts_(receipts) {}

  // Call it first, and again whenever the addresses or the memory's regions have changed. After a
  // failure, only the destructor may run.
  Result<void> map_rings(const RingAddresses& addresses);
  // Finds the requests that an earlier connection has left unfinished. Without in-flight entries,
  // it continues at `base_index` of the available ring. Fails if they are another server's, or if
  // a migration has lost the results of finished ones, or if the guest comes from a front end that
  // has used the ring with another `disk_tag`.
  Result<void> recover_state(uint16_t base_index, uint32_t disk_tag);
  // The recovered and the available requests count as inherited until they are published.
  void mark_requests_as_inherited();
  // From the first call on, only the requests that are available by then remain to be taken.
  void begin_stop();
  // Lets a migration's destination continue, if the ring is empty. The last call.
  void finish_stop();

  // Call it as early as possible before read_next_chain.
  void prefetch_available_ring() const { __builtin_prefetch(available_ring_); }
  // Reads the next request without taking it. If it returns false, the guest will send a kick for
  // the next one, or the memory has an error.
  bool read_next_chain(DescriptorChain& chain);
  // Takes the request that read_next_chain has just returned.
  void take_chain(uint16_t head);
  // Returns a taken request, which the guest sees only after publish_used_chains.
  void add_used_chain(uint16_t head, uint32_t written_size);
  // Returns whether the guest needs an interrupt. Call it only while the volume is open, also
  // without a finished request: it stores the low 31 bits of `disk_tag` in the ring.
  bool publish_used_chains(uint32_t disk_tag);

  [[nodiscard]] bool has_recovered_chains() const { return !recovered_heads_.empty(); }
  // Returns null without a ReceiptTable. It belongs to the request at `head` once that is taken or
  // recovered.
  [[nodiscard]] WriteReceipt* find_receipt(uint16_t head) const {
    return receipts_ != nullptr ? &(*receipts_)[head] : nullptr;
  }
  [[nodiscard]] bool has_inherited_requests() const { return inherited_heads_.any(); }
  [[nodiscard]] bool is_inherited(uint16_t head) const { return inherited_heads_[head]; }
  [[nodiscard]] bool is_stopping() const { return stop_index_.has_value(); }
  // Requires is_stopping.
  [[nodiscard]] bool has_requests_before_stop() const {
    return has_recovered_chains() || available_index_ != stop_index_;
  }
  [[nodiscard]] bool is_idle() const { return unpublished_count_ == 0; }
  [[nodiscard]] uint16_t get_available_index() const { return available_index_; }

 private:
  // Whether a server has started it with the same in-flight entries, and so in this front end.
  [[nodiscard]] bool is_known_ring() const;
  [[nodiscard]] bool has_foreign_requests() const;
  void update_logged_results_flag();
  void store_running_flags();
  void clear_receipt(uint16_t head) const;
  std::optional<uint16_t> find_next_head();
  void prefetch_chains() const;
  void read_descriptors(DescriptorChain& chain);
  void store_used_field(size_t offset, uint16_t value);
  void log_used_write(size_t offset, size_t size);
  void store_inflight_entry(uint16_t head, InflightEntry entry);

  GuestMemory& memory_;
  const uint16_t size_;
  const bool has_event_index_;
  InflightEntries* const inflight_entries_;
  QueueReceipts* const receipts_;
  std::byte* descriptors_ = nullptr;
  std::byte* available_ring_ = nullptr;
  std::byte* used_ring_ = nullptr;
  std::optional<uint64_t> used_log_address_;

  uint16_t available_index_ = 0;        // Of the next entry to take.
  uint16_t available_end_ = 0;          // The ring's index when it was last read.
  uint16_t used_index_ = 0;             // As published.
  std::optional<uint16_t> stop_index_;  // Of the first entry that a stop leaves in the ring.
  // The recovered and the taken requests, until they are published. At most size_.
  uint32_t unpublished_count_ = 0;
  std::vector<uint16_t> recovered_heads_;  // Not taken yet.
  std::vector<uint16_t> used_heads_;       // Not published yet.
  std::bitset<kMaxQueueSize> inherited_heads_;
  bool has_stored_tag_ = false;
  bool has_logged_results_ = false;  // As kLoggedResultsFlag in the used ring.
};

}  // namespace symblock::vhost
