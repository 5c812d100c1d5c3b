#include "frontend/attached_volume.hpp"

#include <algorithm>
#include <utility>

#include "base/test_hooks.hpp"
#include "frontend/export_lookup.hpp"
#include "map/map_check.hpp"
#include "map/pinned_name.hpp"
#include "map/snapshot_table.hpp"

namespace symblock {
namespace {

// The replies to the pings are the writer's first evidence. A shard that takes longer challenges
// the first write instead.
constexpr Duration kMaxPingWait = std::chrono::milliseconds(50);

}  // namespace

AttachedVolume::AttachedVolume(ClusterAccess& cluster, RequestMetrics& metrics, Target target)
    : cluster_(cluster),
      session_(*cluster.get_session()),
      metrics_(metrics),
      target_(std::move(target)),
      attachment_id_(session_.attachments.record_open(
          {.volume_id = target_.volume.id,
           .export_name = target_.export_name,
           .is_writable = target_.is_writable,
           .cut_version = target_.volume.cut_version,
           .finished_version = target_.is_ordered ? ConnectionOrder::kInitialFinishedVersion : 0,
           .retentions = std::vector<SessionRetention>(target_.retains_session ? 1 : 0)})),
      is_pinned_(is_pinned_name(target_.export_name)),
      ping_deadline_(session_.context.reactor.get_time() + kMaxPingWait) {
  if (target_.is_writable) session_.client.connect_all();
  if (awaits_durability()) request_durability();
}

bool AttachedVolume::awaits_durability() const {
  const VolumeHandle& volume = target_.volume;
  if (volume.cut_version == 0 || !*flush_result_) return false;
  const MapPointer map = session_.context.store.get_map();
  return find_cut(map->get_cuts(volume.id), volume.cut_version) != nullptr &&
         !is_snapshot_durable(*map, volume.id, volume.cut_version);
}

// The map shows the end of the flush. A request that waited for it would be sent to one controller
// after another.
void AttachedVolume::request_durability() {
  const MapPointer map = session_.context.store.get_map();
  const VolumeSnapshot entry = find_snapshot(*map, target_.volume.id, target_.volume.cut_version);
  if (entry.snapshot == nullptr || entry.volume->flush_version >= entry.snapshot->close_version) {
    return;
  }
  session_.context.submit_request({.operation = AdminOperation::kFlushSnapshots,
                                   .names = {entry.get_name()},
                                   .ids = {entry.snapshot->id},
                                   .returns_at_commit = true},
                                  [result = flush_result_](const Result<AdminReply>& reply) {
                                    if (!reply) *result = tl::unexpected(reply.error());
                                  });
}

bool AttachedVolume::is_open_pending() const {
  return session_.attachments.is_pending(attachment_id_) || awaits_durability() ||
         (target_.is_writable && session_.context.reactor.get_time() < ping_deadline_ &&
          session_.client.has_unanswered_pings());
}

// Only a committed attachment shows that the name is current, and keeps it from being reused.
Result<void> AttachedVolume::finish_open() {
  if (!*flush_result_) return *flush_result_;
  const MapPointer map = session_.context.store.get_map();
  const Attachment* attachment = map->find_attachment(attachment_id_);
  const Result<MapVersion> open_version =
      check_name(*map, attachment).and_then([&] { return check_attachment(*map, *attachment); });
  if (!open_version) return tl::unexpected(open_version.error());
  VolumeHandle& volume = target_.volume;
  volume.handle_id = attachment_id_;
  // A client that reconnects has had the volume open since its previous connection.
  volume.earlier_open_version = *open_version;
  open_volume_ = cluster_.get_open_volume_reporter().add_open_volume(get_reported_id(),
                                                                     volume.earlier_open_version);
  is_open_ = true;
  return {};
}

// The name may have passed to another volume before the attachment reserved it.
Result<void> AttachedVolume::check_name(const ClusterMap& map, const Attachment* attachment) const {
  const auto volume = find_export({map, cluster_.get_host_name()}, target_.export_name);
  if (!volume) return tl::unexpected(volume.error());
  if (volume->get_snapshot_volume_id() != get_reported_id()) {
    return make_error(ENOENT, "name {:?} passed to another volume during the handshake",
                      target_.export_name);
  }
  if (attachment == nullptr) {
    return make_error(ENOSPC,
                      "cannot attach volume {:?}: its grant has just changed, or there are {} "
                      "attachments, or {} of this host; 'symblock volume detach' erases "
                      "interrupted ones, and with --deleted those of all deleted volumes",
                      target_.export_name, kMaxAttachmentCount, kMaxHostAttachmentCount);
  }
  return {};
}

bool AttachedVolume::prepare_write() {
  if (!is_pinned_) return true;
  if (!std::exchange(has_prepared_write_, true) && is_rule_enabled("frontend.supersede_writers")) {
    const MapPointer map = session_.context.store.get_map();
    const Attachment* attachment = map->find_attachment(attachment_id_);
    if (attachment != nullptr && !list_older_writers(*map, *attachment).empty()) {
      session_.attachments.record_first_write(attachment_id_);
    }
  }
  return is_first_write_recorded() && have_superseded_writers_stopped();
}

// A server with an older map still submits their writes, and a home challenges only conflicts.
bool AttachedVolume::have_superseded_writers_stopped() {
  if (supersession_deadline_ == Timestamp::min()) return true;
  const Timestamp now = session_.context.reactor.get_time();
  const Duration timeout = session_.context.options.sibling_server_timeout;
  if (!supersession_deadline_) supersession_deadline_ = now + timeout;
  const MapPointer map = session_.context.store.get_map();
  const Attachment* own = map->find_attachment(attachment_id_);
  bool may_write =
      own != nullptr && !own->is_superseded && is_rule_enabled("frontend.await_superseded_writers");
  if (may_write && std::exchange(supersession_check_version_, map->version) != map->version) {
    may_write = false;
    for (const Attachment* other : list_attachments(*map, own->volume_id)) {
      if (!other->is_superseded || other->finished_version == 0 ||
          other->first_version != own->first_version || is_interrupted(*map, *other)) {
        continue;
      }
      may_write = true;
      if (other->report_version <= supersession_report_version_) continue;
      supersession_report_version_ = other->report_version;
      supersession_deadline_ = now + timeout;
    }
  }
  if (may_write && now < *supersession_deadline_) return false;
  supersession_deadline_ = Timestamp::min();
  return true;
}

bool AttachedVolume::record_guest() {
  if (!std::exchange(has_prepared_write_, true)) {
    session_.attachments.record_first_write(attachment_id_);
  }
  return is_first_write_recorded();
}

NewestGuest AttachedVolume::get_newest_guest() const {
  const MapPointer map = session_.context.store.get_map();
  const Volume* volume = map->find_volume(target_.volume.id);
  return volume != nullptr ? volume->newest_guest : NewestGuest();
}

bool AttachedVolume::supports_lookups() const {
  return session_.context.store.get_map()->settings.cluster_version >= kClusterVersion5;
}

void AttachedVolume::update_retentions(AttachmentId resolved_id) {
  const MapPointer map = session_.context.store.get_map();
  const Attachment* attachment = map->find_attachment(attachment_id_);
  if (attachment == nullptr || !target_.retains_session) return;
  if (resolved_id != 0 || attachment->retentions.empty()) {
    session_.attachments.record_retention_change({attachment_id_, resolved_id});
  }
}

bool AttachedVolume::is_first_write_recorded() {
  if (session_.attachments.is_pending(attachment_id_)) return false;
  // The write takes that version to its home, whose challenge takes it to an older connection.
  if (write_version_ == 0) write_version_ = session_.context.store.get_map()->version;
  return session_.client.get_map_version() >= write_version_;
}

bool AttachedVolume::is_superseded() const {
  if (!is_pinned_) return false;
  const MapPointer map = session_.context.store.get_map();
  const Attachment* attachment = map->find_attachment(attachment_id_);
  return attachment != nullptr && attachment->is_superseded;
}

void AttachedVolume::create_writer(Handler& handler) {
  handler_ = &handler;
  writer_.emplace(session_.client, handler);
}

void AttachedVolume::confirm_probe() {
  if (is_superseded()) return writer_->end();
  writer_->confirm_probe();
}

Result<void> AttachedVolume::submit(FrontEndRequest& request, MapVersion base_cut_version) {
  if ((request.type == RequestType::kWrite || request.type == RequestType::kTrim) &&
      is_superseded()) {
    return make_error(EACCES, "a newer connection to {:?} has begun to write", target_.export_name);
  }
  request.volume = target_.volume;
  request.volume.base_cut_version = base_cut_version;
  request.handler = this;
  request.writer = is_rule_enabled("frontend.writer_per_connection") ? &*writer_ : nullptr;
  return session_.client.submit(request).map([this] { ++unfinished_count_; });
}

void AttachedVolume::handle_completion(BlockRequest& request, int error) {
  if (error == ECANCELED && is_superseded()) error = EACCES;
  record_completion(metrics_, static_cast<FrontEndRequest&>(request), error,
                    session_.context.reactor.get_time());
  // The handler may close the connection, which must not count as drained during the call.
  handler_->handle_completion(request, error);
  --unfinished_count_;
}

AttachedVolume::Status AttachedVolume::get_status() const {
  const MapPointer map = session_.context.store.get_map();
  const Volume* volume = map->find_live_volume(target_.volume.id);
  if (volume == nullptr) return {};
  const VolumeView view(*map, cluster_.get_host_name());
  if (const MapVersion cut_version = target_.volume.cut_version; cut_version != 0) {
    if (find_cut(map->get_cuts(volume->id), cut_version) == nullptr) return {};
    return {target_.volume.size,
            std::min(view.get_snapshot_access(volume->id), VolumeAccess::kReadOnly)};
  }
  const VolumeAccess granted_access = view.get_access(volume->id);
  const Host* host = map->find_host(cluster_.get_host_name());
  const Grant* grant = host != nullptr ? host->find_grant(volume->id) : nullptr;
  // A grant that was given back does not make this attachment writable again.
  const bool can_write = target_.is_writable &&
                         (grant == nullptr || grant->allows_writes(target_.volume.open_version));
  return {.size = volume->size,
          .access = can_write ? granted_access : std::min(granted_access, VolumeAccess::kReadOnly)};
}

void AttachedVolume::handle_supersession() {
  writer_->end();
  session_.client.cancel_throttled_requests(*writer_, /*keeps_reads=*/true);
}

void AttachedVolume::handle_disconnect_request() {
  has_disconnect_request_ = true;
  release_throttled_requests();
}

void AttachedVolume::handle_disconnection() {
  open_volume_.reset();
  if (!writer_) return;
  writer_->end();
  if (!has_disconnect_request_) session_.client.cancel_throttled_requests(*writer_);
}

void AttachedVolume::close(CloseReason reason) {
  SYMBLOCK_CHECK(is_drained());
  open_volume_.reset();
  AttachmentRecorder& attachments = session_.attachments;
  if (is_open_ && reason == CloseReason::kInterrupted) {
    attachments.record_interruption(attachment_id_);
  } else {
    attachments.record_close(attachment_id_);
  }
}

}  // namespace symblock
