#include "management/volume_allocation.hpp"

#include <absl/cleanup/cleanup.h>

#include <cerrno>

#include "base/units.hpp"
#include "client/client.hpp"
#include "management/command_error.hpp"

namespace symblock {
namespace {

class AllocationScanner {
 public:
  AllocationScanner(ClusterConnection& connection, SessionId session_id)
      : reactor_(connection.get_reactor()),
        deadline_(reactor_.get_time() + kAdminTimeout),
        client_(reactor_, connection.get_store(), make_client_identity(connection.get_config()),
                session_id) {}

  // After an error the scanner must not be used again.
  Result<void> check_empty(const Volume& volume) {
    const auto ranges = scan_volume({{volume.id, volume.size, volume.recovery_version}}, 1,
                                    /*has_timeout_per_query=*/false);
    if (!ranges) {
      return make_error(ranges.error().code, "volume '{}' may hold data ({})", volume.name,
                        ranges.error().message);
    }
    if (ranges->empty()) return {};
    return make_error(ENOTEMPTY, "volume '{}' holds data", volume.name);
  }

  Result<std::vector<ByteRange>> list_ranges(const RangeQuery& query, size_t range_count) {
    return scan_volume(query, range_count, /*has_timeout_per_query=*/true);
  }

 private:
  Result<std::vector<ByteRange>> scan_volume(const RangeQuery& query, size_t range_count,
                                             bool has_timeout_per_query) {
    RangeScan& scan = scan_.emplace(client_, query);
    scan.resume(range_count);
    while (scan.is_running()) {
      if (has_timeout_per_query) deadline_ = reactor_.get_time() + kAdminTimeout;
      const uint64_t offset = scan.get_scanned_bytes();
      while (scan.is_running() && scan.get_scanned_bytes() == offset) {
        const Duration timeout = deadline_ - reactor_.get_time();
        if (timeout <= Duration::zero()) {
          return make_error(ETIMEDOUT, "only {} were checked in {}", format_size(offset),
                            format_duration(kAdminTimeout));
        }
        reactor_.run_once(timeout);
      }
    }
    return scan.get_result().map([&] { return scan.take_ranges(query.handle.size); });
  }

  UringReactor& reactor_;
  Timestamp deadline_;
  std::optional<RangeScan> scan_;
  Client client_;  // Destroyed before the scan, whose request it may refer to.
};

}  // namespace

Result<void> run_in_session(ClusterConnection& connection, std::string_view command_name,
                            const std::function<Result<void>(SessionId)>& task) {
  const AdminRequest request{
      .operation = AdminOperation::kOpenSessions,
      .name = fmt::format("{}/{}", connection.get_config().host_name, command_name),
      .count = 1};
  const SessionId session_id = require_success(connection.send_request(request)).first_id;
  const absl::Cleanup close_session = [&] {
    connection.wait_for_reply(
        connection.submit_request(
            {.operation = AdminOperation::kCloseSessions, .ids = {session_id}}, kAdminTimeout),
        std::chrono::seconds(1));
  };
  return task(session_id);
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
    ClusterConnection& connection, const std::vector<RangeQuery>& queries, size_t range_count) {
  std::vector<std::vector<ByteRange>> lists;
  const auto list_ranges = [&](SessionId session_id) -> Result<void> {
    AllocationScanner scanner(connection, session_id);
    for (const RangeQuery& query : queries) {
      auto ranges = scanner.list_ranges(query, range_count);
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
