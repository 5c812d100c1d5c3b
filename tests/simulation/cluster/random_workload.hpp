// Contended random requests from every host. The mix is drawn once per seed.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "simulation/cluster/simulated_cluster.hpp"

namespace symblock::simulation {

class RandomWorkload {
 public:
  struct Range {
    uint64_t offset = 0;
    uint64_t length = 0;
  };

  // Creates the volumes and starts to submit requests. The world must not run after its
  // destruction.
  explicit RandomWorkload(SimulatedCluster& cluster);

  // Submits several requests within the next few round trips, so that a fault finds them in flight.
  // Sometimes also changes a volume's policy, or makes one idle.
  void submit_burst();
  // As submit_burst, with only the requests.
  void schedule_requests();
  Range draw_range(RequestType type, const Volume& volume);
  // Returns the routing keys of a range such as the requests have.
  std::set<RoutingKey> draw_keys();
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  // In the background, deletes a volume that is in use, and undeletes it or creates another with
  // its name.
  void replace_volume();
  // In the background, sends `command`, which clones a snapshot, and starts to use the clone. It
  // may purge any volume instead, such as the parent.
  void add_clone(AdminRequest command);
  void set_clones_paused(bool is_paused) { are_clones_paused_ = is_paused; }
  [[nodiscard]] bool is_replacing_volume() const { return is_replacing_volume_; }
  [[nodiscard]] bool is_changing_policy() const { return is_changing_policy_; }
  [[nodiscard]] const std::vector<Volume>& get_volumes() const { return volumes_; }

 private:
  void schedule_next_request();
  void submit_random_request();
  void schedule_hot_requests(const Volume& volume);
  void submit_request(RequestType type, const Volume& volume, Range range);
  void submit_follow_up(const Volume& volume, const HostRequest& request);
  RequestType draw_type();
  uint64_t draw_cold_radius();
  WritePolicy draw_policy();
  void change_policy();
  void schedule_undeletion(size_t volume_index);
  void create_replacement(size_t volume_index);

  SimulatedCluster& cluster_;
  Random& random_;
  std::vector<Volume> volumes_;
  std::map<VolumeId, Range> hot_ranges_;
  bool is_paused_ = false;
  bool are_clones_paused_ = false;
  bool is_replacing_volume_ = false;
  bool is_changing_policy_ = false;
  VolumeId idle_volume_id_ = 0;  // Gets only reads and flushes, so that its dirty mark is cleared.
  // Of each session's handle of a volume.
  std::map<std::pair<SessionId, VolumeId>, MapVersion> open_versions_;
  uint64_t submitted_bytes_ = 0;

  uint32_t max_block_count_;
  // Requests start within this many blocks of a boundary between extents.
  const uint64_t hot_radius_ = random_.draw_logarithmic(1U, 6U);
  const uint64_t cold_radius_ = draw_cold_radius();
  const double cold_probability_ = random_.draw_value({0.0, 0.1, 0.3, 0.7});
  const double write_probability_ = random_.draw_value({0.3, 0.5, 0.8});
  const double trim_probability_ = random_.draw_value({0.0, 0.02, 0.15});
  const double query_probability_ = random_.draw_value({0.0, 0.05});
  const double unaligned_probability_ = random_.draw_value({0.0, 0.2, 0.6});
  const double multi_block_probability_ = random_.draw_value({0.0, 0.2, 0.6});
  const double write_through_probability_ = random_.draw_value({0.0, 0.0, 0.3, 0.7});
  const double battery_backed_probability_ = random_.draw_value({0.0, 0.0, 0.3});
  const double flush_probability_ = random_.draw_value({0.0, 0.01, 0.05, 0.2});
  const double fua_probability_ = random_.draw_value({0.0, 0.05, 0.4});
  const double policy_change_probability_ = random_.draw_value({0.0, 0.0, 0.05, 0.2});
  const double idle_change_probability_ = random_.draw_value({0.0, 0.0, 0.15});
  const size_t queue_depth_ = random_.draw_logarithmic(2U, 32U);
};

}  // namespace symblock::simulation
