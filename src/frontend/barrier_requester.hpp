// Holds the writes of one session's new connections until no other server can apply a write that
// their clients sent before they connected, and announces later writes to those servers. Timeouts
// only decide when a session is closed.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "frontend/session_context.hpp"
#include "frontend/write_order.hpp"

namespace symblock {

class BarrierRequester {
 public:
  BarrierRequester(const SessionContext& context, WriteOrder::Registry& write_orders);
  ~BarrierRequester();

  void start_barrier(const Attachment& attachment, const std::shared_ptr<WriteOrder>& order);
  // Whether the same client may have a writable connection to the volume on another server, or
  // unfinished writes of a closed session.
  [[nodiscard]] bool has_remote_siblings(VolumeId volume_id);
  // Holds `barrier` until all of those have answered `request`. A connection has one wait at a
  // time.
  void announce_writes(BarrierMessage request, Barrier barrier);
  void cancel_barrier(AttachmentId id) { waits_.erase(id); }

  void handle_reply(const BarrierMessage& reply);
  void handle_map();
  // Call it once per FrontEndOptions::check_interval.
  void handle_tick();

 private:
  struct VolumeFence {
    // No session that was closed in this version can still write the volume.
    MapVersion version = 0;
    decltype(ClusterMap::sessions) open_sessions;
    bool is_pending = false;
  };

  struct Wait {
    BarrierMessage request;
    std::weak_ptr<WriteOrder> order;  // Not set for an announcement.
    Barrier barrier;
    // The sessions that may still write, each with the time since its last reply.
    std::map<SessionId, Duration> silent_times;
  };

  void update_selection(const ClusterMap& map);
  // Returns the sessions of the volume's remote siblings.
  const std::set<SessionId>& select_sessions(const ClusterMap& map, VolumeId volume_id);
  void start_wait(Wait wait);
  void send_requests(const ClusterMap& map, const Wait& wait) const;
  // Returns whether the wait has ended.
  bool advance_wait(const MapPointer& map, Wait& wait);
  void fetch_map();
  void fence_volume(MapPointer map, VolumeId volume_id);
  void fence_predecessors();
  [[nodiscard]] bool has_close_taken_effect(SessionId id, VolumeId volume_id) const;

  const SessionContext& context_;
  WriteOrder::Registry& write_orders_;
  std::map<AttachmentId, Wait> waits_;
  // The results of update_selection, and the tables that they were computed from.
  std::map<VolumeId, std::set<SessionId>> sibling_sessions_;
  std::set<VolumeId> writable_volume_ids_;  // Of this session's attachments.
  decltype(ClusterMap::attachments) selected_attachments_;
  decltype(ClusterMap::sessions) selected_sessions_;
  std::map<VolumeId, VolumeFence> volume_fences_;
  bool are_predecessors_fenced_ = false;
  bool is_closing_ = false;
  bool is_fetching_ = false;
  bool has_fetched_ = false;  // Since the last tick.
};

}  // namespace symblock
