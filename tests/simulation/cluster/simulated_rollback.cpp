#include "simulation/cluster/simulated_rollback.hpp"

#include <spdlog/spdlog.h>

#include "base/test_hooks.hpp"
#include "map/snapshot_table.hpp"
#include "map/volume_rollback.hpp"

namespace symblock::simulation {

SimulatedRollback::SimulatedRollback(SimulatedCluster& cluster, SimulatedHost& host,
                                     std::vector<SnapshotHandle> targets)
    : cluster_(cluster),
      host_(host),
      session_id_(host.get_session_id()),
      targets_(std::move(targets)) {
  AdminRequest request{.operation = AdminOperation::kBeginRollback};
  for (const SnapshotHandle& target : targets_) {
    request.names.push_back(fmt::format("{}@{}", target.volume.name, target.name));
    request.ids.push_back(target.id);
  }
  submit_command({.operation = AdminOperation::kFetchMap}, [=, this](const AdminReply&) {
    submit_command(request,
                   [this](const AdminReply& reply) { flush_discarded_snapshot(reply.first_id); });
  });
}

bool SimulatedRollback::has_host() const {
  return host_.is_ready() && host_.get_session_id() == session_id_;
}

bool SimulatedRollback::has_ended() const {
  return !is_command_pending_ && (has_succeeded_ || has_failed_ || !has_host());
}

AdminRequest SimulatedRollback::make_discarded_command(AdminOperation operation) const {
  AdminRequest request{.operation = operation};
  for (const SnapshotHandle& target : targets_) {
    request.names.push_back(fmt::format("{}@{}", target.volume.name, discarded_.name));
    request.ids.push_back(discarded_.id);
  }
  return request;
}

void SimulatedRollback::submit_command(AdminRequest request,
                                       std::function<void(const AdminReply&)> next) {
  is_command_pending_ = true;
  cluster_.submit_admin_request(std::move(request),
                                [this, next = std::move(next)](const Result<AdminReply>& reply) {
                                  is_command_pending_ = false;
                                  if (reply) return next(*reply);
                                  spdlog::info("rollback failed: {}", reply.error().message);
                                  has_failed_ = true;
                                });
}

void SimulatedRollback::run_on_host(MapVersion map_version, std::function<void()> next) {
  if (!has_host()) return;
  if (host_.request_map_version(map_version)) return host_.post_task(std::move(next));
  cluster_.get_world().schedule(1ms, [=, this] { run_on_host(map_version, next); });
}

void SimulatedRollback::flush_discarded_snapshot(SnapshotId id) {
  const MapPointer map = cluster_.get_map();
  const Snapshot* snapshot = map->find_snapshot(id);
  has_failed_ = std::ranges::any_of(targets_, [&](const SnapshotHandle& target) {
    const Volume* volume = map->find_volume(target.volume.id);
    rollback_version_ = volume != nullptr ? volume->rollback_version : 0;
    return snapshot == nullptr ||
           snapshot->name != format_discarded_snapshot_name(rollback_version_);
  });
  if (has_failed_) return;
  discarded_ = *snapshot;
  submit_command(make_discarded_command(AdminOperation::kFlushSnapshots),
                 [this](const AdminReply&) {
                   run_on_host(cluster_.get_map()->version, [this] { query_changes(); });
                 });
}

void SimulatedRollback::query_changes() {
  const SnapshotHandle& target = targets_[jobs_.size()];
  const VolumeHandle handle{target.volume.id, target.volume.size, rollback_version_};
  jobs_.push_back({.source = handle, .target = handle});
  jobs_.back().source.cut_version = target.cut_version;
  query_ = make_request(RequestType::kQueryAllocation, target.volume, 0, target.volume.size);
  query_->volume = handle;
  query_->volume.cut_version = discarded_.cut_version;
  query_->volume.base_cut_version = target.cut_version;
  query_->handler = this;
  has_failed_ = !host_.get_client().submit(*query_);
}

void SimulatedRollback::handle_completion(BlockRequest& request, int error) {
  has_failed_ = error != 0;
  if (has_failed_) return;
  std::vector<ByteRange>& ranges = jobs_.back().ranges;
  // A small cache admits no write of a whole extent.
  const uint64_t max_length =
      cluster_.get_environment().options.get_max_write_block_count() * uint64_t{kBlockSize};
  for (uint64_t block = 0; block < request.length / kBlockSize; ++block) {
    if ((request.buffer[block / 8] >> block % 8 & std::byte{1}) == std::byte{0}) continue;
    if (ranges.empty() || ranges.back().offset + ranges.back().length != block * kBlockSize ||
        ranges.back().length == max_length) {
      ranges.push_back({block * kBlockSize, 0});
    }
    ranges.back().length += kBlockSize;
  }
  if (jobs_.size() < targets_.size()) return host_.post_task([this] { query_changes(); });
  cluster_.get_world().schedule(10us, [this] {
    submit_command(make_discarded_command(AdminOperation::kDeleteSnapshots),
                   [this](const AdminReply&) { run_on_host(0, [this] { copy_changes(); }); });
  });
}

void SimulatedRollback::copy_changes() {
  copier_.emplace(host_.get_client(), host_.get_client(), std::move(jobs_),
                  [this](const Result<void>& result) {
                    has_failed_ = !result;
                    if (result) return compare_volumes();
                    spdlog::info("rollback failed: {}", result.error().message);
                  });
  has_failed_ = !copier_->start();
}

void SimulatedRollback::compare_volumes() {
  has_failed_ = std::ranges::any_of(targets_, [this](const SnapshotHandle& target) {
    const Volume* volume = cluster_.get_map()->find_volume(target.volume.id);
    return volume == nullptr || volume->rollback_version != rollback_version_;
  });
  if (has_failed_) return;
  for (const SnapshotHandle& target : targets_) {
    cluster_.get_checker().record_restored_volume(target.volume.id);
    for (const auto& [first_block, block_count] : cluster_.list_written_ranges(target.volume.id)) {
      const uint64_t offset = first_block * kBlockSize;
      const uint64_t length = block_count * kBlockSize;
      reads_.push_back(make_request(RequestType::kRead, target.volume, offset, length));
      reads_.back()->volume.open_version = rollback_version_;
      reads_.back()->is_part_of_rollback = true;
      reads_.push_back(target.make_request(RequestType::kRead, offset, length));
    }
  }
  pending_read_count_ = reads_.size() + 1;
  for (const RequestPointer& read : reads_) {
    read->callback = [this](const HostRequest&) { finish_comparison(); };
    host_.submit(read);
  }
  finish_comparison();
}

void SimulatedRollback::finish_comparison() {
  if (--pending_read_count_ != 0) return;
  has_failed_ = std::ranges::any_of(reads_, [](const auto& read) { return read->error != 0; });
  if (has_failed_) return;
  for (size_t index = 0; index < reads_.size(); index += 2) {
    const HostRequest& read = *reads_[index];
    if (read.data == reads_[index + 1]->data) continue;
    return cluster_.get_environment().report_failure(
        "incomplete rollback: volume {} differs from its snapshot in {} bytes at offset {}",
        read.volume.id, read.length, read.offset);
  }
  AdminRequest request{.operation = AdminOperation::kFinishRollback,
                       .rollback_version = rollback_version_};
  for (const SnapshotHandle& target : targets_) request.ids.push_back(target.volume.id);
  is_command_pending_ = true;
  cluster_.get_world().schedule(10us, [=, this] {
    submit_command(request, [this](const AdminReply&) {
      record_probe("simulation.rollback_finished");
      has_succeeded_ = true;
    });
  });
}

}  // namespace symblock::simulation
