// The fixed newstyle handshake.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.hpp"
#include "client/block_request.hpp"
#include "io/reactor.hpp"
#include "map/snapshot_names.hpp"
#include "nbd/meta_context.hpp"
#include "nbd/protocol.hpp"

namespace symblock::nbd {

// The advertised maximum. Longer requests are served too, but no reply chunk may exceed it.
inline constexpr uint32_t kMaxPayloadSize = kExtentSize;

// The outcome of a negotiation.
struct Export {
  std::string name;  // As the client sent it.
  VolumeHandle volume;
  bool is_read_only = false;
  bool has_structured_replies = false;
  std::vector<MetaContext> contexts;
};

class Negotiation {
 public:
  enum class Step : uint8_t {
    kContinue,    // Call again.
    kNeedsInput,  // Call again with more input.
    kNeedsMap,    // Call again with a map that was fetched after this call.
    kSelected,    // The client has chosen an export. Call accept_export or refuse_export.
    kClose,       // Close the connection once its output is sent.
  };

  // Sends the greeting.
  Negotiation(Connection& output, std::function<void(std::string)> record_refusal);

  // Handles at most one message, and removes what it has handled from `input`. `view` is null
  // unless the previous step needed a map.
  Step consume_input(ByteSpan& input, const VolumeView* view);

  [[nodiscard]] const Export& get_export() const { return export_; }
  [[nodiscard]] bool has_listed_exports() const { return has_listed_exports_; }
  // Ends the handshake.
  void accept_export();
  Step refuse_export(const Error& error);

 private:
  // The result of the last NBD_OPT_SET_META_CONTEXT.
  struct ContextSelection {
    std::string export_name;
    VolumeId snapshot_volume_id = 0;  // What the name denoted, if a dirty bitmap is selected.
    std::vector<MetaContext> contexts;
  };

  Step consume_client_flags(ByteSpan& input);
  Step discard_option(ByteSpan& input);
  Step handle_option(ByteSpan data, const VolumeView* view);
  Step handle_export_name(std::string_view name, const VolumeView& view);
  Step handle_list(const VolumeView& view);
  Step handle_info(ByteSpan data, const VolumeView& view, VolumeId described_volume_id);
  Step handle_meta_context(ByteSpan data, const VolumeView* view);
  Result<VolumeSnapshot> find_selectable_export(const VolumeView& view,
                                                std::string_view name) const;
  void select_export(std::string_view name, const VolumeSnapshot& target, const VolumeView& view);
  [[nodiscard]] ExportDescription describe_export() const;

  std::byte* append_reply(uint32_t type, size_t length);
  template <PackedValue Prefix>
  void send_reply(uint32_t type, const Prefix& prefix, ByteSpan suffix);
  Step send_ack();
  Step send_error(uint32_t type, std::string_view message);

  Connection& output_;
  const std::function<void(std::string)> record_refusal_;
  std::optional<uint32_t> client_flags_;
  uint32_t option_ = 0;          // The one being handled.
  uint32_t discard_length_ = 0;  // What remains of an oversized or unsupported option.
  // The volume or the snapshot in export_, after a successful NBD_OPT_INFO. Otherwise 0.
  VolumeId described_volume_id_ = 0;
  bool has_listed_exports_ = false;
  ContextSelection selection_;
  Export export_;
};

}  // namespace symblock::nbd
