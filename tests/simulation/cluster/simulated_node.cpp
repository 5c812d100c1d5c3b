#include "simulation/cluster/simulated_node.hpp"

#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "base/test_hooks.hpp"
#include "cache/cache_file.hpp"
#include "control/control_loop.hpp"
#include "controller/replication/copy_worker.hpp"
#include "map/map_format.hpp"
#include "node/cache_image.hpp"
#include "pool/log_format.hpp"
#include "pool/pool_shard.hpp"

namespace symblock::simulation {

// Wires one process as src/node does with threads.
class SimulatedNode::Instance final : public ControlPort {
 public:
  explicit Instance(SimulatedNode& node)
      : process(node.environment_.world, node.get_host(), node.get_name()),
        store(node.environment_.options.map_history_length, node.environment_.find_shared_map),
        metrics(node.description_.shard_count),
        node_(node),
        environment_(node.environment_) {
    for (uint32_t index = 0; index <= metrics.size(); ++index) process.add_reactor();
    if (node.is_controller()) process.add_reactor();
    database_ = environment_.database.connect(*process.get_reactors().back());
    if (!node.saved_map_.empty()) check_result(store.apply_update(node.saved_map_));
    if (node.is_controller()) {
      open_cache();
    } else {
      open_disks();
    }
  }

  [[nodiscard]] std::span<const ShardMetrics> get_shard_metrics() const override { return metrics; }

  void propose(Transition transition) override {
    held_proposals_.push_back(std::move(transition));
    set_proposals_held(are_proposals_held_);
  }

  void report_written_volumes(const std::vector<VolumeId>& ids) override {
    if (control_loop_ != nullptr) control_loop_->report_written_volumes(ids);
  }

  void request_sole_writers(const SoleWriterRequests& requests) override {
    if (control_loop_ != nullptr) control_loop_->request_sole_writers(requests);
  }

  void report_slices(std::vector<SliceReport> reports) override {
    if (are_proposals_held_ || control_loop_ == nullptr) {
      ControlPort::report_slices(std::move(reports));
    } else {
      control_loop_->report_slices(std::move(reports));
    }
  }

  void report_unresponsive(NodeId node) override {
    if (control_loop_ != nullptr) control_loop_->report_unresponsive(node);
  }
  void report_wait(NodeId node, Duration duration) override {
    if (control_loop_ != nullptr) control_loop_->report_wait(node, duration);
  }
  void report_latencies(const LinkLatencies& latencies) override {
    if (control_loop_ != nullptr) control_loop_->report_latencies(latencies);
  }

  void set_proposals_held(bool are_held) {
    are_proposals_held_ = are_held;
    if (are_held || control_loop_ == nullptr) return;
    for (Transition& transition : std::exchange(held_proposals_, {})) {
      control_loop_->propose(std::move(transition));
    }
  }

  void start_scrub() {
    for (const auto& shard : pool_shards_) shard->start_scrub();
  }

  void shut_down() {
    if (control_loop_ == nullptr || std::exchange(is_shutting_down_, true)) return;
    control_loop_->shut_down([this] {
      environment_.world.schedule(1us, [&node = node_, reactor = process.get_reactors().front()] {
        if (reactor->is_stopped()) return;
        if (node.is_controller()) return node.exit_controller(node.get_map());
        node.final_record_ = {.incarnation = node.get_incarnation(), .is_exact = true};
        for (const ShardMetrics& shard : node.get_metrics()) {
          node.final_record_.numbers.push_back(shard.get_sequence_number());
        }
        node.kill();
      });
    });
  }

  Process process;
  MapStore store;
  std::vector<ShardMetrics> metrics;

 private:
  template <typename Value>
  void check_result(const Result<Value>& result) {
    if (!result) environment_.report_failure("{}: {}", node_.get_name(), result.error().message);
  }

  [[nodiscard]] Identity make_identity(uint32_t shard_index) const {
    return {.cluster_id = kClusterId,
            .kind = PeerKind::kNode,
            .name = node_.get_name(),
            .shard = {0, shard_index},
            .incarnation = node_.description_.incarnation,
            .credential = kNodeCredential};
  }

  void open_cache() {
    const Node& description = node_.description_;
    const auto identity = open_cache_memory(
        node_.get_cache(),
        {kClusterId, environment_.world.get_random().draw_bits(), description.shard_count});
    SYMBLOCK_CHECK(identity.has_value());
    for (uint32_t index = 0; index < description.shard_count; ++index) {
      const MutableByteSpan region =
          get_shard_region(node_.get_cache(), description.shard_count, index);
      const ControllerOptions& options = environment_.options.controller;
      copy_workers_.push_back(
          std::make_unique<CopyWorker>(*process.get_reactors()[description.shard_count], store,
                                       make_identity(index), region, options.failure_timeout));
      controller_shards_.push_back(std::make_unique<ControllerShard>(
          *process.get_reactors()[index], store, *this, metrics[index], make_identity(index),
          region, *copy_workers_.back(), options));
      check_result(controller_shards_.back()->listen(description.get_endpoint(index)));
    }
    CacheHistory& history =
        node_.cache_history_.emplace(node_.get_cache(), node_.cache_change_time_);
    history.record_change_time(node_.cache_change_time_);
    start_control_loop(
        {.id = identity->cache_id,
         .external_change_time = history.get_external_change_time(),
         .exited_start_version = history.get_exited_start_version(),
         .update_cache_header = std::bind_front(&CacheHistory::update_sequence_number, &history),
         .record_admission = std::bind_front(&CacheHistory::record_admission, &history),
         .is_admission_in_history =
             std::bind_front(&CacheHistory::is_admission_in_history, &history),
         .exit_map_version = history.get_exit_map_version(),
         .marks_final_state = environment_.options.marks_final_state});
  }

  void open_disks() {
    for (uint32_t index = 0; index < metrics.size(); ++index) {
      SimulatedReactor& reactor = *process.get_reactors()[index];
      pool_shards_.push_back(std::make_unique<PoolShard>(
          reactor, store, *this, metrics[index], make_identity(index),
          node_.disks_[index].open(reactor), environment_.options.pool));
      pool_shards_.back()->open(
          [this, index](const Result<uint64_t>& disk_id) { handle_open_disk(index, disk_id); });
    }
  }

  void handle_open_disk(uint32_t index, const Result<uint64_t>& disk_id) {
    if (!disk_id) return handle_open_failure(disk_id.error());
    check_result(pool_shards_[index]->listen(node_.description_.get_endpoint(index)));
    storage_id_ ^= *disk_id;
    if (++open_disk_count_ == pool_shards_.size())
      start_control_loop({.id = storage_id_, .final_record = node_.final_record_});
  }

  // The service manager restarts a node after disk errors, and the operator replaces a corrupt
  // disk.
  void handle_open_failure(const Error& error) {
    spdlog::info("cannot open the disk: {}", error.message);
    const bool is_transient = error.code == EIO || error.code == ENOSPC;
    if (!is_transient && !node_.has_corrupt_blocks_) {
      return check_result<void>(tl::unexpected(error));
    }
    schedule_restart(kFailureTimeout, !is_transient);
  }

  // The operator starts a removed node again.
  void handle_fatal_error(const Error& error) {
    if (error.code == ENOENT) return schedule_restart(1ms, false);
    check_result<void>(tl::unexpected(error));
  }

  void schedule_restart(Duration delay, bool erases_storage) {
    environment_.world.schedule(
        delay, [&node = node_, erases_storage, reactor = process.get_reactors().front()] {
          if (reactor->is_stopped()) return;
          node.kill();
          if (erases_storage) node.erase_storage();
          node.start();
        });
  }

  void start_control_loop(const NodeStorage& storage) {
    ControlHooks hooks{
        .handle_fatal_error = [this](const Error& error) { handle_fatal_error(error); },
        .save_map =
            [this](const MapPointer& map) { node_.saved_map_ = encode_map_snapshot(*map); }};
    control_loop_ = std::make_unique<ControlLoop>(*process.get_reactors().back(), store, *database_,
                                                  node_.description_, metrics,
                                                  environment_.options.control, std::move(hooks));
    check_result(control_loop_->start(storage));
  }

  SimulatedNode& node_;
  Environment& environment_;
  std::unique_ptr<MapDatabase> database_;
  std::unique_ptr<ControlLoop> control_loop_;
  std::vector<std::unique_ptr<CopyWorker>> copy_workers_;
  std::vector<std::unique_ptr<ControllerShard>> controller_shards_;
  std::vector<std::unique_ptr<PoolShard>> pool_shards_;
  std::vector<Transition> held_proposals_;
  bool are_proposals_held_ = false;
  bool is_shutting_down_ = false;
  uint64_t storage_id_ = 0;
  size_t open_disk_count_ = 0;
};

namespace {

BlockAddress read_slot_address(Disk& disk, uint64_t slot_offset) {
  const ByteSpan block = disk.get_block(slot_offset / kBlockSize * kBlockSize);
  return load_value<pool::SlotHeader>(&block[slot_offset % kBlockSize]).address;
}

}  // namespace

SimulatedNode::SimulatedNode(Environment& environment, Node description)
    : environment_(environment), description_(std::move(description)) {
  if (is_controller()) {
    allocate_cache();
  } else {
    const bool is_large = environment.options.has_unequal_disks && description_.name == "pool-1";
    disks_.assign(description_.shard_count,
                  Disk(environment.world, environment.options.disk_size * (is_large ? 2 : 1)));
  }
}

SimulatedNode::~SimulatedNode() = default;

void SimulatedNode::CacheDeleter::operator()(std::byte* memory) const { munmap(memory, size); }

void SimulatedNode::allocate_cache() {
  const size_t size = kBlockSize + description_.shard_count * environment_.options.shard_cache_size;
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  SYMBLOCK_CHECK(memory != MAP_FAILED);
  cache_ = {static_cast<std::byte*>(memory), CacheDeleter{size}};
}

MutableByteSpan SimulatedNode::get_cache() const {
  return is_controller() ? MutableByteSpan(cache_.get(), cache_.get_deleter().size)
                         : MutableByteSpan();
}

void SimulatedNode::start() {
  if (is_running()) return;
  spdlog::info("start {}", get_name());
  description_.incarnation = environment_.world.get_random().draw_bits();
  storage_incarnations_.push_back(description_.incarnation);
  needs_cache_image_ = false;
  restore_cache_image();
  instance_ = std::make_unique<Instance>(*this);
}

void SimulatedNode::kill() {
  if (!is_running()) return;
  spdlog::info("kill {}", get_name());
  instance_->process.kill();
  // A killed process runs no destructors, so what they store in the cache must not survive.
  const MutableByteSpan cache = get_cache();
  const ByteVector contents(cache.begin(), cache.end());
  instance_.reset();
  store_bytes(cache.data(), contents);
  // The crash guard knows no map.
  if (is_controller() && environment_.options.marks_final_state) {
    cache_history_->record_exit(cache_change_time_, nullptr, 0);
  }
}

void SimulatedNode::exit_controller(const MapPointer& map) {
  needs_cache_image_ = may_need_cache(map.get(), get_name(), get_incarnation());
  kill();
  if (!environment_.options.marks_final_state) return;
  if (map != nullptr)
    cache_history_->record_exit(cache_change_time_, map->find_node(get_name()), map->version);
  const ByteSpan image = needs_cache_image_ ? get_cache() : ByteSpan();
  cache_image_.assign(image.begin(), image.end());
}

void SimulatedNode::restore_cache_image() {
  if (cache_image_.empty() || load_value<uint64_t>(get_cache().data()) != 0) return;
  record_probe("simulation.restore_cache_image");
  spdlog::info("restore the cache image of {}", get_name());
  store_bytes(get_cache().data(), cache_image_);
  touch_cache();
}

void SimulatedNode::shut_down() {
  if (!is_running()) return;
  spdlog::info("shut down {}", get_name());
  instance_->shut_down();
}

void SimulatedNode::cut_power() {
  spdlog::info("cut the power of {}", get_name());
  environment_.world.get_network().set_powered(get_host(), false);
  if (is_running()) instance_->process.kill();
  instance_.reset();
  if (is_controller()) {
    ByteVector image = std::move(cache_image_);
    erase_storage();
    cache_image_ = std::move(image);
  }
  for (Disk& disk : disks_) disk.cut_power();
}

void SimulatedNode::erase_storage() {
  SYMBLOCK_CHECK(!is_running());
  spdlog::info("erase the storage of {}", get_name());
  if (is_controller()) {
    allocate_cache();
    delete_cache_image();
  } else {
    saved_map_.clear();
  }
  for (Disk& disk : disks_) disk.erase();
  has_corrupt_blocks_ = false;
  storage_incarnations_.clear();
}

void SimulatedNode::abandon_storage(uint64_t removed_incarnation) {
  const auto removed = std::ranges::find(storage_incarnations_, removed_incarnation);
  if (removed == storage_incarnations_.end()) return;
  storage_incarnations_.erase(storage_incarnations_.begin(), std::next(removed));
}

SimulatedNode::StorageSnapshot SimulatedNode::take_storage_snapshot() const {
  const ByteSpan cache = get_cache();
  StorageSnapshot snapshot{
      {cache.begin(), cache.end()}, cache_change_time_, disks_, saved_map_, final_record_};
  const MapPointer map = is_running() ? get_map() : nullptr;
  if (map == nullptr || !is_admitted(*map)) return snapshot;
  if (is_controller()) {
    ByteVector header(cache.begin(), cache.begin() + kBlockSize);
    snapshot.max_sequence_numbers = {CacheHistory(header, 0).update_sequence_number(0)};
    return snapshot;
  }
  // One more group may have been written and not yet synced.
  for (const ShardMetrics& shard : get_metrics()) {
    snapshot.max_sequence_numbers.push_back(
        {map->find_node(get_name())->start_version, shard.log_sequence + 1});
  }
  return snapshot;
}

void SimulatedNode::roll_back_file(const StorageSnapshot& snapshot, size_t file_index) {
  SYMBLOCK_CHECK(!is_running());
  spdlog::info("roll back file {} of {}", file_index, get_name());
  if (is_controller()) {
    store_bytes(get_cache().data(), snapshot.cache);
    cache_change_time_ = snapshot.cache_change_time;
  } else {
    disks_[file_index] = snapshot.disks[file_index];
    disks_[file_index].get_options() = {};
  }
  storage_incarnations_.clear();
}

void SimulatedNode::roll_back_storage(const StorageSnapshot& snapshot) {
  const size_t file_count = is_controller() ? 1 : disks_.size();
  for (size_t index = 0; index < file_count; ++index) roll_back_file(snapshot, index);
  touch_cache();
  saved_map_ = snapshot.saved_map;
  final_record_ = snapshot.final_record;
}

void SimulatedNode::corrupt_random_block() {
  Random& random = environment_.world.get_random();
  Disk& disk = random.draw_element(disks_);
  const std::vector<uint64_t> offsets = disk.list_allocated_offsets();
  if (offsets.empty()) return;
  const uint64_t offset = random.draw_element(offsets);
  spdlog::info("corrupt offset {} of {}/{}", offset, get_name(), &disk - disks_.data());
  disk.corrupt_block(offset);
  has_corrupt_blocks_ = true;
}

void SimulatedNode::corrupt_stored_block(const BlockAddress& address) {
  for (Disk& disk : disks_) {
    const uint64_t end_offset = disk.list_allocated_offsets().back() + kBlockSize;
    for (uint64_t offset = pool::kLogOffset; offset < end_offset; offset += pool::kSlotSize) {
      if (read_slot_address(disk, offset) != address) continue;
      disk.corrupt_byte(offset + sizeof(pool::SlotHeader), std::byte{1});
      has_corrupt_blocks_ = true;
    }
  }
}

bool SimulatedNode::is_storage_destroyed(uint64_t incarnation) const {
  return std::ranges::count(storage_incarnations_, incarnation) == 0;
}

bool SimulatedNode::is_admitted(const ClusterMap& map) const {
  const Node* node = map.find_node(get_name());
  return is_running() && node != nullptr && node->is_up &&
         node->incarnation == description_.incarnation;
}

Process& SimulatedNode::get_process() { return instance_->process; }
ControlPort& SimulatedNode::get_control_port() { return *instance_; }
MapPointer SimulatedNode::get_map() const { return instance_->store.get_map(); }
std::span<const ShardMetrics> SimulatedNode::get_metrics() const { return instance_->metrics; }
void SimulatedNode::start_scrub() { instance_->start_scrub(); }
void SimulatedNode::set_proposals_held(bool are_held) { instance_->set_proposals_held(are_held); }

}  // namespace symblock::simulation
