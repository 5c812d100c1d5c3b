// The data path of a round of replication. Its memory does not depend on the amount of change.
#pragma once

#include <deque>
#include <optional>
#include <set>
#include <span>

#include "client/range_copier.hpp"
#include "management/cluster_connection.hpp"

namespace symblock {

// Both handles are of snapshots with one size, and their bases are equal or absent.
struct ReplicaCopy {
  std::string volume_name;
  RangeQuery source;  // The data that the replica is to have.
  RangeQuery target;  // The data that it has.
  // Of the target's extents that have an unreadable block. They are copied even if unchanged.
  std::set<uint64_t> damaged_offsets;
  std::function<bool(uint64_t)> is_extent_lost{};  // As in CopyJob.
};

class ReplicaCopier {
 public:
  // The connections share a reactor.
  ReplicaCopier(ClusterConnection& source, SessionId source_session_id, ClusterConnection& target,
                SessionId target_session_id);

  // Writes and flushes each replica's blocks that either handle marks. Calls `release_targets` as
  // soon as the target's snapshots are not needed, if they have any changes. Returns the number of
  // bytes. After a CommandError the copier must not be used again.
  uint64_t copy_changes(std::span<const ReplicaCopy> copies,
                        const std::function<void()>& release_targets);

 private:
  void scan_group(std::span<const ReplicaCopy> copies);
  // Returns whether the scans have reached the end of the volume.
  bool add_job(const ReplicaCopy& copy, RangeScan& source_scan, RangeScan& target_scan);
  void run_jobs();
  void run_until(const std::function<bool()>& is_done,
                 const std::function<uint64_t()>& get_progress);

  ClusterConnection& connection_;
  std::deque<RangeScan> scans_;  // A source's and a target's for each volume of the group.
  std::vector<CopyJob> jobs_;
  size_t range_count_ = 0;  // Of jobs_.
  bool has_target_changes_ = false;
  uint64_t listed_bytes_ = 0;
  uint64_t copied_bytes_ = 0;
  std::optional<Result<void>> outcome_;
  std::optional<RangeCopier> copier_;
  Client source_client_;  // The clients are destroyed before their requests.
  Client target_client_;
};

}  // namespace symblock
