#include "pool/pool_shard.hpp"

#include "pool/deletion_barrier.hpp"
#include "pool/extent_listing.hpp"
#include "pool/file_system_monitor.hpp"
#include "pool/home_requests.hpp"
#include "pool/overwrite_completer.hpp"
#include "pool/overwrite_confirmer.hpp"
#include "pool/replica_source.hpp"
#include "pool/scrubber.hpp"

namespace symblock {

class PoolShard::Implementation final : public MessageHandler {
 public:
  Implementation(Reactor& reactor, MapStore& map_store, ControlPort& control, ShardMetrics& metrics,
                 Identity identity, std::unique_ptr<File> file, const PoolOptions& options)
      : options_(options),
        file_(std::move(file)),
        scheduler_(reactor,
                   std::min<Duration>(options.failure_timeout / 25, std::chrono::milliseconds(20)),
                   options.step_limit),
        store_(*file_, scheduler_, metrics, options_),
        messenger_(reactor, map_store, std::move(identity), *this,
                   {.handshake_timeout = 10 * options.failure_timeout,
                    .catch_up_timeout = 10 * options.failure_timeout,
                    .damaged_frame_count = &metrics.damaged_message_count}),
        context_{scheduler_, store_, messenger_, control, metrics, options_},
        deletion_barrier_(context_, map_store.get_map()),
        timer_(reactor.add_timer(scheduler_.get_tick_interval(), [this] { handle_tick(); })),
        batch_hook_(reactor.add_batch_hook([this] { finish_batch(); })) {}

  // The file waits for its operations, whose buffers belong to the tasks, which use the members.
  ~Implementation() override {
    file_.reset();
    scheduler_.destroy_tasks();
  }

  void open(OpenCallback callback) { scheduler_.add_task(open_store(std::move(callback))); }
  Result<void> listen(const Endpoint& endpoint) { return messenger_.listen(endpoint); }
  void start_scrub() { scrubber_.request_scrub(); }

  bool handle_message(Channel& channel, const Message& message) override {
    if (channel.get_peer().kind != PeerKind::kNode) return false;
    context_.metrics.received_bytes += message.body.size();
    if (message.type == MessageType::kPoolReply) return peers_.handle_reply(channel, message.body);
    if (message.body.size() < sizeof(uint64_t) || !is_open_) return false;
    const pool::RequestOrigin origin{channel.get_id(),
                                     load_value<uint64_t>(message.body.data()),
                                     channel.get_peer().shard,
                                     message.map_version,
                                     message.type,
                                     context_.scheduler.get_time()};
    if (message.type != MessageType::kReplicaCompare &&
        message.type != MessageType::kReplicaFetch &&
        message.type != MessageType::kReplicaConfirm) {
      context_.space_reporter.add_channel(origin.channel_id);
    }
    switch (message.type) {
      case MessageType::kPoolWrite:
        return home_requests_.handle_write(origin, message.body);
      case MessageType::kPoolRead:
        return home_requests_.handle_read(origin, message.body);
      case MessageType::kPoolRecover:
        return home_requests_.handle_recover(origin, message.body);
      case MessageType::kPoolCheckSpace:
        return home_requests_.handle_space_check(origin, message.body);
      case MessageType::kPoolReserve:
        return context_.reservations.handle_request(origin, message.body);
      case MessageType::kPoolListExtents:
        return pool::handle_extent_listing(context_, origin, message.body);
      case MessageType::kPoolPing:
        context_.send_reply(origin, PoolStatus::kOk);
        return true;
      case MessageType::kReplicaCompare:
        return pool::handle_compare_request(context_, origin, message.body);
      case MessageType::kReplicaFetch:
        return pool::handle_fetch_request(context_, origin, message.body);
      case MessageType::kReplicaConfirm:
        return overwrite_completer_.handle_request(origin, message.body);
      default:
        return false;
    }
  }

  void handle_close(Channel& channel, int /*error*/) override {
    peers_.handle_close(channel);
    context_.space_reporter.remove_channel(channel.get_id());
    context_.reservations.handle_close(channel.get_id());
  }

  void handle_map(const ClusterMap* previous) override {
    const MapPointer& map = messenger_.get_map();
    if (!is_open_ || map == nullptr) return;
    const Identity& identity = messenger_.get_identity();
    const Node* node = map->find_node(identity.shard.node);
    const bool was_serving = context_.is_serving;
    context_.is_serving =
        node != nullptr && node->is_up && node->incarnation == identity.incarnation;
    if (!was_serving) previous = nullptr;
    if (context_.is_serving) {
      store_.get_log().set_start_version(node->start_version);
      overwrite_confirmer_.handle_map(previous);
    }
    // Before the admission, maintenance would advance the sequence number of an old disk.
    has_served_ = has_served_ || context_.is_serving;
    if (has_served_) {
      deletion_barrier_.handle_map(map);
      store_.set_map(map);
    }
    if (!context_.is_serving) return;
    context_.reservations.handle_map(previous);
    context_.purger.handle_map(previous);
    catch_up_.handle_map(previous);
    report_markers(previous);
  }

 private:
  void report_markers(const ClusterMap* previous) {
    const auto get_markers = [this](uint32_t base_index) {
      const pool::Replica* replica = context_.find_stored_replica(base_index);
      return replica == nullptr ? ShutdownMarkers() : replica->markers;
    };
    if (Transition transition = plan_marker_report(context_.get_map(), previous,
                                                   context_.get_shard_id(), get_markers)) {
      context_.control.propose(std::move(transition));
    }
  }

  pool::Task<> open_store(OpenCallback callback) {
    const Identity& identity = messenger_.get_identity();
    Result<uint64_t> disk_id = co_await store_.open(identity.cluster_id, identity.shard.index);
    is_open_ = disk_id.has_value();
    if (is_open_) {
      scrubber_.load_state();
      overwrite_confirmer_.start_tracking();
    }
    context_.publish_sequence_number();
    handle_map(nullptr);
    callback(std::move(disk_id));
  }

  void handle_tick() {
    ++context_.metrics.progress_count;
    scheduler_.notify_change();
    if (!is_open_) return;
    store_.handle_tick();
    context_.metrics.stored_blocks.try_apply_changes(
        store_.get_index().get_cache().get_block_count_changes());
    context_.reservations.handle_tick();
    context_.purger.handle_tick();
    context_.space_reporter.handle_tick();
    context_.usage_reporter.handle_tick();
    file_system_monitor_.handle_tick();
    peers_.handle_tick();
    catch_up_.handle_tick();
    scrubber_.handle_tick();
    overwrite_confirmer_.handle_tick();
  }

  void finish_batch() {
    if (!is_open_) return;
    resume_waiting_work();
    overwrite_confirmer_.confirm_urgent_batch();
    store_.flush();
    context_.publish_sequence_number();
    resume_waiting_work();  // Sealing a group frees space in the next.
    context_.space_reporter.announce_changes();
    context_.reservations.notify_waiters();
  }

  // Tasks go first, so that a saturating stream of writes cannot starve them.
  void resume_waiting_work() {
    scheduler_.resume_waiters();
    home_requests_.start_waiting_requests();
  }

  PoolOptions options_;
  std::unique_ptr<File> file_;
  pool::Scheduler scheduler_;
  pool::PoolStore store_;
  Messenger messenger_;
  pool::ShardContext context_;
  pool::DeletionBarrier deletion_barrier_;
  pool::FileSystemMonitor file_system_monitor_{context_};
  pool::PeerLinks peers_{context_};
  pool::PullResources pull_resources_{context_, peers_};
  pool::CatchUp catch_up_{pull_resources_};
  pool::OverwriteConfirmer overwrite_confirmer_{context_, peers_};
  pool::OverwriteCompleter overwrite_completer_{pull_resources_, catch_up_};
  pool::HomeRequests home_requests_{pull_resources_, catch_up_, overwrite_confirmer_};
  pool::Scrubber scrubber_{context_, peers_};
  bool is_open_ = false;
  bool has_served_ = false;
  std::unique_ptr<Registration> timer_;
  std::unique_ptr<Registration> batch_hook_;
};

PoolShard::PoolShard(Reactor& reactor, MapStore& store, ControlPort& control, ShardMetrics& metrics,
                     Identity identity, std::unique_ptr<File> file, const PoolOptions& options)
    : implementation_(std::make_unique<Implementation>(
          reactor, store, control, metrics, std::move(identity), std::move(file), options)) {}

PoolShard::~PoolShard() = default;

void PoolShard::open(OpenCallback callback) { implementation_->open(std::move(callback)); }

Result<void> PoolShard::listen(const Endpoint& endpoint) {
  return implementation_->listen(endpoint);
}

void PoolShard::start_scrub() { implementation_->start_scrub(); }

}  // namespace symblock
