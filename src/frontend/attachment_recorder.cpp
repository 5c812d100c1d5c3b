#include "frontend/attachment_recorder.hpp"

#include <algorithm>
#include <utility>

namespace symblock {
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

void AttachmentRecorder::record_first_write(AttachmentId id) {
  pending_ids_.insert(id);
  add_event().writing_ids.push_back(id);
  send_update();
}

void AttachmentRecorder::record_progress(WriteProgress progress) {
  // Outdated reports must not accumulate while the host's updates are refused.
  if (!batches_.empty() && !batches_.back().is_sent) {
    Batch& batch = batches_.back();
    batch.event_count -= std::erase_if(batch.update.progress, [&](const WriteProgress& older) {
      return older.id == progress.id && older.finished_version != 0 &&
             older.finished_version <= progress.finished_version;
    });
  }
  add_event().progress.push_back(progress);
  send_update();
}

void AttachmentRecorder::record_retention_change(RetentionChange change) {
  add_event().retention_changes.push_back(change);
  send_update();
}

bool AttachmentRecorder::has_pending_progress(AttachmentId id) const {
  return std::ranges::any_of(batches_, [id](const Batch& batch) {
    return std::ranges::count(batch.update.progress, id, &WriteProgress::id) != 0;
  });
}

void AttachmentRecorder::record_interruption(AttachmentId id) {
  add_event().interrupted_ids.push_back(id);
  send_update();
}

void AttachmentRecorder::record_close(AttachmentId id) {
  add_event().closed_ids.push_back(id);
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
  for (const AttachmentId id : update.writing_ids) pending_ids_.erase(id);
  batches_.pop_front();
  send_update();
}

}  // namespace symblock
