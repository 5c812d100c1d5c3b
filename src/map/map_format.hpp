// The stored and transmitted form of map versions. An update is a concatenation of changes, each
// of which is a MapChangeHeader followed by a MapChange in MessagePack.
#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "map/cluster_map.hpp"
#include "map/map_support.hpp"

namespace symblock {

inline constexpr uint32_t kOldestMapFormatVersion = 1;
// A higher map version would not fit in a WriteVersion, so newer writes would lose to older ones.
inline constexpr MapVersion kMaxMapVersion = get_map_version(UINT64_MAX) - 1;

struct MapChangeHeader {
  uint32_t format_version = kFirstClusterVersion;  // Since version 4, the cluster_version.
  uint32_t checksum = 0;                           // Covers the other fields and the body.
  uint32_t body_size = 0;
  MapVersion version = 0;
  // The version that the change applies to: version - 1 for a delta, 0 for a snapshot. Version 1
  // is both.
  MapVersion base_version = 0;
  // A read-only program needs at least this kMaxClusterVersion. 0 stands for format_version.
  uint32_t min_reader_version = 0;
  uint64_t hash = 0;
  uint64_t base_hash = 0;

  [[nodiscard]] MapHead get_head() const { return {version, hash}; }
  [[nodiscard]] MapHead get_base_head() const { return {base_version, base_hash}; }
};

template <typename Entry>
struct TableChange {
  std::vector<Entry> entries;  // New or replaced.
  std::vector<decltype(Entry::id)> erased_ids;

  friend bool operator==(const TableChange&, const TableChange&) = default;
};

struct BaseSliceChange {
  uint32_t base_index = 0;
  BaseSlice base_slice;
};

struct MapChange {
  static constexpr size_t kRequiredFieldCount = 10;

  ClusterSettings settings;
  TableChange<Node> nodes;
  TableChange<Volume> volumes;
  TableChange<Session> sessions;
  TableChange<Receipt> receipts;
  std::vector<BaseSliceChange> base_slices;  // A snapshot has all of them.
  TableChange<Host> hosts;
  TableChange<Attachment> attachments;
  TableChange<Proposer> proposers;
  TableChange<Snapshot> snapshots;
  TableChange<Schedule> schedules;
  TableChange<Administrator> administrators;
};

// One change of an update, whose checksum has been verified.
struct EncodedMapChange {
  MapChangeHeader header;
  ByteSpan bytes;  // The header and the body.
};

// Encodes `change` as the successor of `base`, which is all zeros for version 1.
ByteVector encode_map_delta(MapHead base, const MapChange& change);
ByteVector encode_map_snapshot(const ClusterMap& map);

// Removes one change from the front of `update`. Only an unsupported format fails with EPROTO.
Result<EncodedMapChange> consume_map_change(ByteSpan& update, const MapSupport& support = {});

// Returns the version that `change` makes of `base`, which a snapshot ignores. Fails unless that
// version passes check_map_structure.
Result<MapPointer> apply_map_change(const ClusterMap* base, const EncodedMapChange& change);

// Returns the delta of version 1, which has no nodes. The same arguments give the same bytes.
Result<ByteVector> encode_genesis_map(uint64_t cluster_id, uint32_t base_slice_count);

}  // namespace symblock
