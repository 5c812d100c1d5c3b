#include "nbd/negotiation.hpp"

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <utility>

#include "base/byte_string.hpp"
#include "frontend/export_lookup.hpp"
#include "map/pinned_name.hpp"

namespace symblock::nbd {
namespace {

constexpr uint32_t kMaxOptionLength = 64 * 1024;
constexpr size_t kExportNamePadding = 124;

// Removes a string with a 32-bit length prefix from the front of `input`.
std::optional<std::string_view> consume_string(ByteSpan& input) {
  const auto length = consume_value<Uint32>(input);
  if (!length || *length > input.size()) return std::nullopt;
  const std::string_view text = as_string_view(input.first(*length));
  input = input.subspan(*length);
  return text;
}

bool is_supported(uint32_t option) {
  return (option >= kOptionExportName && option <= kOptionList) ||
         (option >= kOptionInfo && option <= kOptionSetMetaContext);
}

bool needs_map(uint32_t option, ByteSpan data) {
  if (option == kOptionListMetaContext || option == kOptionSetMetaContext) {
    return is_snapshot_name(consume_string(data).value_or(""));
  }
  return option == kOptionExportName || option == kOptionList || option == kOptionInfo ||
         option == kOptionGo;
}

}  // namespace

Negotiation::Negotiation(Connection& output, std::function<void(std::string)> record_refusal)
    : output_(output), record_refusal_(std::move(record_refusal)) {
  store_value(output_.append_output(sizeof(Greeting)),
              Greeting{kGreetingMagic, kOptionMagic, kHandshakeFixedNewstyle | kHandshakeNoZeroes});
}

Negotiation::Step Negotiation::consume_input(ByteSpan& input, const VolumeView* view) {
  if (!client_flags_) return consume_client_flags(input);
  if (discard_length_ != 0) return discard_option(input);

  ByteSpan data = input;
  const auto header = consume_value<OptionHeader>(data);
  if (!header) return Step::kNeedsInput;
  if (header->magic != kOptionMagic) return Step::kClose;
  option_ = header->option;
  if (header->length > kMaxOptionLength || !is_supported(option_)) {
    // NBD_OPT_EXPORT_NAME has no error reply.
    if (option_ == kOptionExportName) return Step::kClose;
    input = data;
    discard_length_ = header->length;
    return discard_option(input);
  }
  if (data.size() < header->length) return Step::kNeedsInput;
  if (needs_map(option_, data.first(header->length)) && view == nullptr) return Step::kNeedsMap;
  input = data.subspan(header->length);
  return handle_option(data.first(header->length), view);
}

Negotiation::Step Negotiation::consume_client_flags(ByteSpan& input) {
  const auto flags = consume_value<Uint32>(input);
  if (!flags) return Step::kNeedsInput;
  client_flags_ = *flags;
  const bool has_unknown_flags = (*flags & ~(kHandshakeFixedNewstyle | kHandshakeNoZeroes)) != 0;
  return has_unknown_flags ? Step::kClose : Step::kContinue;
}

Negotiation::Step Negotiation::discard_option(ByteSpan& input) {
  const size_t length = std::min<size_t>(discard_length_, input.size());
  input = input.subspan(length);
  discard_length_ -= length;
  if (discard_length_ != 0) return Step::kNeedsInput;
  described_volume_id_ = 0;
  if (!is_supported(option_)) {
    return send_error(kReplyUnsupported, fmt::format("option {} is not supported", option_));
  }
  if (option_ == kOptionSetMetaContext) selection_ = {};
  return send_error(kReplyTooBig, fmt::format("option {} exceeds the maximum length of {} bytes",
                                              option_, kMaxOptionLength));
}

Negotiation::Step Negotiation::handle_option(ByteSpan data, const VolumeView* view) {
  const VolumeId described_volume_id = std::exchange(described_volume_id_, 0);
  if ((option_ == kOptionList || option_ == kOptionStructuredReply) && !data.empty()) {
    return send_error(kReplyInvalid, fmt::format("option {} takes no data, but has {} bytes",
                                                 option_, data.size()));
  }
  switch (option_) {
    case kOptionExportName:
      return handle_export_name(as_string_view(data), *view);
    case kOptionAbort:
      send_ack();
      return Step::kClose;
    case kOptionList:
      return handle_list(*view);
    case kOptionInfo:
    case kOptionGo:
      return handle_info(data, *view, described_volume_id);
    case kOptionStructuredReply:
      export_.has_structured_replies = true;
      return send_ack();
    default:  // kOptionListMetaContext or kOptionSetMetaContext.
      return handle_meta_context(data, view);
  }
}

Negotiation::Step Negotiation::handle_export_name(std::string_view name, const VolumeView& view) {
  const Result<VolumeSnapshot> target = find_selectable_export(view, name);
  if (!target) return refuse_export(target.error());
  select_export(name, *target, view);
  return Step::kSelected;
}

Negotiation::Step Negotiation::refuse_export(const Error& error) {
  record_refusal_(error.message);
  described_volume_id_ = 0;
  if (option_ == kOptionExportName) return Step::kClose;
  const bool is_unknown =
      error.code == ENOENT || error.code == EINVAL || error.code == ENAMETOOLONG;
  return send_error(is_unknown ? kReplyUnknown : kReplyPolicy, error.message);
}

void Negotiation::accept_export() {
  if (option_ == kOptionGo) {
    send_ack();
    return;
  }
  const size_t padding = (*client_flags_ & kHandshakeNoZeroes) != 0 ? 0 : kExportNamePadding;
  std::byte* reply = output_.append_output(sizeof(ExportDescription) + padding);
  std::memset(store_value(reply, describe_export()), 0, padding);
}

Negotiation::Step Negotiation::handle_list(const VolumeView& view) {
  has_listed_exports_ = true;
  for (const Volume* volume : view.list_volumes()) {
    send_reply(kReplyServer, Uint32(volume->name.size()), as_byte_span(volume->name));
  }
  return send_ack();
}

Negotiation::Step Negotiation::handle_info(ByteSpan data, const VolumeView& view,
                                           VolumeId described_volume_id) {
  const auto name = consume_string(data);
  const auto request_count = consume_value<Uint16>(data);
  if (!name || !request_count || data.size() != *request_count * sizeof(Uint16)) {
    return send_error(kReplyInvalid,
                      "the name length and the request count do not match the option length");
  }
  const Result<VolumeSnapshot> target = find_selectable_export(view, *name);
  if (!target) return refuse_export(target.error());
  // NBD_OPT_GO must repeat the size and the flags of the NBD_OPT_INFO before it, or fail.
  const bool is_repeated = option_ == kOptionGo &&
                           target->get_snapshot_volume_id() == described_volume_id &&
                           *name == export_.name;
  const uint64_t size = is_repeated ? export_.volume.size : target->get_size();
  const bool was_read_only = export_.is_read_only;
  select_export(*name, *target, view);
  if (is_repeated && export_.is_read_only && !was_read_only) {
    return refuse_export(
        make_error(EACCES, "export {:?} has become read-only since NBD_OPT_INFO", *name).value());
  }
  export_.volume.size = size;
  if (is_repeated) export_.is_read_only = was_read_only;
  described_volume_id_ = target->get_snapshot_volume_id();

  while (const auto request = consume_value<Uint16>(data)) {
    if (*request != kInfoName) continue;
    send_reply(kReplyInfo, Uint16(kInfoName),
               as_byte_span(is_pinned_name(*name) ? export_.name : target->get_name()));
    break;
  }
  if (target->snapshot != nullptr) {
    // A backup compares this text to recognize a snapshot whose name has been used again.
    send_reply(
        kReplyInfo, Uint16(kInfoDescription),
        as_byte_span(fmt::format("snapshot {} of volume {}, taken at {} ns", target->snapshot->id,
                                 target->volume->id, target->snapshot->creation_time)));
  }
  const BlockSizes sizes{kSectorSize, kBlockSize, kMaxPayloadSize};
  send_reply(kReplyInfo, Uint16(kInfoBlockSize), get_value_bytes(sizes));
  const ExportDescription description = describe_export();
  send_reply(kReplyInfo, Uint16(kInfoExport), get_value_bytes(description));
  return option_ == kOptionGo ? Step::kSelected : send_ack();
}

Negotiation::Step Negotiation::handle_meta_context(ByteSpan data, const VolumeView* view) {
  const bool is_listing = option_ == kOptionListMetaContext;
  if (!is_listing) selection_ = {};
  if (!is_listing && !export_.has_structured_replies) {
    return send_error(kReplyInvalid, "metadata contexts require NBD_OPT_STRUCTURED_REPLY");
  }

  const auto name = consume_string(data);
  const auto query_count = consume_value<Uint32>(data);
  bool is_valid = name && query_count;
  std::vector<std::string_view> queries;
  while (is_valid && queries.size() < *query_count) {
    const auto query = consume_string(data);
    is_valid = query.has_value();
    queries.push_back(query.value_or(""));
  }
  if (!is_valid || !data.empty()) {
    return send_error(kReplyInvalid, "the name and the queries do not match the option length");
  }

  // The option that selects the export reports why it is unavailable.
  const VolumeSnapshot target =
      view != nullptr ? find_export(*view, *name).value_or(VolumeSnapshot()) : VolumeSnapshot();
  const std::vector<MetaContext> contexts =
      (is_listing ? list_meta_contexts : select_meta_contexts)(
          view != nullptr ? &view->get_map() : nullptr, target, queries);
  for (const MetaContext& context : contexts) {
    send_reply(kReplyMetaContext, Uint32(context.id), as_byte_span(context.name));
  }
  if (!is_listing) {
    const bool has_bitmap = !contexts.empty() && contexts.back().base_cut_version != 0;
    selection_ = {std::string(*name), has_bitmap ? target.get_snapshot_volume_id() : 0, contexts};
  }
  return send_ack();
}

Result<VolumeSnapshot> Negotiation::find_selectable_export(const VolumeView& view,
                                                           std::string_view name) const {
  Result<VolumeSnapshot> target = find_export(view, name);
  if (!target || selection_.snapshot_volume_id == 0 || selection_.export_name != name ||
      selection_.snapshot_volume_id == target->get_snapshot_volume_id()) {
    return target;
  }
  return make_error(
      EACCES, "name {:?} has passed to another snapshot since NBD_OPT_SET_META_CONTEXT", name);
}

void Negotiation::select_export(std::string_view name, const VolumeSnapshot& target,
                                const VolumeView& view) {
  export_.name = name;
  export_.volume = {.id = target.volume->id,
                    .size = target.get_size(),
                    .open_version = view.get_map().version,
                    .cut_version = target.get_cut_version()};
  export_.is_read_only =
      target.snapshot != nullptr || view.get_access(target.volume->id) == VolumeAccess::kReadOnly;
  export_.contexts =
      selection_.export_name == name ? selection_.contexts : std::vector<MetaContext>();
}

ExportDescription Negotiation::describe_export() const {
  constexpr uint16_t kVolumeFlags =
      kExportFlush | kExportFua | kExportTrim | kExportWriteZeroes | kExportFastZero;
  const bool has_one_writer = !export_.is_read_only && is_pinned_name(export_.name);
  return {
      export_.volume.size,
      static_cast<uint16_t>(kExportHasFlags | (export_.volume.cut_version == 0 ? kVolumeFlags : 0) |
                            (export_.is_read_only ? kExportReadOnly : 0) |
                            (has_one_writer ? 0 : kExportMultiConnection) |
                            (export_.has_structured_replies ? kExportDontFragment : 0))};
}

std::byte* Negotiation::append_reply(uint32_t type, size_t length) {
  return store_value(
      output_.append_output(sizeof(OptionReplyHeader) + length),
      OptionReplyHeader{kOptionReplyMagic, option_, type, static_cast<uint32_t>(length)});
}

template <PackedValue Prefix>
void Negotiation::send_reply(uint32_t type, const Prefix& prefix, ByteSpan suffix) {
  store_bytes(store_value(append_reply(type, sizeof prefix + suffix.size()), prefix), suffix);
}

Negotiation::Step Negotiation::send_ack() {
  append_reply(kReplyAck, 0);
  return Step::kContinue;
}

Negotiation::Step Negotiation::send_error(uint32_t type, std::string_view message) {
  store_bytes(append_reply(type, message.size()), as_byte_span(message));
  return Step::kContinue;
}

}  // namespace symblock::nbd
