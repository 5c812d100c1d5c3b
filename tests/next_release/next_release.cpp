// Cluster version 6 of an imaginary next release. It appends the field `resize_count` to Volume,
// and a table to MapChange.
//
// A new member of Volume would recompile the whole program. So in memory the count occupies the
// member unused_revoked_host_id, while in every encoded change that field stays 0, and the count
// follows the last field that `symblock` knows.
#include <string>
#include <utility>

#include "base/serialization.hpp"
#include "map/catalog_transitions.hpp"
#include "map/map_schema.hpp"

namespace symblock {

const uint32_t kMaxClusterVersion = 6;

namespace {

constexpr uint32_t kResizeCountVersion = 6;
constexpr auto kResizeCount = &Volume::unused_revoked_host_id;
constexpr size_t kResizeCountIndex = count_fields<Volume>();

std::span<msgpack::object> get_elements(const msgpack::object& array) {
  return {array.via.array.ptr, array.via.array.size};
}

std::span<msgpack::object> get_encoded_volumes(const msgpack::object& change) {
  constexpr size_t kVolumeTableIndex = 2;
  return get_elements(get_elements(get_elements(change)[kVolumeTableIndex]).front());
}

// Returns the array of all fields of `value`, including trailing defaults, and then `field`.
template <typename Value, typename Field>
msgpack::object append_field(const Value& value, const Field& field, msgpack::zone& zone) {
  std::vector<msgpack::object> fields;
  const auto add_field = [&](const auto& element) {
    const ByteVector bytes = encode_value(element);
    fields.push_back(
        msgpack::unpack(zone, reinterpret_cast<const char*>(bytes.data()), bytes.size()));
  };
  std::apply([&](const auto&... elements) { (add_field(elements), ...); }, tie_fields(value));
  add_field(field);
  return {fields, zone};
}

}  // namespace

ByteVector encode_change_body(const MapChange& change) {
  if (change.settings.cluster_version < kResizeCountVersion) return encode_value(change);
  msgpack::zone zone;
  const std::vector<std::string> appended_table{"an entry that version 5 does not know"};
  const msgpack::object encoded = append_field(change, appended_table, zone);
  for (size_t index = 0; index < change.volumes.entries.size(); ++index) {
    Volume volume = change.volumes.entries[index];
    const uint32_t resize_count = std::exchange(volume.*kResizeCount, 0);
    get_encoded_volumes(encoded)[index] = append_field(volume, resize_count, zone);
  }
  return encode_value(encoded);
}

Result<MapChange> decode_change_body(ByteSpan body) {
  Result<MapChange> change = decode_value<MapChange>(body, "map change");
  if (!change || change->volumes.entries.empty()) return change;
  const msgpack::object_handle encoded =
      msgpack::unpack(reinterpret_cast<const char*>(body.data()), body.size());
  for (size_t index = 0; index < change->volumes.entries.size(); ++index) {
    const auto fields = get_elements(get_encoded_volumes(*encoded)[index]);
    change->volumes.entries[index].*kResizeCount =
        fields.size() > kResizeCountIndex ? fields[kResizeCountIndex].as<uint32_t>() : 0;
  }
  return change;
}

decltype(resize_volume) resize_volume_of_version_5 asm("__real_" WRAPPED_SYMBOL);
decltype(resize_volume) resize_volume_of_version_6 asm("__wrap_" WRAPPED_SYMBOL);

Result<void> resize_volume_of_version_6(MapEditor& editor, std::string_view name, uint64_t size) {
  return resize_volume_of_version_5(editor, name, size).map([&] {
    if (editor.get_map().settings.cluster_version < kResizeCountVersion) return;
    Volume volume = *editor.get_map().find_volume(name);
    ++(volume.*kResizeCount);
    editor.put_volume(volume);
  });
}

}  // namespace symblock
