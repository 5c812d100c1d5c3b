// Holds the writes of one session's new connections until no other server can apply a write that
// their clients sent before they connected. Timeouts only decide when a session is closed.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "nbd/attachment_recorder.hpp"
#include "nbd/session_context.hpp"
#include "nbd/write_order.hpp"

namespace symblock::nbd {

class BarrierRequester {
 public:
  BarrierRequester(const SessionContext& context, AttachmentRecorder& recorder)
      : context_(context), recorder_(recorder) {}

  // `attach_version` is as for WriteOrder::create.
  void start_barrier(AttachmentId id, VolumeId volume_id, MapVersion attach_version,
                     const std::shared_ptr<WriteOrder>& order);
  void cancel_barrier(AttachmentId id) { waits_.erase(id); }

  void handle_reply(const BarrierMessage& reply);
  void handle_map();
  // Call it once per NbdOptions::check_interval.
  void handle_tick();

 private:
  struct Wait {
    BarrierMessage request;
    std::weak_ptr<WriteOrder> order;
    Barrier barrier;
    std::set<SessionId> selected_ids;
    // The selected sessions that may still write, each with the time since its last reply.
    std::map<SessionId, Duration> silent_times;
  };

  // Returns whether it has added a session.
  bool select_sessions(const ClusterMap& map, Wait& wait) const;
  void send_requests(const ClusterMap& map, const Wait& wait) const;
  // Returns whether the wait has ended.
  bool advance_wait(const MapPointer& map, Wait& wait);
  void close_sessions(MapPointer map, std::vector<SessionId> ids);
  [[nodiscard]] bool has_close_taken_effect(SessionId id) const;

  const SessionContext& context_;
  AttachmentRecorder& recorder_;
  std::map<AttachmentId, Wait> waits_;
  MapPointer fenced_map_;  // No write of a session that it has closed can take effect.
  bool is_closing_ = false;
};

}  // namespace symblock::nbd
