#include "nbd/attachment_recorder.hpp"

#include <cerrno>
#include <optional>

namespace symblock::nbd {
namespace {

// Keeps an update within the limit of a host's admin request.
constexpr size_t kMaxBatchEventCount = 32;

}  // namespace

AttachmentUpdate& AttachmentRecorder::add_event() {
  if (batches_.empty() || batches_.back().is_sent ||
      batches_.back().event_count == kMaxBatchEventCount) {
    batches_.emplace_back();
  }
  ++batches_.back().event_count;
  return batches_.back().update;
}

AttachmentId AttachmentRecorder::record_open(Attachment attachment) {
  const AttachmentId id = context_.reactor.generate_random() | 1;
  attachment.id = id;
  pending_ids_.insert(id);
  add_event().opened.push_back(std::move(attachment));
  send_update();
  return id;
}

void AttachmentRecorder::record_reconnection(AttachmentId id) {
  const MapPointer map = context_.store.get_map();
  const Attachment* attachment = map->find_attachment(id);
  if (attachment == nullptr) return;
  const auto& has_exited = context_.options.has_process_exited;
  std::optional<uint32_t> process_id;
  for (const Attachment* predecessor : list_predecessors(*map, *attachment)) {
    if (predecessor->process_id == attachment->process_id ||
        (!process_id && attachment->process_id != 0 && predecessor->process_id != 0 && has_exited &&
         has_exited(predecessor->process_id))) {
      process_id = predecessor->process_id;
    }
  }
  if (!process_id) return;
  add_event().reconnections.push_back({id, *process_id});
  send_update();
}

void AttachmentRecorder::record_close(AttachmentId id, bool is_interrupted) {
  AttachmentUpdate& update = add_event();
  (is_interrupted ? update.interrupted_ids : update.closed_ids).push_back(id);
  send_update();
}

void AttachmentRecorder::send_update() {
  if (batches_.empty() || std::exchange(is_sending_, true)) return;
  batches_.front().is_sent = true;
  context_.submit_request({.operation = AdminOperation::kUpdateAttachments,
                           .ids = {context_.session.id},
                           .attachments = batches_.front().update},
                          [this](const Result<AdminReply>& reply) { handle_reply(reply); });
}

void AttachmentRecorder::handle_reply(const Result<AdminReply>& reply) {
  is_sending_ = false;
  AttachmentUpdate& update = batches_.front().update;
  if (!reply) {
    // The update may have been applied, and only its reconnections are not idempotent.
    if (reply.error().code == ESTALE) update.reconnections.clear();
    return;
  }
  for (const Attachment& attachment : update.opened) pending_ids_.erase(attachment.id);
  batches_.pop_front();
  send_update();
}

}  // namespace symblock::nbd
