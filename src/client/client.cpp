#include "client/client.hpp"

#include <cerrno>
#include <deque>
#include <map>
#include <tuple>
#include <utility>

#include "base/test_hooks.hpp"
#include "client/extent_cursor.hpp"
#include "client/flush_tracker.hpp"
#include "client/operation.hpp"
#include "client/request_id_allocator.hpp"
#include "client/router.hpp"
#include "client/volume_limiter.hpp"
#include "client/write_receipt.hpp"
#include "map/snapshot_table.hpp"

namespace symblock {
namespace {

// Bounds the memory and the controller load of one long trim or query.
constexpr uint32_t kMaxOperationsPerRequest = 64;
// After BlockRequest::enlarge_trim_parts.
constexpr uint32_t kMaxLargePartCount = (uint64_t{4} << 30) / kMaxRequestSize;
constexpr uint8_t kMaxDamagedReplyCount = 3;

// A write that waits keeps this many completion records of other volumes from being dropped.
uint64_t get_shared_window_size(const ClientOptions& options) {
  return std::min<uint64_t>(options.request_id_window / 8, 512);
}

bool is_library_session(const ClusterMap& map, SessionId id) {
  const Session* session = map.find_session(id);
  return session != nullptr && session->library_id != 0;
}

void update_receipt(const BlockRequest& request, uint64_t state) {
  if (request.receipt != nullptr) request.receipt->store_state(state);
}

uint64_t get_final_state(int error) {
  if (error == ECANCELED || error == ESHUTDOWN) return WriteReceipt::kUnapplied;
  return error == 0 ? WriteReceipt::kApplied : WriteReceipt::kFailed;
}

}  // namespace

// Cuts requests into operations, numbers the writes, and interprets the replies.
class Client::Implementation final : private RouterHandler,
                                     private CompletionHandler,
                                     private VolumeLimiter::Handler {
 public:
  Implementation(Reactor& reactor, MapStore& store, Identity identity, SessionId session_id,
                 const ClientOptions& options)
      : reactor_(reactor),
        store_(store),
        min_listed_length_(options.min_listed_length),
        is_library_(is_library_session(*store.get_map(), session_id)),
        limiter_(reactor, *store.get_map(), *this),
        flush_tracker_(options.sole_writer_flush_count, options.sole_writer_request_interval),
        request_ids_(options.request_id_window, get_shared_window_size(options)),
        router_(reactor, store, std::move(identity), session_id, options, request_ids_, *this) {}

  Result<void> submit(BlockRequest& request) {
    if (auto validation = validate_request(request, store_); !validation) return validation;
    if (router_.is_session_closed()) {
      return make_error(ESHUTDOWN, "session {:#x} is closed", router_.get_session_id());
    }
    request.progress = {};
    if (!limiter_.try_take_request(request)) start_request(request);
    return {};
  }

  Router& get_router() { return router_; }
  VolumeLimiter& get_limiter() { return limiter_; }

 private:
  // A volume's requests that wait for the reply to its kIoBarrier.
  struct Barrier {
    BlockRequest request;
    std::vector<BlockRequest*> held_requests;
  };

  void start_request(BlockRequest& request) override {
    if (try_hold_request(request)) return;
    if (request.type == RequestType::kFlush) issue_flush(request);
    issue_remaining_operations(request);
  }

  void acquire_tokens(TokenExchange& exchange) override {
    exchange.progress = {};
    ClientOperation& operation = allocate_operation(exchange);
    operation.request = &exchange;
    operation.type = IoOperation::kAcquireTokens;
    router_.dispatch(operation);
  }

  void handle_map(const ClusterMap& map) override {
    limiter_.handle_map(map);
    flush_tracker_.set_controller_count(
        std::ranges::count(std::views::values(*map.nodes), NodeRole::kController, &Node::role));
  }

  // A write that spans slices completes even after a loss is accepted and its host has an error.
  bool may_have_write_before_recovery(const BlockRequest& request) {
    const auto entry = settled_versions_.find(request.volume.id);
    const MapVersion settled_version = entry != settled_versions_.end() ? entry->second : 0;
    if (request.volume.open_version <= settled_version) return false;
    const MapPointer map = store_.get_map();
    const Volume* volume = map->find_volume(request.volume.id);
    if (volume != nullptr && volume->recovery_version > settled_version) {
      return is_rule_enabled("client.await_writes_before_recovery");
    }
    settled_versions_[request.volume.id] = map->version;
    return false;
  }

  bool try_hold_request(BlockRequest& request) {
    if (request.type == RequestType::kFlush || request.volume.cut_version != 0 ||
        !may_have_write_before_recovery(request))
      return false;
    Barrier& barrier = barriers_[request.volume.id];
    barrier.held_requests.push_back(&request);
    if (barrier.held_requests.size() == 1) {
      barrier.request = {.type = RequestType::kFlush, .volume = request.volume, .handler = this};
      barrier.request.volume.open_version = store_.get_map()->version;
      ClientOperation& operation = allocate_operation(barrier.request);
      plan_operation(barrier.request, 0, operation);
      operation.is_barrier = true;
      router_.dispatch(operation);
    }
    return true;
  }

  // Of a barrier, which fails only if its held requests would.
  void handle_completion(BlockRequest& request, int error) override {
    const auto barrier = barriers_.extract(request.volume.id);
    if (error == 0) settled_versions_[barrier.key()] = request.volume.open_version;
    for (BlockRequest* held_request : barrier.mapped().held_requests) {
      if (error == 0) {
        if (!try_hold_request(*held_request)) issue_remaining_operations(*held_request);
      } else {
        held_request->handler->handle_completion(*held_request, error);
      }
    }
  }

  ClientOperation& allocate_operation(BlockRequest& request) {
    ++request.progress.operation_count;
    if (unused_.empty()) return operations_.emplace_back();
    ClientOperation& operation = unused_.front();
    unused_.pop_front();
    operation = {};
    return operation;
  }

  void issue_remaining_operations(BlockRequest& request) {
    const uint32_t max_operation_count =
        kMaxOperationsPerRequest + (request.progress.has_large_parts ? kMaxLargePartCount : 0);
    while (request.progress.issued_length < request.length &&
           request.progress.operation_count < max_operation_count) {
      if (is_listed(request) && !skip_empty_extents(request)) return;
      if (request.type == RequestType::kQueryAllocation &&
          request.progress.issued_operation_count == request.max_examined_extent_count) {
        return;
      }
      ++request.progress.issued_operation_count;
      issue_operation(request);
    }
  }

  [[nodiscard]] bool is_listed(const BlockRequest& request) const {
    if (request.type == RequestType::kQueryAllocation) {
      return request.length >= min_listed_length_ || request.max_examined_extent_count == 0;
    }
    return request.length > kMaxRequestSize && request.length >= min_listed_length_;
  }

  // Returns whether `request` has reached an extent that may hold data.
  bool skip_empty_extents(BlockRequest& request) {
    ExtentCursor& cursor = cursors_[&request];
    const ExtentCursor::Step step = cursor.advance_request(request);
    if (step == ExtentCursor::Step::kListExtents) {
      ClientOperation& operation = allocate_operation(request);
      cursor.plan_listing(request, operation);
      router_.dispatch(operation);
    }
    return step == ExtentCursor::Step::kIssueOperation;
  }

  void issue_operation(BlockRequest& request) {
    ClientOperation& operation = allocate_operation(request);
    plan_operation(request, request.progress.issued_length, operation);
    request.progress.issued_length += operation.length;
    if (!operation.is_mutation() || try_assign_id(operation)) {
      router_.dispatch(operation);
    } else {
      record_probe("client.request_id_window_full");
      unnumbered_[request.volume.id].push_back(operation);
    }
  }

  void issue_flush(BlockRequest& request) {
    ClientOperation& operation = allocate_operation(request);
    plan_operation(request, 0, operation);
    operation.flush_scope = &(flush_scopes_[&request] = flush_tracker_.start_flush(
                                  request.volume.id, reactor_.get_time(), request.is_fua));
    router_.dispatch(operation);
  }

  bool try_assign_id(ClientOperation& operation) {
    operation.request_id = request_ids_.try_allocate_id(operation.request->volume.id);
    update_receipt(*operation.request, operation.request_id);
    return operation.request_id != 0;
  }

  // Returns whether all of `operations` have got their IDs.
  bool dispatch_unnumbered(OperationList& operations) {
    while (!operations.empty() && try_assign_id(operations.front())) {
      operations.pop_front_and_dispose([this](ClientOperation* next) { router_.dispatch(*next); });
    }
    return operations.empty();
  }

  void release_id(uint64_t request_id, VolumeId volume_id) {
    const bool is_window_free = request_ids_.mark_answered(request_id);
    auto [entry, end] = is_window_free ? std::pair(unnumbered_.begin(), unnumbered_.end())
                                       : unnumbered_.equal_range(volume_id);
    while (entry != end) {
      entry = dispatch_unnumbered(entry->second) ? unnumbered_.erase(entry) : std::next(entry);
    }
  }

  ClientOperation& split_operation(ClientOperation& operation, uint32_t length) override {
    ClientOperation& remainder = allocate_operation(*operation.request);
    remainder.request = operation.request;
    remainder.type = operation.type;
    remainder.offset = operation.offset + length;
    remainder.length = operation.length - length;
    operation.length = length;
    return remainder;
  }

  void handle_reply(ClientOperation& operation, IoStatus status,
                    const std::byte* payload) override {
    switch (status) {
      case IoStatus::kOk:
        if (operation.type == IoOperation::kListExtents) {
          cursors_.at(operation.request).handle_listing(payload);
        }
        if (const BlockIntegrity integrity = decode_reply_payload(operation, payload);
            integrity != BlockIntegrity::kIntact) {
          return handle_checksum_failure(operation, integrity);
        }
        return finish_operation(operation, operation.deferred_error);
      case IoStatus::kRetry:
        return router_.retry(operation);
      case IoStatus::kUnconfirmed:
        return handle_unconfirmed_write(operation);
      case IoStatus::kChecksumMismatch:
        return handle_checksum_failure(operation, BlockIntegrity::kChecksumMismatch);
      case IoStatus::kNoVolume:
      case IoStatus::kOutOfRange:
        return handle_volume_error(operation);
      case IoStatus::kSessionClosed:
        return finish_operation(operation, ESHUTDOWN);
      case IoStatus::kAccessDenied:
        return handle_denial(operation);
      case IoStatus::kNoSpace:
        return fail_operation(operation, ENOSPC);
      case IoStatus::kDataLost:
        return fail_operation(operation, EIO);
      case IoStatus::kInvalid:
      case IoStatus::kPending:
      case IoStatus::kReserved:
      case IoStatus::kNeedsReservation:
        break;
    }
    finish_operation(operation, EINVAL);
  }

  void handle_local_error(ClientOperation& operation, int error) override {
    finish_operation(operation, error);
  }

  void handle_unconfirmed_write(ClientOperation& operation) {
    if (operation.is_lookup) return finish_operation(operation, ENOENT);
    if (Router::is_writer_ended(operation)) return finish_operation(operation, ECANCELED);
    if (!router_.repeat_unconfirmed_write(operation) || !is_rule_enabled("retire_id_windows"))
      return;
    // Its writer may stay silent, and the watermark of its window cannot pass it.
    request_ids_.retire_window(operation.request_id);
    const auto entry = unnumbered_.find(operation.request->volume.id);
    if (entry != unnumbered_.end() && dispatch_unnumbered(entry->second)) unnumbered_.erase(entry);
  }

  // An earlier attempt of a write may still be in transit, and arrive after the cause of `error`
  // has ended.
  void fail_operation(ClientOperation& operation, uint8_t error) {
    const bool is_write = operation.type == IoOperation::kWrite ||
                          (operation.type == IoOperation::kTrim && error == ENOSPC);
    if (!is_write || operation.is_lookup || operation.attempt_count == 1 ||
        operation.deferred_error != 0 || !is_rule_enabled("client.cancel_failed_writes")) {
      return finish_operation(operation, error);
    }
    record_probe("client.write_cancelled");
    operation.deferred_error = error;
    update_receipt(*operation.request, WriteReceipt::kCancelling);
    router_.retry(operation);
  }

  void handle_checksum_failure(ClientOperation& operation, BlockIntegrity integrity) {
    record_probe("client.checksum_failure");
    ClientMetrics& metrics = router_.get_metrics();
    ++metrics.checksum_failure_count;
    metrics.last_failure_volume_id = operation.request->volume.id;
    metrics.last_failure_offset = operation.offset;
    // The sender has verified its blocks, so any other mismatch is damage in transit.
    if (integrity == BlockIntegrity::kMarkedDamaged &&
        ++operation.damaged_reply_count == kMaxDamagedReplyCount) {
      return finish_operation(operation, EIO);
    }
    router_.pause_datagrams();
    router_.retry(operation);
  }

  // The store's map is at least as new as the replier's. If the range is valid there, the caller
  // learned of the volume or of its growth from a map that the router had not adopted yet.
  void handle_volume_error(ClientOperation& operation) {
    BlockRequest request = *operation.request;
    const MapPointer map = store_.get_map();
    if (request.volume.cut_version != 0) {
      const bool has_snapshot =
          map->find_live_volume(request.volume.id) != nullptr &&
          has_cuts(map->get_cuts(request.volume.id), request.volume.cut_version,
                   request.volume.base_cut_version);
      return has_snapshot ? router_.retry(operation) : finish_operation(operation, ENODEV);
    }
    if (map->find_live_volume(request.volume.id) == nullptr)
      return finish_operation(operation, ENODEV);
    request.volume.size = 0;
    if (validate_request(request, store_)) return router_.retry(operation);
    finish_operation(operation, EINVAL);
  }

  // As for a volume error, the store's map may have a grant that the replier's did not.
  void handle_denial(ClientOperation& operation) {
    const MapPointer map = store_.get_map();
    const VolumeId volume_id = operation.request->volume.id;
    const Session* session = map->find_session(router_.get_session_id());
    const Host* host = session != nullptr ? map->find_host(session->host_id) : nullptr;
    if (host == nullptr) return finish_operation(operation, ESHUTDOWN);
    const Grant* grant = host->find_grant(volume_id);
    const MapVersion open_version =
        std::max(operation.request->volume.open_version, get_opening_version(session->id));
    if (grant != nullptr && (!operation.is_mutation() || grant->allows_writes(open_version)) &&
        (operation.request->volume.cut_version == 0 || grant->allows_snapshots)) {
      return router_.retry(operation);
    }
    finish_operation(operation, map->find_live_volume(volume_id) == nullptr ? ENODEV : EACCES);
  }

  void handle_session_close() override {
    unnumbered_.clear();
    limiter_.fail_requests(ESHUTDOWN);
    // Handlers cannot add operations any more, so the iteration stays valid.
    for (ClientOperation& operation : operations_) {
      if (operation.request != nullptr) finish_operation(operation, ESHUTDOWN);
    }
  }

  // The cluster fails only the first flush after a write was damaged, and that may be another
  // handle's, or one whose NBD client never got the reply. So each handle fails one of its own.
  int report_write_damage(const BlockRequest& flush, int error) {
    const MapPointer map = store_.get_map();
    const Volume* volume = map->find_volume(flush.volume.id);
    // An NBD client outlasts the session. A library's handle may be used with ever new queues.
    const MapVersion open_version =
        std::max(std::min(flush.volume.open_version, flush.volume.earlier_open_version),
                 is_library_ ? get_opening_version(router_.get_session_id()) : 0);
    if ((error != 0 && error != EIO) || volume == nullptr ||
        volume->damage_version <= std::max(open_version, flush.volume.reported_damage_version)) {
      return error;
    }
    MapVersion& reported_version =
        reported_damage_[{volume->id, flush.volume.open_version, flush.volume.handle_id}];
    return std::exchange(reported_version, volume->damage_version) == volume->damage_version ? error
                                                                                             : EIO;
  }

  void finish_operation(ClientOperation& operation, int error) {
    BlockRequest& request = *std::exchange(operation.request, nullptr);
    if (operation.is_mutation()) {
      flush_tracker_.record_write(request.volume.id, operation.offset, operation.length);
      // A closed session sends no further watermark, so a lookup still finds the outcome.
      if (!router_.is_session_closed()) update_receipt(request, get_final_state(error));
    } else if (operation.flush_scope != nullptr) {
      if (error == 0)
        flush_tracker_.finish_flush(*operation.flush_scope, operation.sent_map_version);
      flush_scopes_.erase(&request);
    }
    unused_.push_front(operation);
    if (operation.request_id != 0) release_id(operation.request_id, request.volume.id);

    BlockRequest::Progress& progress = request.progress;
    --progress.operation_count;
    if (progress.error == 0) progress.error = error;
    if (progress.error == 0) issue_remaining_operations(request);
    if (progress.operation_count != 0) return;
    cursors_.erase(&request);
    if (request.type == RequestType::kFlush && !operation.is_barrier) {
      progress.error = report_write_damage(request, progress.error);
    }
    request.handler->handle_completion(request, progress.error);
  }

  Reactor& reactor_;
  MapStore& store_;
  uint64_t min_listed_length_;
  bool is_library_;
  VolumeLimiter limiter_;
  std::map<VolumeId, Barrier> barriers_;
  // No write is left from before a loss that was accepted up to this map version.
  tsl::robin_map<VolumeId, MapVersion, IntegerHash> settled_versions_;
  // The Volume::damage_version for which a flush has failed, by the handle's id, open_version and
  // handle_id.
  std::map<std::tuple<VolumeId, MapVersion, uint64_t>, MapVersion> reported_damage_;
  std::map<const BlockRequest*, ExtentCursor> cursors_;
  std::deque<ClientOperation> operations_;  // Grows to the highest concurrency seen.
  OperationList unused_;
  std::map<VolumeId, OperationList> unnumbered_;  // Waiting for a request ID.
  std::map<const BlockRequest*, FlushScope> flush_scopes_;
  FlushTracker flush_tracker_;
  RequestIdAllocator request_ids_;
  Router router_;
};

Client::Client(Reactor& reactor, MapStore& store, Identity identity, SessionId session_id,
               const ClientOptions& options)
    : implementation_(std::make_unique<Implementation>(reactor, store, std::move(identity),
                                                       session_id, options)) {}

Client::~Client() = default;

Result<void> Client::submit(BlockRequest& request) { return implementation_->submit(request); }

RateLimitState Client::get_rate_limit_state(VolumeId volume_id) const {
  return implementation_->get_limiter().get_rate_limit_state(volume_id);
}

void Client::cancel_throttled_requests(const Writer& writer, bool keeps_reads) {
  implementation_->get_limiter().cancel_throttled_requests(writer, keeps_reads);
}

void Client::release_throttled_requests(const Writer& writer) {
  implementation_->get_limiter().release_throttled_requests(writer);
}

Router& Client::get_router() { return implementation_->get_router(); }

void Client::connect_all() { implementation_->get_router().connect_all(); }

bool Client::has_unanswered_pings() const {
  return implementation_->get_router().has_unanswered_pings();
}

SessionId Client::get_session_id() const { return implementation_->get_router().get_session_id(); }

MapVersion Client::get_map_version() const {
  return implementation_->get_router().get_map_version();
}

bool Client::is_session_closed() const { return implementation_->get_router().is_session_closed(); }

const ClientMetrics& Client::get_metrics() const {
  return implementation_->get_router().get_metrics();
}

}  // namespace symblock
