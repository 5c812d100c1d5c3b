// The lines of text in which the samples' contents are compared.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/checksum.hpp"
#include "block/completion_table.hpp"
#include "formats/samples.hpp"

namespace symblock::formats {

inline std::string describe_block(const BlockAddress& address, WriteVersion version, ByteSpan data,
                                  uint32_t checksum) {
  const bool is_intact = checksum == compute_checksum(data) &&
                         std::ranges::equal(data, make_sample_block(address.block_index, version));
  return fmt::format("block {}/{:x} version {}{}", address.volume_id, address.block_index, version,
                     is_intact ? "" : " DAMAGED");
}

inline void describe_completions(const CompletionTable& table, std::vector<std::string>& lines) {
  const auto describe = [&](const RecordHeader& header) {
    lines.push_back(fmt::format("session {:x} watermark {} request {} at {}/{:x}",
                                header.session_id, header.watermark, header.request_id,
                                header.volume_id, header.first_block));
  };
  table.for_each_watermark(describe);
  table.for_each_record(0, UINT64_MAX, describe);
}

}  // namespace symblock::formats
