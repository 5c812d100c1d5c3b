#include "controller/home/slice_metadata.hpp"

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

namespace symblock {
namespace {

std::byte* reserve_bytes(std::vector<ByteVector>& pieces, size_t size) {
  if (pieces.empty() || pieces.back().size() + size > kMaxPoolWriteSize) pieces.emplace_back();
  ByteVector& piece = pieces.back();
  piece.resize(piece.size() + size);
  return piece.data() + piece.size() - size;
}

}  // namespace

std::vector<ByteVector> encode_completions(const HomeContext& home,
                                           const VolumeFilter& is_selected) {
  std::vector<ByteVector> pieces;
  if (!is_rule_enabled("copy_completions")) return pieces;
  home.shard.cache.completions.for_each_record(
      home.slice.first_key, home.slice.last_key, [&](const RecordHeader& header) {
        if (is_selected(header.volume_id)) {
          store_value(reserve_bytes(pieces, sizeof header), header);
        }
      });
  return pieces;
}

std::vector<ByteVector> encode_metadata(const HomeContext& home) {
  std::vector<ByteVector> pieces = encode_completions(home, [](VolumeId) { return true; });
  for (const ControlCell& cell : home.cache.list_control_cells()) {
    encode_control_cell(reserve_bytes(pieces, kEncodedSlotSize), cell);
  }
  return pieces;
}

void append_shared_records(const HomeContext& home, std::vector<ByteVector>& pieces) {
  for (const LogRecord& record : home.cache.get_log()) {
    if (record.header.version > home.cache.get_shared_version()) break;
    encode_record(reserve_bytes(pieces, record.header.get_encoded_size()), home.shard.cache.arena,
                  record);
  }
}

}  // namespace symblock
