// Holds the writes of a new NBD connection until its older siblings have finished the writes that
// their machines had received (docs/nbd.md, "Write order"). A client may have abandoned those, and
// left their socket open.
//
// The servers communicate only through the map. The new attachment asks the older ones' sessions
// for a barrier, and each answers with Attachment::finished_version. A timeout keeps the order of
// overlapping writes: it closes the older connection or its session first.
//
// A superseded connection of a pinned name sets its finished_version to 0 after its last write,
// and repeats its report until then.
#pragma once

#include <boost/intrusive/list.hpp>

#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "frontend/attachment_recorder.hpp"

namespace symblock {

// Belongs to one session.
class ConnectionOrder {
 public:
  // The Attachment::finished_version before the first report. It precedes every attachment.
  static constexpr MapVersion kInitialFinishedVersion = 1;
  // The version of a superseded connection's last barrier, after which it has no writes.
  static constexpr MapVersion kLastBarrierVersion = std::numeric_limits<MapVersion>::max();

  // A writable connection. Once the session has closed, it may only be destroyed.
  class Member : public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    // The store's map has the attachment.
    Member(ConnectionOrder& order, AttachmentId attachment_id);

    // `handler` runs for each newer sibling's version. It must pass that to finish_barrier later,
    // once all writes that the machine has received by now have finished. Without a handler, the
    // connection has no writes.
    void set_barrier_handler(std::function<void(MapVersion)> handler) {
      handle_barrier_ = std::move(handler);
    }
    void finish_barrier(MapVersion version);
    // All requests have finished, and no other will start.
    void leave();

    [[nodiscard]] bool is_blocked() const { return is_blocked_; }
    // Returns is_blocked. A server's silence counts only once it holds up a write.
    bool hold_write() { return has_held_write_ = is_blocked_; }
    [[nodiscard]] bool has_had_siblings() const { return has_had_siblings_; }

   private:
    friend ConnectionOrder;

    struct AwaitedSession {
      MapVersion report_version = 0;
      Duration silent_time{};
    };

    void stop_waiting();

    ConnectionOrder& order_;
    const Attachment attachment_;
    std::function<void(MapVersion)> handle_barrier_;
    MapVersion requested_version_;  // Of the newest barrier.
    MapVersion finished_version_;
    Timestamp report_time_{};  // Of the last barrier's start, or of the last report since.
    std::map<SessionId, AwaitedSession> awaited_sessions_;
    std::set<SessionId> closed_session_ids_;  // Those of siblings, until they are fenced.
    bool is_blocked_ = true;
    bool has_held_write_ = false;
    bool has_had_siblings_ = false;
  };

  ConnectionOrder(const SessionContext& context, AttachmentRecorder& recorder);

  // Call it once per FrontEndOptions::check_interval.
  void handle_tick();

 private:
  struct VolumeConnections {
    std::vector<Member*> members;
    std::vector<const Attachment*> attachments;  // The writable ones, except for dropped ones.
  };

  struct Report {
    WriteProgress progress;
    Timestamp time{};
  };

  // A request that returns once the closed sessions of `map` can no longer write.
  struct Fence {
    MapVersion version = 0;
    decltype(ClusterMap::sessions) open_sessions;
  };

  void handle_map();
  void schedule_update();
  void update_members();
  void start_barriers(const ClusterMap& map, const VolumeConnections& connections);
  void report_progress(const ClusterMap& map, const VolumeConnections& connections);
  void report_superseded_members();
  void update_wait(const ClusterMap& map, const VolumeConnections& connections, Member& member);
  [[nodiscard]] bool is_fenced(SessionId id) const;
  void start_fence(const ClusterMap& map);
  void finish_fence(uint64_t fence_number);
  void check_silent_sessions();
  void fetch_map();

  const SessionContext& context_;
  AttachmentRecorder& recorder_;
  boost::intrusive::list<Member, boost::intrusive::constant_time_size<false>> members_;
  std::map<VolumeId, Report> reports_;  // The last one, while a sibling may wait for it.
  // Of the last update_members.
  decltype(ClusterMap::attachments) attachments_;
  decltype(ClusterMap::sessions) sessions_;
  uint32_t cluster_version_ = 0;
  Fence finished_fence_;
  Fence pending_fence_;  // Its version is 0 if there is none.
  uint64_t fence_count_ = 0;
  Timestamp fence_deadline_{};
  bool is_update_scheduled_ = false;
  bool is_closing_session_ = false;
  bool is_fetching_ = false;
  bool has_fetched_ = false;  // Since the last tick.
  std::unique_ptr<Registration> map_subscription_;
};

}  // namespace symblock
