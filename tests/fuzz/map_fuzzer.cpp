// The input is a map update, from a peer or a data directory, or a value in etcd.
#include "base/byte_string.hpp"
#include "etcd/compression.hpp"
#include "formats/samples.hpp"
#include "fuzz/fuzz_target.hpp"
#include "map/map_check.hpp"
#include "map/map_health.hpp"
#include "map/map_store.hpp"

namespace symblock::fuzz {
namespace {

enum class InputKind : uint8_t { kUpdate, kSnapshotBody, kEtcdValue };

// A map that is accepted must be safe to use, and must survive being stored.
bool apply_update(ByteSpan update) {
  MapStore store;
  const bool is_valid = store.apply_update(update).has_value();
  const MapPointer map = store.get_map();
  if (map == nullptr) return false;
  std::ignore = check_map(*map);
  std::ignore = summarize_health(*map);
  for (const Slice& slice : map->get_slices()) {
    SYMBLOCK_CHECK(&map->get_slice(slice.last_key) == &slice);
  }
  const ByteVector snapshot = encode_map_snapshot(*map);
  MapStore copy;
  SYMBLOCK_CHECK(copy.apply_update(snapshot) && encode_map_snapshot(*copy.get_map()) == snapshot);
  return is_valid;
}

// Lets a mutation change the size of a snapshot's body.
ByteVector add_header(ByteSpan body) {
  ByteVector update =
      pack_values(MapChangeHeader{.checksum = kConstantChecksum ^ kFirstClusterVersion,
                                  .body_size = static_cast<uint32_t>(body.size()),
                                  .version = 1000});
  append_bytes(update, body);
  return update;
}

}  // namespace

bool run_input(ByteSpan input) {
  switch (consume_value<InputKind>(input).value_or(InputKind::kUpdate)) {
    case InputKind::kSnapshotBody:
      return apply_update(add_header(input));
    case InputKind::kEtcdValue:
      return decompress_value(as_string_view(input)).map(apply_update).value_or(false);
    default:
      return apply_update(input);
  }
}

std::vector<ByteVector> generate_seeds() {
  const ClusterMap map = formats::make_sample_map();
  const ByteVector snapshot = encode_map_snapshot(map);
  std::vector seeds{pack_values(InputKind::kUpdate), pack_values(InputKind::kSnapshotBody),
                    pack_values(InputKind::kEtcdValue)};
  append_bytes(seeds[0], snapshot);
  append_bytes(seeds[0], encode_map_delta(map.get_head(), formats::make_sample_map_change()));
  append_bytes(seeds[1], ByteSpan(snapshot).subspan(sizeof(MapChangeHeader)));
  append_bytes(seeds[2], as_byte_span(compress_value(snapshot)));
  return seeds;
}

}  // namespace symblock::fuzz
