// Records one session's connections in the map, in order and in batches.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "frontend/session_context.hpp"

namespace symblock {

class AttachmentRecorder {
 public:
  explicit AttachmentRecorder(const SessionContext& context) : context_(context) {}

  // Assigns the attachment its ID, and returns that.
  AttachmentId record_open(Attachment attachment);
  // Once this is false, the store's map has the attachment, unless the cluster has refused it.
  [[nodiscard]] bool is_open_pending(AttachmentId id) const { return pending_ids_.contains(id); }
  // Settles the predecessors of attachment `id`. `is_session_final` says whether no write of a
  // closed session can still take effect.
  void record_reconnection(AttachmentId id, const std::function<bool(SessionId)>& is_session_final);
  // The client can no longer be identified, because its connection has outlived its process.
  void record_orphan(AttachmentId id);
  // Keeps the attachment until `process_id` has exited, or for good if that is 0.
  void record_interruption(AttachmentId id, uint32_t process_id);
  // After an announced disconnection, by which only one client of the process has detached.
  void record_disconnection(AttachmentId id, uint32_t process_id);
  void record_close(AttachmentId id);

  // Call it once per FrontEndOptions::check_interval.
  void handle_tick();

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
  // Each has replaced an interrupted attachment, which may be another client's in its process.
  std::set<AttachmentId> successor_ids_;
  std::map<AttachmentId, uint32_t> interrupted_process_ids_;
  bool is_sending_ = false;
};

}  // namespace symblock
