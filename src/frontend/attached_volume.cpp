#include "frontend/attached_volume.hpp"

#include <algorithm>
#include <utility>

#include "frontend/export_lookup.hpp"
#include "map/data_loss.hpp"
#include "map/map_check.hpp"

namespace symblock {
namespace {

// A process whose connection ended with its session got no error for its writes, and repeats them.
Result<void> check_grant_of_predecessors(const ClusterMap& map, const Attachment& attachment) {
  const Host* host = map.find_host(attachment.host_id);
  const Grant* grant = host != nullptr ? host->find_grant(attachment.volume_id) : nullptr;
  if (grant == nullptr || !attachment.is_writable) return {};
  // Unlike list_predecessors, this includes the attachments of a deleted host.
  for (const Attachment* predecessor : list_attachments(map, attachment.volume_id)) {
    if (predecessor->export_name == attachment.export_name && predecessor->is_writable &&
        !predecessor->is_dropped && !grant->allows_writes(predecessor->since_version) &&
        map.find_session(predecessor->session_id) == nullptr &&
        compare_clients(*predecessor, attachment) == ClientMatch::kCertain) {
      return make_error(
          EACCES, "this process opened volume {:?} before its host lost write access to it; {}",
          attachment.export_name, describe_detachment(map, *predecessor));
    }
  }
  return {};
}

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
           .process_id = target_.process_id,
           .process_namespace = session_.context.options.process_namespace})) {}

bool AttachedVolume::is_open_pending() const {
  return session_.attachments.is_open_pending(attachment_id_);
}

// Only a committed attachment shows that the name is current, and keeps it from being reused.
Result<Attachment> AttachedVolume::finish_open() {
  const MapPointer map = session_.context.store.get_map();
  const Attachment* attachment = map->find_attachment(attachment_id_);
  if (const auto checked = check_attachment(*map, attachment); !checked) {
    return tl::unexpected(checked.error());
  }
  VolumeHandle& volume = target_.volume;
  volume.handle_id = attachment_id_;
  // A client that reconnects has had the volume open since its previous connection.
  volume.earlier_open_version = get_open_version(find_first_attachment(*map, *attachment));
  open_volume_ =
      cluster_.get_open_volume_reporter().add_open_volume(volume.id, volume.earlier_open_version);
  is_open_ = true;
  return *attachment;
}

// The name may have passed to another volume before the attachment reserved it.
Result<void> AttachedVolume::check_attachment(const ClusterMap& map,
                                              const Attachment* attachment) const {
  const auto volume = find_export({map, cluster_.get_host_name()}, target_.export_name);
  if (!volume) return tl::unexpected(volume.error());
  if ((*volume)->id != target_.volume.id) {
    return make_error(ENOENT, "name {:?} passed to another volume during the handshake",
                      target_.export_name);
  }
  if (attachment == nullptr) {
    return make_error(ENOSPC,
                      "cannot attach volume {:?}: its grant has just changed, or there are {} "
                      "attachments, or {} of this host; 'symblock volume detach' erases "
                      "interrupted ones",
                      target_.export_name, kMaxAttachmentCount, kMaxHostAttachmentCount);
  }
  // An open attachment counts too, because its server may not have noticed that it has ended.
  const Attachment& first = find_first_attachment(map, *attachment);
  if (!is_opened_before_recovery(**volume, get_open_version(first))) {
    return check_grant_of_predecessors(map, *attachment);
  }
  return make_error(
      EACCES,
      "a loss of volume {:?} was accepted since a client opened it that may be this one; {}",
      target_.export_name, describe_detachment(map, first));
}

Result<void> AttachedVolume::submit(FrontEndRequest& request) {
  request.volume = target_.volume;
  request.handler = this;
  return session_.client.submit(request).map([this] { ++unfinished_count_; });
}

void AttachedVolume::handle_completion(BlockRequest& request, int error) {
  const Duration latency =
      session_.context.reactor.get_time() - static_cast<FrontEndRequest&>(request).start_time;
  metrics_.record_request(
      request.type != RequestType::kRead && request.type != RequestType::kQueryAllocation,
      latency / std::chrono::microseconds(1));
  if (error != 0 && error != ECANCELED) ++metrics_.error_count;
  // The handler may close the connection, which must not count as drained during the call.
  handler_->handle_completion(request, error);
  --unfinished_count_;
}

AttachedVolume::Status AttachedVolume::get_status() const {
  const MapPointer map = session_.context.store.get_map();
  const Volume* volume = map->find_volume(target_.volume.id);
  if (volume == nullptr) return {};
  const VolumeAccess granted_access =
      VolumeView(*map, cluster_.get_host_name()).get_access(volume->id);
  const Host* host = map->find_host(cluster_.get_host_name());
  const Grant* grant = host != nullptr ? host->find_grant(volume->id) : nullptr;
  // A grant that was given back does not make this attachment writable again.
  const bool can_write = target_.is_writable &&
                         (grant == nullptr || grant->allows_writes(target_.volume.open_version));
  return {.size = volume->size,
          .access = can_write ? granted_access : std::min(granted_access, VolumeAccess::kReadOnly)};
}

bool AttachedVolume::has_process_exited() const {
  return target_.process_id != 0 && session_.context.options.has_process_exited(target_.process_id);
}

void AttachedVolume::record_orphan() {
  target_.process_id = 0;
  session_.attachments.record_orphan(attachment_id_);
}

void AttachedVolume::close(CloseReason reason) {
  SYMBLOCK_CHECK(is_drained());
  open_volume_.reset();
  AttachmentRecorder& attachments = session_.attachments;
  if (!is_open_) return attachments.record_close(attachment_id_);
  if (reason == CloseReason::kInterrupted) {
    return attachments.record_interruption(attachment_id_, target_.process_id);
  }
  attachments.record_disconnection(attachment_id_, target_.process_id);
}

}  // namespace symblock
