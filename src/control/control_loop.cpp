#include "control/control_loop.hpp"

#include <cerrno>

#include "control/admin_service.hpp"
#include "control/admission.hpp"
#include "control/control_context.hpp"
#include "control/disk_watchdog.hpp"
#include "control/isolation_monitor.hpp"
#include "control/map_announcement.hpp"
#include "control/map_maintainer.hpp"
#include "control/mark_maintainer.hpp"
#include "control/metrics_collector.hpp"
#include "control/node_shutdown.hpp"
#include "control/peer_monitor.hpp"
#include "control/peer_reads.hpp"
#include "control/report_forwarder.hpp"
#include "control/schedule_planner.hpp"
#include "control/sibling_notifier.hpp"
#include "control/slow_node_monitor.hpp"
#include "control/snapshot_planner.hpp"
#include "map/map_check.hpp"

namespace symblock {

// Routes events to the parts of the loop.
class ControlLoop::Implementation final : private MessageHandler {
 public:
  Implementation(Reactor& reactor, MapStore& store, MapDatabase& database, Node node,
                 std::span<const ShardMetrics> metrics, const ControlOptions& options,
                 ControlHooks hooks)
      : context_(reactor, store, database, std::move(node), metrics, options, std::move(hooks),
                 *this),
        recorder_(context_, database) {}

  Result<void> start(NodeStorage storage) {
    context_.node.storage_id = storage.id;
    context_.node.cache_change_times = {storage.external_change_time, storage.external_change_time};
    if (!context_.metrics.empty()) {
      context_.node.shard_capacity = context_.metrics.front().capacity_bytes;
    }
    context_.storage = std::move(storage);
    return check_node(context_.node)
        .and_then([&] { return check_base_slice_count(context_.options.base_slice_count); })
        .and_then([&] { return context_.messenger.listen(context_.node.control_endpoint); })
        .map([&] {
          Reactor& reactor = context_.reactor;
          timer_ = reactor.add_timer(context_.options.tick_interval, [this] { handle_tick(); });
          batch_hook_ = reactor.add_batch_hook([this] { finish_batch(); });
        });
  }

  void propose(Transition transition, Urgency urgency) {
    context_.proposer.propose(std::move(transition), urgency);
  }

  void report_written_volumes(const std::vector<VolumeId>& ids) {
    marks_.submit_written_volumes(ids);
  }
  void request_sole_writers(const SoleWriterRequests& requests) {
    marks_.get_sole_writers().submit_requests(requests);
  }
  void report_slices(std::vector<SliceReport> reports) {
    forwarder_.submit_reports(std::move(reports));
  }
  void report_unresponsive(NodeId node) { monitor_.report_unresponsive(node); }
  void report_wait(NodeId node, Duration duration) {
    if (is_running() && context_.get_map() != nullptr) monitor_.report_wait(node, duration);
  }
  void report_latencies(const LinkLatencies& latencies) {
    if (context_.get_map() == nullptr) return;
    monitor_.record_latencies(latencies);
    slow_monitor_.record_latencies(latencies);
  }
  void shut_down(std::function<void()> callback) {
    shutdown_.start(
        [this, callback = std::move(callback)] { recorder_.store_final_record(callback); });
  }
  [[nodiscard]] NodeMetrics read_metrics() const { return collector_.read_metrics(); }
  void request_peer_reads() { peer_reads_.send_requests(); }

 private:
  [[nodiscard]] bool is_running() const { return timer_ != nullptr; }

  void handle_tick() {
    context_.handle_tick();
    recorder_.handle_tick();
    disk_watchdog_.handle_tick();
    collector_.handle_tick();
    shutdown_.handle_tick();
    forwarder_.handle_tick();
    if (!update_admission() || context_.get_map() == nullptr) return;
    monitor_.handle_tick();
    isolation_monitor_.handle_tick();
    slow_monitor_.handle_tick();
    load_collector_.handle_tick();
    maintainer_.handle_tick(std::bind_front(&PeerMonitor::probe_liveness, &monitor_));
    marks_.handle_tick();
    snapshot_planner_.handle_tick();
    schedule_planner_.handle_tick();
    admin_service_.handle_tick();
    save_map();
  }

  void finish_batch() {
    collector_.complete_due_rounds();
    if (context_.get_map() != nullptr) {
      admin_service_.answer_requests();
      announce_map();
      peer_reads_.answer_requests();
    }
    context_.proposer.run_due_requests();
  }

  // Returns false after a fatal error.
  bool update_admission() {
    if (!shutdown_.allows_admission()) return true;
    const Result<void> result = admission_.update_state();
    if (result) return true;
    timer_.reset();
    batch_hook_.reset();
    context_.hooks.handle_fatal_error(result.error());
    return false;
  }

  void save_map() {
    const MapVersion version = context_.get_map()->version;
    if (!context_.hooks.save_map || version == saved_version_ ||
        context_.get_running_time() < next_save_time_) {
      return;
    }
    // Encoding the whole map would take CPU time from the takeover.
    if (maintainer_.has_takeover_within(context_.options.map_save_interval)) return;
    saved_version_ = version;
    next_save_time_ = context_.get_running_time() + context_.options.map_save_interval;
    context_.hooks.save_map(context_.get_map());
  }

  void announce_map() {
    const ClusterMap& map = *context_.get_map();
    const MapVersion committed_version = context_.proposer.get_committed_version();
    const bool is_proposer =
        committed_version != announced_commit_version_ && committed_version <= map.version;
    if (std::exchange(announced_version_, map.version) == map.version && !is_proposer) return;
    if (is_proposer) announced_commit_version_ = committed_version;
    send_map_announcements(context_, is_proposer);
    sibling_notifier_.announce_map();
  }

  bool handle_message(Channel& channel, const Message& message) override {
    if (!is_running()) {
      // The message is valid, so the log must not report a protocol violation.
      context_.messenger.close(channel);
      return true;
    }
    if (message.type == MessageType::kAdminRequest) {
      return context_.node.role == NodeRole::kController &&
             handle_encoded<AdminEnvelope>(message, [&](AdminEnvelope envelope) {
               sibling_notifier_.handle_admin_request(channel);
               admin_service_.handle_request(channel, std::move(envelope));
             });
    }
    if (message.type == MessageType::kDatabaseReadRequest &&
        channel.get_peer().credential.role == CredentialRole::kNode) {
      peer_reads_.handle_request(channel);
      return true;
    }
    return channel.get_peer().kind == PeerKind::kNode && handle_node_message(channel, message);
  }

  // Otherwise two nodes would look silent to each other while one fetches a map version.
  [[nodiscard]] bool is_independent_of_map(const Message& message) const override {
    return (message.type == MessageType::kHeartbeat ||
            message.type == MessageType::kHeartbeatReply) &&
           context_.get_map() != nullptr;
  }

  bool handle_node_message(Channel& channel, const Message& message) {
    const NodeId peer = channel.get_peer().shard.node;
    switch (message.type) {
      case MessageType::kHeartbeat:
        return handle_encoded<Heartbeat>(
            message, [&](const Heartbeat& body) { monitor_.handle_heartbeat(channel, body); });
      case MessageType::kHeartbeatReply:
        return handle_encoded<HeartbeatReply>(message, [&](HeartbeatReply body) {
          monitor_.handle_heartbeat_reply(peer, std::move(body));
        });
      case MessageType::kLatencyReport:
        return handle_encoded<LatencyReport>(
            message, [&](const LatencyReport& body) { slow_monitor_.handle_report(peer, body); });
      case MessageType::kMetricsRequest:
        return handle_encoded<MetricsRequest>(
            message, [&](const MetricsRequest& body) { collector_.handle_request(channel, body); });
      case MessageType::kMetricsReply:
        return handle_encoded<MetricsReply>(
            message, [&](MetricsReply body) { collector_.handle_reply(peer, std::move(body)); });
      case MessageType::kSessionRenewal:
        return handle_encoded<SessionRenewal>(
            message, [&](SessionRenewal body) { maintainer_.renew_sessions(std::move(body.ids)); });
      case MessageType::kSliceReports:
        return handle_encoded<SliceReports>(message, [&](SliceReports body) {
          forwarder_.handle_reports(std::move(body.reports));
        });
      case MessageType::kWrittenVolumes:
        return handle_encoded<WrittenVolumes>(message, [&](const WrittenVolumes& body) {
          marks_.record_written_volumes(body.ids);
          marks_.get_sole_writers().record_requests(body.sole_writers);
        });
      case MessageType::kDestageRequest:
        return context_.get_map() != nullptr &&
               handle_encoded<DestageRequest>(message, [&](const DestageRequest& body) {
                 destage_.handle_request(channel, body);
               });
      case MessageType::kDestageReply:
        return handle_encoded<DestageReply>(
            message, [&](const DestageReply& body) { destage_.handle_reply(peer, body); });
      case MessageType::kScrubRequest:
        if (context_.hooks.start_scrub) context_.hooks.start_scrub();
        return true;
      default:
        return false;
    }
  }

  void handle_close(Channel& channel, int error) override {
    sibling_notifier_.handle_close(channel);
    admin_service_.handle_close(channel);
    const auto [id, node, incarnation] = context_.remove_channel(channel);
    if (node == 0 || !is_running()) return;
    // A new process refuses a connection that was meant for its predecessor.
    if (const Node* peer = context_.get_map()->find_node(node);
        peer != nullptr && peer->incarnation != incarnation) {
      error = ESTALE;
    }
    collector_.handle_close(node);
    destage_.handle_close(node, error);
    monitor_.handle_close(node, channel.is_established(), error);
  }

  void handle_map(const ClusterMap* previous) override {
    destage_.update_requests();
    monitor_.handle_map();
    maintainer_.handle_map(previous);
    marks_.handle_map(previous);
    snapshot_planner_.handle_map(previous);
    schedule_planner_.handle_map(previous);
    admin_service_.handle_map(previous);
    context_.open_volumes.handle_map(*context_.get_map(), previous, context_.get_running_time());
    if (is_running()) update_admission();
  }

  ControlContext context_;
  SequenceRecorder recorder_;
  Admission admission_{context_, recorder_};
  ReportForwarder forwarder_{context_};
  MetricsCollector collector_{context_, recorder_};
  LoadCollector load_collector_{context_, collector_};
  MapMaintainer maintainer_{context_, load_collector_};
  MarkMaintainer marks_{context_, collector_};
  PeerMonitor monitor_{context_, maintainer_, recorder_};
  IsolationMonitor isolation_monitor_{context_, monitor_};
  SnapshotPlanner snapshot_planner_{context_, collector_};
  SchedulePlanner schedule_planner_{context_, collector_};
  DiskWatchdog disk_watchdog_{context_, collector_, maintainer_, recorder_};
  SlowNodeMonitor slow_monitor_{context_};
  ShutdownDestage destage_{context_};
  NodeShutdown shutdown_{context_, maintainer_, monitor_, destage_};
  AdminService admin_service_{context_, maintainer_, collector_};
  PeerReads peer_reads_{context_};
  SiblingNotifier sibling_notifier_{context_};
  MapVersion announced_version_ = 0;
  MapVersion announced_commit_version_ = 0;
  MapVersion saved_version_ = 0;
  Timestamp next_save_time_{};
  std::unique_ptr<Registration> timer_;
  std::unique_ptr<Registration> batch_hook_;
};

ControlLoop::ControlLoop(Reactor& reactor, MapStore& store, MapDatabase& database, Node node,
                         std::span<const ShardMetrics> metrics, const ControlOptions& options,
                         ControlHooks hooks)
    : reactor_(reactor),
      metrics_(metrics),
      try_save_map_(hooks.try_save_map),
      implementation_(std::make_shared<Implementation>(reactor, store, database, std::move(node),
                                                       metrics, options, std::move(hooks))) {}

ControlLoop::~ControlLoop() = default;

Result<void> ControlLoop::start(NodeStorage storage) {
  return implementation_->start(std::move(storage));
}

void ControlLoop::shut_down(std::function<void()> callback) {
  implementation_->shut_down(std::move(callback));
}

NodeMetrics ControlLoop::read_metrics() const { return implementation_->read_metrics(); }

void ControlLoop::request_peer_reads() { implementation_->request_peer_reads(); }

template <typename Method, typename... Arguments>
void ControlLoop::post_call(Method method, Arguments... arguments) {
  reactor_.post(
      [target = std::weak_ptr(implementation_), method, ... arguments = std::move(arguments)] {
        if (const auto implementation = target.lock())
          std::invoke(method, *implementation, arguments...);
      });
}

void ControlLoop::propose(Transition transition) {
  post_call(&Implementation::propose, std::move(transition), Urgency::kBatched);
}

void ControlLoop::propose_urgently(Transition transition) {
  post_call(&Implementation::propose, std::move(transition), Urgency::kImmediate);
}

void ControlLoop::report_written_volumes(const std::vector<VolumeId>& ids) {
  post_call(&Implementation::report_written_volumes, ids);
}

void ControlLoop::request_sole_writers(const SoleWriterRequests& requests) {
  post_call(&Implementation::request_sole_writers, requests);
}

void ControlLoop::report_slices(std::vector<SliceReport> reports) {
  post_call(&Implementation::report_slices, std::move(reports));
}

void ControlLoop::report_unresponsive(NodeId node) {
  post_call(&Implementation::report_unresponsive, node);
}

void ControlLoop::report_wait(NodeId node, Duration duration) {
  post_call(&Implementation::report_wait, node, duration);
}

void ControlLoop::report_latencies(const LinkLatencies& latencies) {
  post_call(&Implementation::report_latencies, latencies);
}

}  // namespace symblock
