#include "management/volume_allocation.hpp"

#include <algorithm>
#include <cerrno>

#include "base/units.hpp"
#include "client/client.hpp"
#include "management/command_error.hpp"

namespace symblock {
namespace {

constexpr uint64_t kQueryLength = 256 * uint64_t{kExtentSize};

class AllocationScanner final : private CompletionHandler {
 public:
  AllocationScanner(ClusterConnection& connection, SessionId session_id)
      : reactor_(connection.get_reactor()),
        deadline_(reactor_.get_time() + kAdminTimeout),
        client_(reactor_, connection.get_store(), make_client_identity(connection.get_config()),
                session_id) {}

  // After an error the scanner must not be used again.
  Result<void> check_empty(const Volume& volume) {
    // The first query of each pair skips a hole, and the second examines what follows it.
    bool is_skipping = true;
    for (uint64_t offset = 0; offset < volume.size;
         offset += request_.get_covered_length(), is_skipping = !is_skipping) {
      if (const Result<void> result = query_range(volume, offset, is_skipping); !result) {
        return make_error(result.error().code, "volume '{}' may hold data ({})", volume.name,
                          result.error().message);
      }
      if (std::ranges::any_of(bitmap_, [](std::byte bits) { return bits != std::byte{}; })) {
        return make_error(ENOTEMPTY, "volume '{}' holds data", volume.name);
      }
    }
    return {};
  }

 private:
  Result<void> query_range(const Volume& volume, uint64_t offset, bool is_skipping) {
    bitmap_.assign(kQueryLength / kBlockSize / 8, std::byte{});
    error_.reset();
    request_ = {.type = RequestType::kQueryAllocation,
                .volume = {volume.id, volume.size, volume.recovery_version},
                .offset = offset,
                .length = std::min(is_skipping ? volume.size : kQueryLength, volume.size - offset),
                .buffer = bitmap_.data(),
                .handler = this,
                .max_examined_extent_count = is_skipping ? 0 : UINT32_MAX};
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
  ByteVector bitmap_;
  BlockRequest request_;
  std::optional<int> error_;
  Client client_;  // Destroyed before the request, which it may refer to.
};

Result<void> scan_volumes(ClusterConnection& connection, SessionId session_id,
                          const std::vector<const Volume*>& volumes) {
  AllocationScanner scanner(connection, session_id);
  for (const Volume* volume : volumes) {
    if (auto result = scanner.check_empty(*volume); !result) return result;
  }
  return {};
}

}  // namespace

Result<void> check_volumes_empty(ClusterConnection& connection,
                                 const std::vector<const Volume*>& volumes) {
  const AdminRequest request{.operation = AdminOperation::kOpenSessions,
                             .name = connection.get_config().host_name + "/volume-delete",
                             .count = 1};
  const SessionId session_id = require_success(connection.send_request(request)).first_id;
  Result<void> result = scan_volumes(connection, session_id, volumes);
  // The session wrote nothing, so the outcome of its close does not matter.
  connection.wait_for_reply(
      connection.submit_request({.operation = AdminOperation::kCloseSessions, .ids = {session_id}},
                                kAdminTimeout),
      std::chrono::seconds(1));
  return result;
}

}  // namespace symblock
