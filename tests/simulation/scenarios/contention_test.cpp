// Requests that compete for the same blocks, or for a shard's intents, are served in order of age.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "base/test_hooks.hpp"
#include "simulation/cluster/slice_moves.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

// `queue_depth` equal requests, each of which is submitted again when it completes.
struct RequestStream {
  size_t host_index = 0;
  RequestType type = kWrite;
  uint64_t block = kBlock;
  uint64_t block_count = 2;
  size_t queue_depth = 1;
};

// A closed-loop load. For each request of the first stream, it counts the later requests that
// complete before it.
class ContendingLoad {
 public:
  ContendingLoad(Scenario& scenario, std::vector<RequestStream> streams)
      : scenario_(scenario), streams_(std::move(streams)) {
    for (const RequestStream& stream : streams_) {
      for (size_t index = 0; index < stream.queue_depth; ++index) submit_request(stream);
    }
  }

  // Throws if a count exceeds twice the number of pending requests. Calls `inject_change` between
  // completions.
  void check_overtaking(const std::function<void()>& inject_change = [] {}) {
    const size_t limit = 2 * submission_count_;
    while (completion_count_ < 4 * limit) {
      const size_t previous_count = completion_count_;
      scenario_.wait_until("a request completes",
                           [&] { return completion_count_ > previous_count; });
      inject_change();
    }
    is_stopped_ = true;
    if (max_overtaken_count_ > limit) {
      throw SimulationFailure(
          fmt::format("timeout: a request waited for {} later ones, and the limit is {}",
                      max_overtaken_count_, limit));
    }
    scenario_.finish_scenario();
  }

 private:
  void submit_request(const RequestStream& stream) {
    const size_t number = submission_count_++;
    if (&stream == &streams_.front()) overtaken_counts_.emplace(number, 0);
    scenario_.submit(stream.host_index, stream.type, stream.block, stream.block_count)->callback =
        [this, &stream, number](const HostRequest&) {
          record_completion(number);
          if (!is_stopped_) submit_request(stream);
        };
  }

  void record_completion(size_t number) {
    ++completion_count_;
    overtaken_counts_.erase(number);
    for (auto& [other_number, count] : overtaken_counts_) {
      if (other_number < number) max_overtaken_count_ = std::max(max_overtaken_count_, ++count);
    }
  }

  Scenario& scenario_;
  const std::vector<RequestStream> streams_;
  std::map<size_t, size_t> overtaken_counts_;  // Of the pending requests, by submission number.
  size_t submission_count_ = 0;
  size_t completion_count_ = 0;
  size_t max_overtaken_count_ = 0;
  bool is_stopped_ = false;
};

void run_contention(std::string_view rule, const std::function<void(Scenario&)>& script) {
  ClusterOptions options = make_scenario_options();
  options.shard_cache_size = size_t{4} << 20;
  run_scenario(rule, script, options, RuleKind::kLiveness);
}

// Each host sends its requests again to the new home, and the nearer host's arrive first.
TEST(Contention, WritesKeepTheirOrderWhileTheirAnchorMoves) {
  run_contention("order_by_age", [](Scenario& scenario) {
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    scenario.get_network().set_link_speed(scenario.get_host(0).get_name(), 1ms, 0);
    ContendingLoad(scenario, {{.host_index = 0}, {.host_index = 1, .queue_depth = 24}})
        .check_overtaking([&] { scenario.swap_slice(); });
  });
}

// A write keeps its locks while it waits in the next slice's queue. In order of arrival, the first
// queue would advance once per turn of the second, and that once per turn of the third.
TEST(Contention, QueuesOfConsecutiveSlicesDoNotMultiply) {
  run_contention("order_by_age", [](Scenario& scenario) {
    std::vector<RequestStream> streams;
    for (size_t extent = 0; extent < 3; ++extent) {
      for (uint64_t index = 0; index < 8; ++index) {
        streams.push_back({extent, kTrim, kBlock + extent * kBlocksPerExtent - index,
                           index + 1 + kBlocksPerExtent});
      }
    }
    ContendingLoad(scenario, streams).check_overtaking();
  });
}

// Some writes lock the start of an extent and others its end, so that one lock is always held.
TEST(Contention, RequestForAWholeExtentPassesStaggeredLocks) {
  run_contention("yield_to_older_requests", [](Scenario& scenario) {
    std::vector<RequestStream> streams{{0, kRead, kNextBlock, kBlocksPerExtent}};
    for (uint64_t index = 0; index < 4; ++index) {
      streams.push_back({1, kWrite, kBlock - index, index + 2});
      streams.push_back({2, kWrite, kBlock + kBlocksPerExtent - index, index + 2});
    }
    ContendingLoad(scenario, streams).check_overtaking();
  });
}

// Each trim invalidates the pool's reply. Those of two blocks span slices.
TEST(Contention, ReadOfAnUncachedBlockPassesTrims) {
  for (const uint64_t block_count : {1, 2}) {
    run_contention("yield_to_older_requests", [&](Scenario& scenario) {
      std::vector<RequestStream> streams{{0, kRead, kBlock, 1}};
      for (uint64_t index = 0; index < 8; ++index) {
        streams.push_back({1, kTrim, kBlock - index, index + block_count});
      }
      ContendingLoad(scenario, streams).check_overtaking();
    });
  }
}

// The cache has room for one intent, and two slices of the shard compete for it.
TEST(Contention, BusyHomeSharesTheIntentsOfItsShard) {
  ClusterOptions options = make_scenario_options();
  options.shard_cache_size = size_t{256} << 10;
  const auto script = [](Scenario& scenario) {
    uint64_t other_block = kBlock + 2 * kBlocksPerExtent;
    while (&scenario.get_home(other_block) != &scenario.get_home() ||
           scenario.get_slice(other_block).first_key == scenario.get_slice().first_key) {
      other_block += kBlocksPerExtent;
    }
    ContendingLoad(scenario, {{0, kWrite, kBlock, 2, 8}, {1, kWrite, other_block, 2, 8}})
        .check_overtaking();
  };
  run_scenario("reserve_intent", script, options, RuleKind::kLiveness);
}

TEST(Contention, RetriesPerWriteDoNotGrowWithTheQueue) {
  constexpr uint64_t kWriteCount = 300;
  constexpr uint64_t kMaxRetriesPerWrite = 40;
  ClusterOptions options = make_scenario_options();
  options.shard_cache_size = size_t{4} << 20;
  for (const uint64_t anchor_count : {1, 8}) {
    const auto script = [&](Scenario& scenario) {
      test_hooks.probe_counts["controller.request_retried"] = 0;
      for (uint64_t index = 0; index < kWriteCount; ++index) {
        scenario.submit(index % 3, kWrite, kBlock - index % anchor_count, 2 + index % anchor_count);
      }
      scenario.finish_scenario();
      Scenario::require(
          test_hooks.probe_counts["controller.request_retried"] < kMaxRetriesPerWrite * kWriteCount,
          "few retries per write");
    };
    EXPECT_EQ(run_script(script, options, 1), "");
    EXPECT_EQ(run_script(script, options, 1, "group_waiting_requests"),
              "script: expected few retries per write");
  }
}

}  // namespace
}  // namespace symblock::simulation
