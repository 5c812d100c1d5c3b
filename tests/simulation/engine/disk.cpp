#include "simulation/engine/disk.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace symblock::simulation {

class Disk::SimulatedFile final : public File {
 public:
  SimulatedFile(Disk& disk, SimulatedReactor& reactor)
      : disk_(disk), random_(disk.world_->get_random()), reactor_(reactor.shared_from_this()) {}

  ~SimulatedFile() override {
    for (const auto& [id, blocks] : writes_in_flight_) {
      for (const auto& [offset, block] : blocks) disk_.write_block(offset, block);
    }
  }

  [[nodiscard]] uint64_t get_size() const override { return disk_.size_; }

  void read(uint64_t offset, MutableByteSpan buffer, Callback callback) override {
    check_transfer(offset, buffer);
    // A read that overlaps a write returns the contents at its start or at its end.
    const bool is_read_at_start = random_.draw_chance(0.5);
    const auto transfer = [this, offset, buffer] {
      for (size_t position = 0; position < buffer.size(); position += kBlockSize) {
        store_bytes(buffer.data() + position, disk_.get_block(offset + position));
      }
    };
    const uint64_t unreadable_offset = disk_.options_.unreadable_offset;
    const bool is_unreadable =
        unreadable_offset >= offset && unreadable_offset < offset + buffer.size();
    const int error = draw_error(is_unreadable ? 1 : disk_.options_.read_error_probability);
    if (error == 0 && is_read_at_start) transfer();
    schedule_completion(
        kDiskRead,
        [=, callback = std::move(callback)] {
          if (error == 0 && !is_read_at_start) transfer();
          callback(error);
        },
        disk_.queue_transfer(buffer.size()));
  }

  void write(uint64_t offset, ByteSpan buffer, Callback callback) override {
    check_transfer(offset, buffer);
    const int error = draw_error(is_rejected(buffer) ? 1 : disk_.options_.write_error_probability);
    const uint64_t id = next_write_id_++;
    std::vector<UnsyncedBlock>& blocks = writes_in_flight_[id];
    for (size_t position = 0; position < buffer.size(); position += kBlockSize) {
      if (error != 0 && random_.draw_chance(0.5)) continue;
      auto block = std::make_shared_for_overwrite<Block>();
      store_bytes(block->data(), buffer.subspan(position, kBlockSize));
      blocks.push_back({offset + position, std::move(block)});
    }
    schedule_completion(
        kDiskWrite,
        [this, id, error, callback = std::move(callback)] {
          const auto write = writes_in_flight_.extract(id);
          for (const auto& [offset, block] : write.mapped()) disk_.write_block(offset, block);
          callback(error);
        },
        disk_.queue_transfer(buffer.size()));
  }

  void sync(Callback callback) override {
    schedule_completion(kDiskSync,
                        [this, write_count = disk_.write_count_, callback = std::move(callback)] {
                          const int error = draw_error(disk_.options_.sync_error_probability);
                          disk_.sync_blocks(write_count, error != 0);
                          callback(error);
                        });
  }

  void deallocate(uint64_t offset, uint64_t size, Callback callback) override {
    check_range(offset, size);
    schedule_completion(kDiskDeallocate, [this, offset, size, callback = std::move(callback)] {
      const double erase_probability =
          disk_.options_.is_deallocation_reliable ? 1 : random_.draw_value({0.0, 0.5, 1.0});
      auto entry = disk_.visible_blocks_.lower_bound(offset);
      while (entry != disk_.visible_blocks_.end() && entry->first < offset + size) {
        const uint64_t block_offset = (entry++)->first;
        if (random_.draw_chance(erase_probability)) disk_.write_block(block_offset, nullptr);
      }
      callback(0);
    });
  }

 private:
  void check_range(uint64_t offset, uint64_t size) const {
    SYMBLOCK_CHECK(offset % kBlockSize == 0 && size % kBlockSize == 0);
    SYMBLOCK_CHECK(offset + size <= disk_.size_);
  }

  void check_transfer(uint64_t offset, ByteSpan buffer) const {
    check_range(offset, buffer.size());
    SYMBLOCK_CHECK(std::bit_cast<uintptr_t>(buffer.data()) % kBlockSize == 0);
  }

  [[nodiscard]] bool is_rejected(ByteSpan buffer) const {
    for (; disk_.options_.rejects_zero_blocks && !buffer.empty();
         buffer = buffer.subspan(kBlockSize)) {
      if (std::ranges::equal(buffer.first(kBlockSize), Block{})) return true;
    }
    return false;
  }

  int draw_error(double probability) {
    return random_.draw_chance(probability) ? disk_.options_.error_code : 0;
  }

  void schedule_completion(uint32_t operation, Reactor::Task task, Duration extra_delay = {}) {
    auto guarded_task = [this, operation, lifetime = std::weak_ptr(lifetime_),
                         task = std::move(task)] {
      constexpr Duration kStallPollInterval = std::chrono::milliseconds(10);
      if (lifetime.expired()) return;
      if ((disk_.options_.stalled_operations & operation) == 0) return task();
      schedule_completion(operation, task, kStallPollInterval);
    };
    disk_.world_->schedule(
        extra_delay + random_.draw_duration(disk_.options_.min_delay, disk_.options_.max_delay),
        [reactor = reactor_, guarded_task = std::move(guarded_task)]() mutable {
          reactor->post(std::move(guarded_task));
        });
  }

  Disk& disk_;
  Random& random_;
  std::shared_ptr<SimulatedReactor> reactor_;
  std::shared_ptr<int> lifetime_ = std::make_shared<int>();
  std::map<uint64_t, std::vector<UnsyncedBlock>> writes_in_flight_;
  uint64_t next_write_id_ = 0;
};

std::unique_ptr<File> Disk::open(SimulatedReactor& reactor) {
  return std::make_unique<SimulatedFile>(*this, reactor);
}

Duration Disk::queue_transfer(size_t size) {
  if (options_.bytes_per_second == 0) return {};
  const Timestamp now = world_->get_time();
  transfer_end_time_ =
      std::max(transfer_end_time_, now) +
      Duration(std::chrono::seconds(size)) / static_cast<int64_t>(options_.bytes_per_second);
  return transfer_end_time_ - now;
}

void Disk::store_block(BlockTable& table, uint64_t offset, BlockPointer block) {
  if (block == nullptr) {
    table.erase(offset);
  } else {
    table[offset] = std::move(block);
  }
}

Disk::BlockPointer Disk::find_block(const BlockTable& table, uint64_t offset) {
  const auto entry = table.find(offset);
  return entry == table.end() ? nullptr : entry->second;
}

ByteSpan Disk::get_block(uint64_t offset) const {
  static constexpr Block kZeroBlock{};
  const BlockPointer block = find_block(visible_blocks_, offset);
  return block == nullptr ? kZeroBlock : *block;
}

void Disk::write_block(uint64_t offset, const BlockPointer& block) {
  store_block(visible_blocks_, offset, block);
  unsynced_blocks_.push_back({offset, block});
  ++write_count_;
}

void Disk::sync_blocks(uint64_t write_count, bool has_failed) {
  const uint64_t synced_count = write_count_ - unsynced_blocks_.size();
  if (write_count <= synced_count) return;
  const auto end = unsynced_blocks_.begin() + static_cast<ptrdiff_t>(write_count - synced_count);
  Random& random = world_->get_random();
  for (const auto& [offset, block] : std::span(unsynced_blocks_.begin(), end)) {
    if (!has_failed || random.draw_chance(0.5)) {
      store_block(durable_blocks_, offset, block);
    } else if (find_block(visible_blocks_, offset) == block && random.draw_chance(0.5)) {
      store_block(visible_blocks_, offset, find_block(durable_blocks_, offset));
    }
  }
  unsynced_blocks_.erase(unsynced_blocks_.begin(), end);
}

void Disk::cut_power() {
  Random& random = world_->get_random();
  const double survival_probability = random.draw_value({0.0, 0.5, 0.9, 1.0});
  for (const auto& [offset, block] : std::exchange(unsynced_blocks_, {})) {
    if (random.draw_chance(survival_probability)) store_block(durable_blocks_, offset, block);
  }
  visible_blocks_ = durable_blocks_;
}

void Disk::corrupt_block(uint64_t offset) {
  Random& random = world_->get_random();
  const auto mask = std::byte{1} << random.draw_below(8);
  corrupt_byte(offset + random.draw_below(kBlockSize), mask);
}

void Disk::corrupt_byte(uint64_t byte_offset, std::byte mask) {
  const uint64_t offset = byte_offset / kBlockSize * kBlockSize;
  auto block = std::make_shared<Block>();
  store_bytes(block->data(), get_block(offset));
  (*block)[byte_offset - offset] ^= mask;
  store_block(visible_blocks_, offset, block);
  store_block(durable_blocks_, offset, block);
}

std::vector<uint64_t> Disk::list_allocated_offsets() const {
  std::vector<uint64_t> offsets;
  offsets.reserve(visible_blocks_.size());
  for (const auto& [offset, block] : visible_blocks_) offsets.push_back(offset);
  return offsets;
}

}  // namespace symblock::simulation
