#include "simulation/cluster/random_workload.hpp"
#include "block/storage_limits.hpp"

#include <algorithm>
#include <cerrno>

namespace symblock::simulation {
namespace {

// After this many bytes, requests are at most a few blocks long. That bounds the time per seed.
constexpr uint64_t kLargeRequestBudget = 24 * uint64_t{kExtentSize};
constexpr size_t kMaxUsedVolumeCount = 3;

bool is_modification(RequestType type) {
  return type == RequestType::kWrite || type == RequestType::kTrim;
}

}  // namespace

RandomWorkload::RandomWorkload(SimulatedCluster& cluster)
    : cluster_(cluster),
      random_(cluster.get_world().get_random()),
      max_block_count_(cluster.get_environment().options.get_max_write_block_count()) {
  const int volume_count = random_.draw_between(1, 3);
  for (int index = 0; index < volume_count; ++index) {
    const uint64_t size = random_.draw_between<uint64_t>(2, 6) * kExtentSize;
    volumes_.push_back(cluster.create_volume(fmt::format("volume-{}", index), size, draw_policy()));
  }
  schedule_next_request();
}

// Small enough that the written blocks never fill the pool.
uint64_t RandomWorkload::draw_cold_radius() {
  const ClusterOptions& options = cluster_.get_environment().options;
  const uint64_t disk_size =
      options.disk_size / (options.has_snapshots ? 4 : 1) / (options.has_clones ? 2 : 1);
  if (disk_size <= kMinPoolShardCapacity) return random_.draw_logarithmic(8U, 24U);
  return random_.draw_logarithmic(8U, disk_size < 2 * kMinPoolShardCapacity ? 80U : 127U);
}

WritePolicy RandomWorkload::draw_policy() {
  if (random_.draw_chance(write_through_probability_)) return WritePolicy::kWriteThrough;
  return random_.draw_chance(battery_backed_probability_) ? WritePolicy::kBatteryBacked
                                                          : WritePolicy::kWriteBack;
}

void RandomWorkload::schedule_next_request() {
  cluster_.get_world().schedule(random_.draw_duration(500us, 60ms), [this] {
    if (random_.draw_chance(0.1)) schedule_requests();
    submit_random_request();
    schedule_next_request();
  });
}

void RandomWorkload::submit_burst() {
  if (random_.draw_chance(policy_change_probability_)) change_policy();
  if (random_.draw_chance(idle_change_probability_)) {
    idle_volume_id_ = idle_volume_id_ == 0 ? random_.draw_element(volumes_).id : 0;
  }
  schedule_requests();
}

void RandomWorkload::schedule_requests() {
  for (int count = random_.draw_logarithmic(2, 24); count > 0; --count) {
    cluster_.get_world().schedule(random_.draw_duration(10us, 2ms),
                                  [this] { submit_random_request(); });
  }
}

std::set<RoutingKey> RandomWorkload::draw_keys() {
  const Volume& volume = random_.draw_element(volumes_);
  const Range range = draw_range(RequestType::kRead, volume);
  std::set<RoutingKey> keys;
  for (int count = random_.draw_logarithmic(1, 4); count > 0; --count) {
    const uint64_t offset = range.offset + random_.draw_below(range.length + 2 * kBlockSize);
    keys.insert(get_routing_key(volume.id, offset / kBlockSize));
  }
  return keys;
}

void RandomWorkload::submit_random_request() {
  const Volume& volume = random_.draw_element(volumes_);
  if (random_.draw_chance(flush_probability_))
    return submit_request(RequestType::kFlush, volume, {});
  const RequestType type = draw_type();
  submit_request(type, volume, draw_range(type, volume));
  if (cluster_.get_environment().options.controller.hot_range_rate <= 1) {
    schedule_hot_requests(volume);
  }
}

// Shards combine only concurrent requests for the same range.
void RandomWorkload::schedule_hot_requests(const Volume& volume) {
  if (random_.draw_chance(0.7)) return;
  Range& range = hot_ranges_[volume.id];
  if (range.length == 0 || random_.draw_chance(0.02)) {
    range = draw_range(RequestType::kWrite, volume);
    range.length = std::min<uint64_t>(range.length, 3 * kBlockSize);
  }
  for (int count = random_.draw_between(2, 10); count > 0; --count) {
    const RequestType type = random_.draw_chance(0.5) ? RequestType::kWrite : RequestType::kRead;
    cluster_.get_world().schedule(random_.draw_duration(10us, 2ms),
                                  [=, this] { submit_request(type, volume, range); });
  }
}

void RandomWorkload::submit_request(RequestType type, const Volume& volume, Range range) {
  SimulatedHost& host = random_.draw_element(cluster_.get_hosts());
  if (is_paused_ || host.get_pending_requests().size() >= queue_depth_) return;
  if ((volume.id == idle_volume_id_ && is_modification(type)) || !host.open_volume(volume)) return;
  const RequestPointer request = make_request(type, volume, range.offset, range.length);
  request->is_fua = is_modification(type) && random_.draw_chance(fua_probability_);
  const std::pair handle(host.get_session_id(), volume.id);
  request->volume.open_version =
      open_versions_.try_emplace(handle, host.get_map()->version).first->second;
  request->callback = [this, volume, handle](const HostRequest& completed) {
    if (completed.error == EIO && random_.draw_chance(0.3)) open_versions_.erase(handle);
    submit_follow_up(volume, completed);
  };
  submitted_bytes_ += request->data.size();
  host.submit(request);
}

// A read right after a response finds stale data, and a write finds a duplicate that is applied
// late. A flush finds a write whose parts are not all committed yet.
void RandomWorkload::submit_follow_up(const Volume& volume, const HostRequest& request) {
  if (request.error != 0 || request.type == RequestType::kFlush) return;
  if (is_modification(request.type) && random_.draw_chance(flush_probability_)) {
    submit_request(RequestType::kFlush, volume, {});
  }
  if (random_.draw_chance(0.5)) return;
  Range range{request.offset, request.length};
  if (range.length > 4 * kBlockSize || random_.draw_chance(0.3)) {
    range.offset += random_.draw_below(range.length);
    range = {range.offset - range.offset % kBlockSize, kBlockSize};
  }
  submit_request(random_.draw_chance(0.7) ? RequestType::kRead : RequestType::kWrite, volume,
                 range);
}

RequestType RandomWorkload::draw_type() {
  if (random_.draw_chance(trim_probability_)) return RequestType::kTrim;
  if (random_.draw_chance(query_probability_)) return RequestType::kQueryAllocation;
  return random_.draw_chance(write_probability_) ? RequestType::kWrite : RequestType::kRead;
}

RandomWorkload::Range RandomWorkload::draw_range(RequestType type, const Volume& volume) {
  const uint64_t boundary = random_.draw_between<uint64_t>(1, volume.size / kExtentSize - 1);
  const uint64_t radius = random_.draw_chance(cold_probability_) ? cold_radius_ : hot_radius_;
  const uint64_t first_block =
      boundary * kBlocksPerExtent - radius + random_.draw_below(2 * radius);
  uint64_t block_count = 1;
  if (random_.draw_chance(multi_block_probability_)) {
    const uint32_t limit =
        submitted_bytes_ < kLargeRequestBudget ? max_block_count_ : std::min(max_block_count_, 6U);
    block_count = random_.draw_logarithmic(2U, limit);
    if (limit > kBlocksPerExtent && random_.draw_chance(0.2)) block_count = limit;
  }
  if (type == RequestType::kTrim && random_.draw_chance(0.1)) {
    block_count = random_.draw_between(kBlocksPerExtent, 4 * kBlocksPerExtent);
  }
  uint64_t start = first_block * kBlockSize;
  uint64_t end = std::min(volume.size, start + block_count * kBlockSize);
  if (random_.draw_chance(unaligned_probability_)) {
    start += random_.draw_below(kBlockSize / kSectorSize) * kSectorSize;
    end -=
        random_.draw_below(std::min<uint64_t>(kBlockSize, end - start) / kSectorSize) * kSectorSize;
  }
  return {start, end - start};
}

// Requests name a volume, so a change never overlaps a replacement.
void RandomWorkload::change_policy() {
  if (is_replacing_volume_ || std::exchange(is_changing_policy_, true)) return;
  using enum WritePolicy;
  const Volume& volume = random_.draw_element(volumes_);
  cluster_.get_checker().begin_policy_change(volume.id);
  cluster_.submit_admin_request(
      {.operation = AdminOperation::kSetVolumePolicy,
       .names = {volume.name},
       .policy = random_.draw_value({kWriteBack, kWriteBack, kWriteThrough, kBatteryBacked})},
      [this, id = volume.id](const Result<AdminReply>& reply) {
        if (reply) cluster_.get_checker().end_policy_change(id);
        is_changing_policy_ = false;
      });
}

void RandomWorkload::replace_volume() {
  if (is_changing_policy_ || std::exchange(is_replacing_volume_, true)) return;
  const size_t index = random_.draw_below(volumes_.size());
  cluster_.get_checker().begin_volume_deletion(volumes_[index].id);
  cluster_.submit_admin_request({.operation = AdminOperation::kDeleteVolumes,
                                 .names = {volumes_[index].name},
                                 .includes_snapshots = true,
                                 .purges = random_.draw_chance(0.3)},
                                [this, index](const Result<AdminReply>& reply) {
                                  if (reply && random_.draw_chance(0.5))
                                    return create_replacement(index);
                                  if (reply) return schedule_undeletion(index);
                                  cluster_.get_environment().report_failure("deletion failed: {}",
                                                                            reply.error().message);
                                });
}

// The command may be refused, because its snapshot is deleted or has too many ancestors.
void RandomWorkload::add_clone(AdminRequest command) {
  if (are_clones_paused_ || is_changing_policy_ || std::exchange(is_replacing_volume_, true))
    return;
  const auto finish_deletion = [this](const Result<AdminReply>& reply) {
    if (!reply) {
      cluster_.get_environment().report_failure("deletion failed: {}", reply.error().message);
    }
    is_replacing_volume_ = false;
  };
  cluster_.submit_admin_request(std::move(command), [=, this](const Result<AdminReply>& reply) {
    if (reply) volumes_.push_back(*cluster_.get_map()->find_volume(reply->first_id));
    if (!reply || (volumes_.size() <= kMaxUsedVolumeCount && random_.draw_chance(0.6))) {
      is_replacing_volume_ = false;
      return;
    }
    const auto volume =
        volumes_.begin() + static_cast<ptrdiff_t>(random_.draw_below(volumes_.size() - 1));
    cluster_.get_checker().begin_volume_deletion(volume->id);
    cluster_.submit_admin_request({.operation = AdminOperation::kDeleteVolumes,
                                   .names = {volume->name},
                                   .includes_snapshots = true,
                                   .purges = true},
                                  finish_deletion);
    volumes_.erase(volume);
  });
}

// The volume may have been purged by then.
void RandomWorkload::schedule_undeletion(size_t volume_index) {
  const auto finish_undeletion = [this, volume_index](const Result<AdminReply>& reply) {
    if (reply) {
      is_replacing_volume_ = false;
    } else if (reply.error().code == ENOENT) {
      create_replacement(volume_index);
    } else {
      cluster_.get_environment().report_failure("undeletion failed: {}", reply.error().message);
    }
  };
  cluster_.get_world().schedule(random_.draw_duration(10us, 500ms), [=, this] {
    const Volume& volume = volumes_[volume_index];
    cluster_.submit_admin_request(
        {.operation = AdminOperation::kUndeleteVolume, .new_name = volume.name, .ids = {volume.id}},
        finish_undeletion);
  });
}

void RandomWorkload::create_replacement(size_t volume_index) {
  cluster_.submit_admin_request({.operation = AdminOperation::kCreateVolumes,
                                 .names = {volumes_[volume_index].name},
                                 .size = volumes_[volume_index].size,
                                 .policy = draw_policy()},
                                [this, volume_index](const Result<AdminReply>& reply) {
                                  if (!reply) {
                                    return cluster_.get_environment().report_failure(
                                        "creation failed: {}", reply.error().message);
                                  }
                                  volumes_[volume_index] =
                                      *cluster_.get_map()->find_volume(reply->first_id);
                                  is_replacing_volume_ = false;
                                });
}

}  // namespace symblock::simulation
