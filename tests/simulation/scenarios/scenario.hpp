// Scripted interleavings on a healthy cluster that has one write-back volume. The history checker
// judges every read, so a script only arranges events.
#pragma once

#include <functional>
#include <list>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "simulation/cluster/datagram_tap.hpp"
#include "simulation/cluster/simulated_cluster.hpp"

namespace symblock::simulation {

// The default block of the scripts. It and the next one are in different slices.
inline constexpr uint64_t kBlock = kBlocksPerExtent - 1;
inline constexpr uint64_t kNextBlock = kBlock + 1;
// Longer than several round trips, and too short for a failure verdict or a host's retry.
inline constexpr Duration kShortDelay = 15ms;

// Three controllers, three pool nodes, no rebalancing, and no destage until it is needed. UDP is
// blocked, so that a FrameTrap sees every request, and mirrors get no probes.
ClusterOptions make_scenario_options();

// Holds each stream from the first frame that matches.
struct FrameTrap {
  std::function<bool(const Frame&)> matches;
  std::set<StreamId> held_streams;
  bool is_armed = true;
};

// Matches the frames of `type` from `source_host` to `destination_host`. Empty matches any host.
std::function<bool(const Frame&)> match_frames(MessageType type, std::string source_host = {},
                                               std::string destination_host = {});

class Scenario : public SimulatedCluster {
 public:
  explicit Scenario(const ClusterOptions& options);

  SimulatedHost& get_host(size_t index) { return get_hosts()[index]; }
  [[nodiscard]] RoutingKey get_key(uint64_t block = kBlock) const;
  [[nodiscard]] Slice get_slice(uint64_t block = kBlock) const;
  SimulatedNode& get_home(uint64_t block = kBlock) {
    return get_node(get_slice(block).home->shard);
  }
  SimulatedNode& get_mirror() { return get_node(get_slice().mirror->shard); }
  // Returns a controller, or a pool node, that has no copy of kBlock.
  SimulatedNode& get_spare_node(NodeRole role = NodeRole::kController);
  // Returns a controller that has no copy of kBlock and is not the home of kNextBlock or
  // `excluded`.
  SimulatedNode& get_uninvolved_node(const SimulatedNode* excluded = nullptr);
  [[nodiscard]] ShardId get_shard(const SimulatedNode& node) const;
  [[nodiscard]] bool is_mirrored_or_clean() const;
  SimulatedNode& get_replica(size_t index);

  // Makes `volume` a new volume in which kBlock and kNextBlock have different homes. If the cluster
  // is large enough, the home of kNextBlock has no copy of kBlock. Its dirty mark is set, if the
  // policy allows it.
  void use_new_volume(WritePolicy policy);
  // Sets the dirty mark of `volume`, if its policy allows it, and opens it on every host.
  void prepare_volume();
  RequestPointer submit(size_t host_index, RequestType type, uint64_t block = kBlock,
                        uint64_t block_count = 1);
  RequestPointer submit_fua_write(size_t host_index, uint64_t block = kBlock,
                                  uint64_t block_count = 1);
  RequestPointer submit_flush(size_t host_index);
  // Throws unless the request completes with `expected_error`.
  void wait_for(const RequestPointer& request, int expected_error = 0);
  void write(size_t host_index, uint64_t block = kBlock, uint64_t block_count = 1);
  void read(size_t host_index, uint64_t block = kBlock);
  void trim(size_t host_index, uint64_t block = kBlock);
  void flush(size_t host_index);

  FrameTrap& add_trap(std::function<bool(const Frame&)> matches);
  // Waits for a match. Later frames of other streams then pass.
  void wait_for_trap(FrameTrap& trap);
  void release_trap(FrameTrap& trap);
  void wait_for_probe(std::string_view name);
  // Blocks all traffic between `hosts` and the other machines, the database included.
  void cut_off(const std::set<std::string>& hosts);
  void destroy_node(SimulatedNode& node);
  void restart_host(size_t index);
  void wait_for_eviction(const SimulatedNode& node);
  void wait_for_home(const SimulatedNode& node);

  // A pool node without a replica of kBlock is the proposer.
  void propose(Transition transition);
  // Each waits until the map shows the change.
  void swap_slice();
  void start_copy(SimulatedNode& target);
  // Makes a new mirror on `target` the home.
  void move_slice(SimulatedNode& target);
  // Makes kBlock the first block of a slice.
  void split_slice();
  // Destages everything and restarts every node with an empty cache, so that reads reach the pool.
  void empty_caches();
  // Cuts the power of every node, ends all faults, accepts the losses and checks what has survived.
  void lose_all_caches();

  // Also starts every node, and waits for redundancy and for the pending requests.
  void end_faults();
  // Ends all faults, and checks recovery, every written block and the history.
  void finish_scenario();
  // Throws if `condition` is false.
  static void require(bool condition, std::string_view description);

  Volume volume;

 private:
  std::list<FrameTrap> traps_;
  std::optional<DatagramTap> datagram_tap_;
};

// The number of seeds that run_scenario uses.
uint64_t get_seed_count();

// Returns the failure, or an empty string.
std::string run_script(const std::function<void(Scenario&)>& script, ClusterOptions options,
                       uint64_t seed, std::string_view disabled_rule = {});

// What a script must show once its rule is disabled.
enum class RuleKind : uint8_t {
  kSafety,    // A wrong answer or a false loss.
  kLiveness,  // A timeout.
};

// Expects that `script` keeps the promises with several seeds and, if `rule` is not empty, that it
// fails once that rule is disabled.
void run_scenario(std::string_view rule, const std::function<void(Scenario&)>& script,
                  const ClusterOptions& options = make_scenario_options(),
                  RuleKind rule_kind = RuleKind::kSafety);
// As run_scenario, once with requests on TCP and once with datagrams.
void run_on_both_transports(std::string_view rule, const std::function<void(Scenario&)>& script,
                            ClusterOptions options = make_scenario_options(),
                            RuleKind rule_kind = RuleKind::kSafety);

}  // namespace symblock::simulation
