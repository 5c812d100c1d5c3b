#include "management/volume_allocation.hpp"

#include <algorithm>
#include <bit>
#include <cerrno>

#include "base/units.hpp"
#include "client/client.hpp"
#include "management/command_error.hpp"

namespace symblock {
namespace {

// A query ends at whichever limit it reaches first. Each begins with a listing of all shards.
constexpr uint64_t kQueryLength = uint64_t{32} << 30;
constexpr uint32_t kMaxQueryExtentCount = 1024;

class AllocationScanner final : private CompletionHandler {
 public:
  AllocationScanner(ClusterConnection& connection, SessionId session_id)
      : reactor_(connection.get_reactor()),
        deadline_(reactor_.get_time() + kAdminTimeout),
        client_(reactor_, connection.get_store(), make_client_identity(connection.get_config()),
                session_id) {}

  // After an error the scanner must not be used again.
  Result<void> check_empty(const Volume& volume) {
    bool has_data = false;
    const Result<void> result =
        scan_blocks({volume.id, volume.size, volume.recovery_version}, [&](uint64_t /*offset*/) {
          has_data = true;
          return false;
        });
    if (has_data) return make_error(ENOTEMPTY, "volume '{}' holds data", volume.name);
    if (result) return {};
    return make_error(result.error().code, "volume '{}' may hold data ({})", volume.name,
                      result.error().message);
  }

  Result<std::vector<ByteRange>> list_ranges(const VolumeHandle& handle) {
    std::vector<ByteRange> ranges;
    has_timeout_per_query_ = true;
    const auto add_block = [&](uint64_t offset) {
      if (ranges.empty() || ranges.back().offset + ranges.back().length != offset) {
        ranges.push_back({offset, 0});
      }
      ranges.back().length += std::min<uint64_t>(kBlockSize, handle.size - offset);
      return true;
    };
    return scan_blocks(handle, add_block).map([&] { return std::move(ranges); });
  }

 private:
  // Calls `visit` with the offset of each marked block, until it returns false.
  Result<void> scan_blocks(const VolumeHandle& volume, const auto& visit) {
    // The first query of each pair skips a hole, and the second examines what follows it.
    bool is_skipping = true;
    for (uint64_t offset = 0; offset < volume.size;
         offset += request_.get_covered_length(), is_skipping = !is_skipping) {
      if (auto result = query_range(volume, offset, is_skipping); !result) return result;
      const size_t covered_size =
          std::min(bitmap_.size(), request_.get_covered_length() / kBlockSize / 8 + 1);
      for (size_t index = 0; index < covered_size; ++index) {
        for (auto bits = std::to_integer<unsigned>(bitmap_[index]); bits != 0; bits &= bits - 1) {
          if (!visit(offset + (index * 8 + std::countr_zero(bits)) * kBlockSize)) return {};
        }
      }
    }
    return {};
  }

  Result<void> query_range(const VolumeHandle& volume, uint64_t offset, bool is_skipping) {
    if (has_timeout_per_query_) deadline_ = reactor_.get_time() + kAdminTimeout;
    const uint64_t length =
        std::min(is_skipping ? volume.size : kQueryLength, volume.size - offset);
    bitmap_.assign(is_skipping ? 0 : length / kBlockSize / 8 + 1, std::byte{});
    error_.reset();
    request_ = {.type = RequestType::kQueryAllocation,
                .volume = volume,
                .offset = offset,
                .length = length,
                .buffer = bitmap_.data(),
                .handler = this,
                .max_examined_extent_count = is_skipping ? 0 : kMaxQueryExtentCount};
    if (auto submitted = client_.submit(request_); !submitted) return submitted;
    while (!error_) {
      const Duration timeout = deadline_ - reactor_.get_time();
      if (timeout <= Duration::zero()) {
        return make_error(ETIMEDOUT, "only {} were checked in {}", format_size(offset),
                          format_duration(kAdminTimeout));
      }
      reactor_.run_once(timeout);
    }
    if (*error_ != 0) return make_error(*error_, "{}", describe_completion_error(*error_));
    return {};
  }

  void handle_completion(BlockRequest& /*request*/, int error) override { error_ = error; }

  UringReactor& reactor_;
  Timestamp deadline_;
  bool has_timeout_per_query_ = false;
  ByteVector bitmap_;
  BlockRequest request_;
  std::optional<int> error_;
  Client client_;  // Destroyed before the request, which it may refer to.
};

}  // namespace

Result<void> run_in_session(ClusterConnection& connection, std::string_view command_name,
                            const std::function<Result<void>(SessionId)>& task) {
  const AdminRequest request{
      .operation = AdminOperation::kOpenSessions,
      .name = fmt::format("{}/{}", connection.get_config().host_name, command_name),
      .count = 1};
  const SessionId session_id = require_success(connection.send_request(request)).first_id;
  Result<void> result = task(session_id);
  connection.wait_for_reply(
      connection.submit_request({.operation = AdminOperation::kCloseSessions, .ids = {session_id}},
                                kAdminTimeout),
      std::chrono::seconds(1));
  return result;
}

Result<void> check_volumes_empty(ClusterConnection& connection,
                                 const std::vector<const Volume*>& volumes) {
  return run_in_session(connection, "volume-delete", [&](SessionId session_id) -> Result<void> {
    AllocationScanner scanner(connection, session_id);
    for (const Volume* volume : volumes) {
      if (auto result = scanner.check_empty(*volume); !result) return result;
    }
    return {};
  });
}

Result<std::vector<std::vector<ByteRange>>> list_marked_ranges(
    ClusterConnection& connection, const std::vector<VolumeHandle>& handles) {
  std::vector<std::vector<ByteRange>> lists;
  const auto list_ranges = [&](SessionId session_id) -> Result<void> {
    AllocationScanner scanner(connection, session_id);
    for (const VolumeHandle& handle : handles) {
      auto ranges = scanner.list_ranges(handle);
      if (!ranges) return tl::unexpected(ranges.error());
      lists.push_back(*std::move(ranges));
    }
    return {};
  };
  return run_in_session(connection, "snapshot-diff", list_ranges).map([&] {
    return std::move(lists);
  });
}

}  // namespace symblock
