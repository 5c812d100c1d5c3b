// Records one session's connections in the map, in order and in batches.
#pragma once

#include <deque>
#include <set>

#include "frontend/session_context.hpp"

namespace symblock {

class AttachmentRecorder {
 public:
  explicit AttachmentRecorder(const SessionContext& context) : context_(context) {}

  // Assigns the attachment its ID, and returns that.
  AttachmentId record_open(Attachment attachment);
  // With a pinned name, it supersedes that name's older attachments. Otherwise it becomes the
  // volume's newest guest.
  void record_first_write(AttachmentId id);
  // Once this is false, the store's map has the outcome of the two calls above.
  [[nodiscard]] bool is_pending(AttachmentId id) const { return pending_ids_.contains(id); }
  void record_progress(WriteProgress progress);
  void record_retention_change(RetentionChange change);
  void record_interruption(AttachmentId id);
  void record_close(AttachmentId id);

  // Whether a call of record_progress has not been committed yet.
  [[nodiscard]] bool has_pending_progress(AttachmentId id) const;

  // Call it once per FrontEndOptions::check_interval.
  void handle_tick() { send_update(); }

 private:
  struct Batch {
    AttachmentUpdate update;
    size_t event_count = 0;
    bool is_sent = false;
  };

  AttachmentUpdate& add_event();
  void send_update();
  void handle_reply(const Result<AdminReply>& reply);

  const SessionContext& context_;
  std::deque<Batch> batches_;
  std::set<AttachmentId> pending_ids_;
  bool is_sending_ = false;
};

}  // namespace symblock
