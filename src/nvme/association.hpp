// One NVMe controller of one host: its properties, features and notices, and its admin commands.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "nvme/structures.hpp"

namespace symblock::nvme {

class Association {
 public:
  struct Notice {
    uint16_t command_id = 0;
    Response response;
  };

  Association(ControllerIdentity identity, HostView view, Duration keep_alive_timeout);

  // Returns nothing for an Asynchronous Event Request, which poll_notice completes.
  std::optional<Response> execute_admin_command(const Command& command);
  // With `needs_probe`, it returns an ANA notice if no other is due, even one that is masked.
  std::optional<Notice> poll_notice(bool needs_probe);
  void update_view(HostView view);
  // Call it periodically. It makes a host scan again for the namespaces that it has rejected.
  void repeat_namespace_notice(Timestamp now);
  // From then on it serves only properties, with which a host completes its reset or shutdown. A
  // host connects again to continue.
  void end() { has_ended_ = true; }

  [[nodiscard]] const ControllerIdentity& get_identity() const { return identity_; }
  [[nodiscard]] const HostView& get_view() const { return view_; }
  // Whether executing `command` would set CC.EN for the first time.
  [[nodiscard]] bool is_enabled_by(const Command& command) const;
  [[nodiscard]] bool has_ended() const { return has_ended_; }
  [[nodiscard]] bool is_ready() const { return NVME_CC_EN(configuration_) != 0 && !has_ended_; }
  [[nodiscard]] Duration get_keep_alive_timeout() const { return keep_alive_timeout_; }

 private:
  [[nodiscard]] Response get_property(const Command& command) const;
  Response set_property(const Command& command);
  Response identify(const Command& command);
  void record_identification(uint32_t namespace_id, uint8_t selector);
  void record_namespace_change(uint32_t namespace_id);
  [[nodiscard]] std::optional<ByteVector> encode_log(const Command& command) const;
  Response get_log_page(const Command& command);
  [[nodiscard]] Response get_feature(const Command& command) const;
  Response set_feature(const Command& command);

  const ControllerIdentity identity_;
  HostView view_;
  Duration keep_alive_timeout_;  // 0 if the host has set none.
  uint32_t configuration_ = 0;   // The property CC.
  bool has_ended_ = false;
  std::optional<uint16_t> event_request_id_;
  uint32_t enabled_notices_ = 0;
  uint32_t pending_notices_ = 0;
  uint32_t masked_notices_ = 0;               // Sent, and their log pages have not been read since.
  std::set<uint32_t> changed_namespace_ids_;  // Up to one more than the log page holds.
  uint64_t ana_change_count_ = 1;
  uint64_t discovery_generation_;
  // The namespaces that the host has not accepted yet, and whether its last scan has identified
  // each.
  std::map<uint32_t, bool> unaccepted_namespaces_;
  uint32_t repetition_count_ = 0;  // Of the notice, since the last new namespace.
  Timestamp repetition_time_{};
};

}  // namespace symblock::nvme
