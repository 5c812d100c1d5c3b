// One NVMe controller of one host: its properties, features and notices, and its admin commands.
#pragma once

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
  std::optional<Notice> poll_notice();
  void update_view(HostView view);
  // From then on it serves only properties, with which a host completes its reset or shutdown. A
  // host connects again to continue.
  void end() { has_ended_ = true; }

  [[nodiscard]] const ControllerIdentity& get_identity() const { return identity_; }
  [[nodiscard]] bool has_ended() const { return has_ended_; }
  [[nodiscard]] bool is_ready() const { return NVME_CC_EN(configuration_) != 0 && !has_ended_; }
  [[nodiscard]] Duration get_keep_alive_timeout() const { return keep_alive_timeout_; }

 private:
  [[nodiscard]] Response get_property(const Command& command) const;
  Response set_property(const Command& command);
  [[nodiscard]] Response identify(const Command& command) const;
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
};

}  // namespace symblock::nvme
