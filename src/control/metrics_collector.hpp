// Reads this node's metrics, and collects those of other nodes.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "control/control_context.hpp"
#include "control/load_reporter.hpp"
#include "control/node_messages.hpp"
#include "control/sequence_recorder.hpp"

namespace symblock {

class MetricsCollector {
 public:
  using Callback = std::function<void(std::vector<NodeMetrics>)>;
  using BalancerSource = std::function<std::optional<BalancerStatus>()>;
  using LoadHandler = std::function<void(NodeMetrics metrics, bool is_flooded)>;

  MetricsCollector(ControlContext& context, const SequenceRecorder& recorder)
      : context_(context), recorder_(recorder) {}

  // Asks all of `nodes` at once. `callback` runs from the event loop, with the answers so far once
  // half of the failure timeout, or `max_wait`, has passed.
  void collect_metrics(const std::vector<NodeId>& nodes, Callback callback,
                       MetricsRequest request = {}, Duration max_wait = Duration::max());
  // Asks every controller that is up for the page after `last_key`, and merges their answers.
  void collect_open_volumes(OpenVolumeKey last_key, Duration max_wait,
                            std::function<void(OpenVolumePage)> callback);
  // Has all nodes that are up store the current map. `callback` runs from the event loop once half
  // of the other nodes have, or once kMaxSaveWait has passed.
  void await_saved_map(std::function<void()> callback);
  void set_balancer_source(BalancerSource source) { balancer_source_ = std::move(source); }
  // `handler` gets the load reports that arrive outside a round.
  void set_load_handler(LoadHandler handler) { load_handler_ = std::move(handler); }

  // Includes the balancer's status.
  [[nodiscard]] NodeMetrics read_metrics() const;

  void handle_tick();
  void handle_request(Channel& channel, const MetricsRequest& request);
  void handle_reply(NodeId node, MetricsReply reply);
  // The outgoing channel to `node` has closed.
  void handle_close(NodeId node);
  void complete_due_rounds();

 private:
  struct Round {
    Timestamp deadline{};
    std::set<NodeId> awaited_nodes;
    std::vector<NodeMetrics> metrics;
    Callback callback;
    size_t sufficient_count = SIZE_MAX;  // The round ends with this many answers.
  };

  // A request with a saved_version that is not stored yet.
  struct SaveRequest {
    ChannelId channel_id = 0;
    uint64_t round_id = 0;
    MapVersion version = 0;
    Timestamp deadline{};
  };

  // The last increase of a counter of failed requests.
  struct FailureRecord {
    uint64_t count = 0;
    Timestamp time{};
    MapVersion map_version = 0;  // 0 once it is no longer recent.
  };

  [[nodiscard]] NodeMetrics read_counters() const;
  void report_flood();
  void answer_save_requests();
  void update_failure_record(FailureRecord& record, Counter ShardMetrics::* counter) const;
  [[nodiscard]] NodeMetrics build_reply(const MetricsRequest& request);

  ControlContext& context_;
  const SequenceRecorder& recorder_;
  LoadReporter load_reporter_{context_};
  BalancerSource balancer_source_;
  LoadHandler load_handler_;
  std::map<uint64_t, Round> rounds_;
  uint64_t next_round_id_ = 1;
  std::vector<SaveRequest> save_requests_;
  std::unique_ptr<Registration> save_timer_;  // Set while there are any.
  FailureRecord no_space_failure_;
  FailureRecord lost_data_failure_;
  // The bytes copied to restore or move copies, by running time, since the copying began.
  std::deque<std::pair<Timestamp, uint64_t>> copy_samples_;
};

}  // namespace symblock
