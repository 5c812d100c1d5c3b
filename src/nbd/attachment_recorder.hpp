// Records one session's connections in the map, in order and in batches.
#pragma once

#include <deque>
#include <set>

#include "nbd/session_context.hpp"

namespace symblock::nbd {

class AttachmentRecorder {
 public:
  explicit AttachmentRecorder(const SessionContext& context) : context_(context) {}

  // Assigns the attachment its ID, and returns that.
  AttachmentId record_open(Attachment attachment);
  // Once this is false, the store's map has the attachment, unless the cluster has refused it.
  [[nodiscard]] bool is_open_pending(AttachmentId id) const { return pending_ids_.contains(id); }
  // Erases an interrupted attachment whose client has returned as attachment `id`, or has exited.
  void record_reconnection(AttachmentId id);
  void record_close(AttachmentId id, bool is_interrupted);

  // Also repeats an update that failed, so call it periodically.
  void send_update();

 private:
  struct Batch {
    AttachmentUpdate update;
    size_t event_count = 0;
    bool is_sent = false;
  };

  AttachmentUpdate& add_event();
  void handle_reply(const Result<AdminReply>& reply);

  const SessionContext& context_;
  std::deque<Batch> batches_;
  std::set<AttachmentId> pending_ids_;
  bool is_sending_ = false;
};

}  // namespace symblock::nbd
