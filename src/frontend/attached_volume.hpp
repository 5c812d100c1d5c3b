// One client's use of a volume, from its attachment in the map until its last request has finished.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "client/writer.hpp"
#include "frontend/cluster_access.hpp"
#include "frontend/request_pool.hpp"
#include "map/volume_access.hpp"

namespace symblock {

// It belongs to the current session of its ClusterAccess. Once that session has closed, it may
// only be destroyed.
class AttachedVolume final : private CompletionHandler {
 public:
  class Handler : public CompletionHandler, public Writer::Handler {};

  struct Target {
    std::string export_name;  // As the client sent it.
    VolumeHandle volume;
    bool is_writable = false;
    bool is_ordered = false;       // The connection will be a ConnectionOrder::Member.
    bool retains_session = false;  // Its successor may look up its writes.
  };

  enum class CloseReason : uint8_t {
    kDetached,     // The client has announced that it will not reconnect.
    kInterrupted,  // The connection has ended in any other way.
  };

  // Changes when the volume is resized or deleted, or when the grant is revoked.
  struct Status {
    uint64_t size = 0;
    VolumeAccess access = VolumeAccess::kNone;
    bool operator==(const Status&) const = default;
  };

  // Starts to record the attachment in the map, and to make a snapshot durable.
  AttachedVolume(ClusterAccess& cluster, RequestMetrics& metrics, Target target);

  [[nodiscard]] bool is_open_pending() const;
  // Checks the name, the grant and accepted losses, once the open is no longer pending. Call close
  // after a failure too.
  Result<void> finish_open();
  // Call it once, after finish_open. `handler` receives all completions and challenges. The writer
  // has no evidence until its first probe is confirmed.
  void create_writer(Handler& handler);
  Writer& get_writer() { return *writer_; }
  // Use it instead of Writer::confirm_probe. It ends the writer of a superseded connection.
  void confirm_probe();

  // As Client::submit. Sets the request's volume, handler and writer.
  Result<void> submit(FrontEndRequest& request, MapVersion base_cut_version = 0);
  [[nodiscard]] bool is_drained() const { return unfinished_count_ == 0; }
  [[nodiscard]] RateLimitState get_rate_limit_state() const {
    return session_.client.get_rate_limit_state(target_.volume.id);
  }
  [[nodiscard]] Status get_status() const;

  // Call it before each write or trim, and hold that back while it returns false. The first one by
  // a pinned name waits until the map has superseded the name's older connections, and until their
  // servers have finished their writes, or been silent for FrontEndOptions::sibling_server_timeout.
  bool prepare_write();
  // Whether a newer connection with the same pinned name has begun to write. This one's writes then
  // fail, and it must confirm no challenge.
  [[nodiscard]] bool is_superseded() const;
  // Makes the attachment its volume's newest guest. Repeat the call until it returns true.
  bool record_guest();
  [[nodiscard]] NewestGuest get_newest_guest() const;
  [[nodiscard]] AttachmentId get_attachment_id() const { return attachment_id_; }
  [[nodiscard]] SessionId get_session_id() const { return session_.client.get_session_id(); }
  // Whether the cluster's version allows lookups and retentions.
  [[nodiscard]] bool supports_lookups() const;
  // Ends the retention of the connection `resolved_id`, unless that is 0. Also adds this one's, if
  // it has opened before cluster version 5.
  void update_retentions(AttachmentId resolved_id);

  // For a client that waits for all its requests in order to stop.
  void release_throttled_requests() { session_.client.release_throttled_requests(*writer_); }
  // Requires is_superseded. Fails the writes and trims that are throttled or challenged.
  void handle_supersession();
  // The client will send nothing more, and its unfinished requests must still take effect.
  void handle_disconnect_request();
  // The client has gone, although its requests may be unfinished. Ends the writer.
  void handle_disconnection();
  // Requires is_drained. The last call.
  void close(CloseReason reason);

 private:
  [[nodiscard]] VolumeId get_reported_id() const {
    return make_snapshot_volume_id(target_.volume.id, target_.volume.cut_version);
  }
  // Whether the target is a snapshot that cannot be read yet.
  [[nodiscard]] bool awaits_durability() const;
  void request_durability();
  [[nodiscard]] Result<void> check_name(const ClusterMap& map, const Attachment* attachment) const;
  // Whether the map has the record of the first write, and the client has that map.
  bool is_first_write_recorded();
  bool have_superseded_writers_stopped();
  void handle_completion(BlockRequest& request, int error) override;

  ClusterAccess& cluster_;
  FrontEndSession& session_;
  RequestMetrics& metrics_;
  Target target_;
  const AttachmentId attachment_id_;
  const bool is_pinned_;
  bool has_prepared_write_ = false;
  bool has_disconnect_request_ = false;
  MapVersion write_version_ = 0;  // If not 0, this version has the record of the first write.
  // Of the wait for superseded connections. The deadline is Timestamp::min once that has ended.
  std::optional<Timestamp> supersession_deadline_;
  MapVersion supersession_check_version_ = 0;
  MapVersion supersession_report_version_ = 0;  // Of those connections' newest report.
  const Timestamp ping_deadline_;
  // An error if the snapshot's flush was refused. The request's callback shares it.
  const std::shared_ptr<Result<void>> flush_result_ = std::make_shared<Result<void>>();
  std::optional<Writer> writer_;
  OpenVolumePointer open_volume_;
  CompletionHandler* handler_ = nullptr;
  uint32_t unfinished_count_ = 0;
  bool is_open_ = false;  // finish_open has succeeded.
};

}  // namespace symblock
