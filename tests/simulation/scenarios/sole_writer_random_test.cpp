// P7 in random runs in which one host commits and the others rarely write. Each run loses every
// cache right after a flush, so no later flush or destage hides a write that it has missed.
#include <gtest/gtest.h>

#include "base/test_hooks.hpp"
#include "simulation/cluster/slice_moves.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

class CommitWorkload {
 public:
  explicit CommitWorkload(Scenario& scenario)
      : scenario_(scenario), random_(scenario.get_world().get_random()) {}

  // Returns at a flush's completion after `duration`, or after twice that time. In most runs, that
  // is one of the first flushes after a change of the sole writer or a write of another host.
  void run_commits(Duration duration) {
    const Timestamp end_time = scenario_.get_world().get_time() + duration;
    const bool awaits_change = random_.draw_chance(0.7);
    const bool awaits_write = random_.draw_chance(0.5);
    int remaining_flush_count = random_.draw_between(1, 4);
    std::optional<uint64_t> end_state;
    while (scenario_.get_world().get_time() < end_time + duration) {
      const uint64_t state =
          awaits_write ? other_write_count_
                       : scenario_.get_map()->find_volume(scenario_.volume.id)->sole_writer_version;
      if (!end_state && scenario_.get_world().get_time() >= end_time) end_state = state;
      const bool has_flushed = std::ranges::any_of(requests_, [](const RequestPointer& request) {
        return request->is_complete && request->type == RequestType::kFlush;
      });
      if (has_flushed && end_state && (!awaits_change || state != *end_state) &&
          --remaining_flush_count == 0) {
        return;
      }
      std::erase_if(requests_, [](const RequestPointer& request) { return request->is_complete; });
      if (requests_.size() < max_request_count_) submit_commit_request();
      if (random_.draw_chance(other_write_probability_)) {
        ++other_write_count_;
        submit_write((writer_index_ + random_.draw_between(1U, 2U)) % 3, draw_block());
      }
      if (random_.draw_chance(event_probability_)) inject_event();
      scenario_.run_for(500us);
    }
  }

 private:
  // Some are the last of their extent, so that longer writes span slices.
  uint64_t draw_block(uint64_t extent) {
    return extent * kBlocksPerExtent + random_.draw_value<uint64_t>({0, 99, 100, kBlock});
  }
  uint64_t draw_block() { return draw_block(random_.draw_between(0U, 47U)); }

  RequestPointer submit_write(size_t host_index, uint64_t block) {
    if (scenario_.get_host(host_index).get_pending_requests().size() > 16) return nullptr;
    const uint64_t block_count = has_long_trims_ ? 1 : random_.draw_value({1, 1, 1, 2});
    if (random_.draw_chance(0.03))
      return scenario_.submit_fua_write(host_index, block, block_count);
    if (has_long_trims_ && random_.draw_chance(0.03)) {
      return scenario_.submit(host_index, RequestType::kTrim, block, 40 * kBlocksPerExtent);
    }
    const RequestType type = random_.draw_chance(0.1) ? RequestType::kTrim : RequestType::kWrite;
    return scenario_.submit(host_index, type, block, block_count);
  }

  void submit_commit_request() {
    const RequestPointer request =
        random_.draw_chance(0.4) ? scenario_.submit_flush(writer_index_)
                                 : submit_write(writer_index_, random_.draw_chance(log_probability_)
                                                                   ? draw_block(log_extent_)
                                                                   : draw_block());
    if (request != nullptr) requests_.push_back(request);
  }

  SimulatedNode& draw_node() {
    return scenario_.get_nodes()[random_.draw_between<size_t>(0, scenario_.get_nodes().size() - 1)];
  }

  void propose_transition(Transition transition) {
    if (SimulatedNode& node = draw_node(); node.is_running()) {
      node.get_control_port().propose(std::move(transition));
    }
  }

  void end_fault() {
    scenario_.get_network().heal();
    if (SimulatedNode* node = std::exchange(failed_node_, nullptr)) {
      if (!node->is_running()) node->start();
      node->get_process().set_paused(false);
    }
  }

  void inject_event() {
    const RoutingKey key =
        scenario_.get_key(random_.draw_chance(0.5) ? draw_block(log_extent_) : draw_block());
    SimulatedNode& node = draw_node();
    SimulatedHost& host = scenario_.get_host(random_.draw_between(0U, 2U));
    switch (random_.draw_between(0, 13)) {
      case 0:
        return propose_transition(make_forced_swap(key));
      case 1:
      case 10:
        return propose_transition(make_forced_split({key}));
      case 2:
        return propose_transition(make_forced_merge(key));
      case 3:
        if (node.is_controller()) {
          propose_transition(make_forced_copy(key, scenario_.get_shard(node)));
        }
        return;
      case 4:
        writer_index_ = random_.draw_between(0U, 2U);
        return;
      case 5:
        end_fault();
        failed_node_ = &node;
        return node.kill();
      case 6:
        end_fault();
        failed_node_ = &node;
        return node.get_process().set_paused(true);
      case 7:
        end_fault();
        return scenario_.cut_off({node.get_host(), host.get_name()});
      case 8:
        for (const SimulatedNode& blocked : scenario_.get_nodes()) {
          scenario_.get_network().block(blocked.get_host(), MemoryDatabase::kHost);
        }
        return;
      case 9:
        return scenario_.get_network().block(node.get_host(), host.get_name());
      default:
        return end_fault();
    }
  }

  Scenario& scenario_;
  Random& random_;
  // Such a trim is atomic only per block, and the checker would order it with a whole write.
  const bool has_long_trims_ = random_.draw_chance(0.3);
  const size_t max_request_count_ = random_.draw_value({1, 1, 4});
  const double other_write_probability_ = random_.draw_value({0.002, 0.01, 0.05});
  const double event_probability_ = random_.draw_value({0.0, 0.005, 0.02});
  const double log_probability_ = random_.draw_value({0.7, 1.0, 1.0});
  const uint64_t log_extent_ = random_.draw_between(0U, 47U);
  uint64_t other_write_count_ = 0;
  size_t writer_index_ = 0;
  SimulatedNode* failed_node_ = nullptr;
  std::vector<RequestPointer> requests_;  // Of the committing hosts.
};

ClusterOptions make_commit_options(uint64_t seed) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 3 + seed % 3;
  options.min_controller_shard_count = options.max_controller_shard_count = seed % 2 == 0 ? 3 : 1;
  options.client.sole_writer_flush_count = 1;
  // A flush that asks for the grant lists no clean shards.
  options.client.sole_writer_request_interval = seed % 4 == 0 ? 1000ms : seed % 8 == 2 ? 20ms : 0ms;
  options.controller.min_sole_writer_duration = {};
  if (seed % 5 < 2) options.datagrams = {.loss_probability = 0.01, .damage_probability = 0.02};
  if (seed % 7 == 0) options.controller.hot_range_rate = 1;
  options.controller.step_block_count = 1 + seed % 4;
  return options;
}

std::string run_commit_seed(uint64_t seed) {
  const auto script = [](Scenario& scenario) {
    Random& random = scenario.get_world().get_random();
    scenario.get_network().get_options().max_delay = random.draw_value<Duration>({50us, 2ms});
    CommitWorkload(scenario).run_commits(random.draw_between(50, 1000) * 1ms);
    scenario.lose_all_caches();
  };
  // A predicted flush destages blocks that the requested one might miss.
  missing_rule = seed % 11 < 7 ? "predict_flushes" : "";
  std::string failure = run_script(script, make_commit_options(seed), seed);
  missing_rule = {};
  return failure;
}

TEST(SoleWriterRandom, FlushCoversEveryAcknowledgedWrite) {
  for (uint64_t seed = 1; seed <= 4 * get_seed_count(); ++seed) {
    EXPECT_EQ(run_commit_seed(seed), "") << "seed " << seed;
  }
}

}  // namespace
}  // namespace symblock::simulation
