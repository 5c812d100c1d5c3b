#include "frontend/attachment_recorder.hpp"

#include <algorithm>

namespace symblock {
namespace {

// Keeps an update within the limit of a host's admin request.
constexpr size_t kMaxBatchEventCount = 32;
// Otherwise the events would be quadratic in the connections of one process.
constexpr size_t kMaxPredecessorCount = 16;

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

void AttachmentRecorder::record_reconnection(
    AttachmentId id, const std::function<bool(SessionId)>& is_session_final) {
  const MapPointer map = context_.store.get_map();
  const Attachment* attachment = map->find_attachment(id);
  if (attachment == nullptr) return;
  const FrontEndOptions& options = context_.options;
  size_t count = 0;
  // A reconnection replaces only its first predecessor, so the dropped ones come last.
  std::vector<const Attachment*> predecessors = list_predecessors(*map, *attachment);
  std::ranges::stable_sort(predecessors, {}, &Attachment::is_dropped);
  for (const Attachment* other : predecessors) {
    if (other->is_writable && !other->is_dropped && !is_session_final(other->session_id)) continue;
    const bool has_exited = is_process_known(*other) &&
                            other->process_namespace == options.process_namespace &&
                            options.has_process_exited(other->process_id);
    // An unknown client leaves a known one's attachment undropped, for the check of its grant.
    const bool is_settled =
        compare_clients(*other, *attachment) == ClientMatch::kDifferent ||
        (is_process_known(*other) ? !is_process_known(*attachment) : other->is_dropped);
    if (is_settled && !has_exited) continue;
    add_event().reconnections.push_back({id, other->id, has_exited});
    if (!has_exited && compare_clients(*other, *attachment) == ClientMatch::kCertain) {
      successor_ids_.insert(id);
    }
    if (++count == kMaxPredecessorCount) break;
  }
  send_update();
}

void AttachmentRecorder::record_orphan(AttachmentId id) {
  add_event().orphaned_ids.push_back(id);
  send_update();
}

void AttachmentRecorder::record_interruption(AttachmentId id, uint32_t process_id) {
  successor_ids_.erase(id);
  if (process_id != 0) interrupted_process_ids_.emplace(id, process_id);
  add_event().interrupted_ids.push_back(id);
  send_update();
}

void AttachmentRecorder::record_disconnection(AttachmentId id, uint32_t process_id) {
  if (successor_ids_.erase(id) != 0 && process_id != 0) return record_interruption(id, process_id);
  record_close(id);
}

void AttachmentRecorder::record_close(AttachmentId id) {
  add_event().closed_ids.push_back(id);
  send_update();
}

void AttachmentRecorder::handle_tick() {
  std::erase_if(interrupted_process_ids_, [this](const auto& entry) {
    if (context_.store.get_map()->find_attachment(entry.first) == nullptr) return true;
    if (!context_.options.has_process_exited(entry.second)) return false;
    record_close(entry.first);
    return true;
  });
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
  if (!reply) return;  // An update is idempotent, and the next tick repeats it.
  const AttachmentUpdate& update = batches_.front().update;
  for (const Attachment& attachment : update.opened) pending_ids_.erase(attachment.id);
  batches_.pop_front();
  send_update();
}

}  // namespace symblock
