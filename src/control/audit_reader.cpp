#include "control/audit_reader.hpp"

#include <cerrno>

namespace symblock {
namespace {

constexpr size_t kMaxPendingAuditReadCount = 64;

}  // namespace

void AuditReader::read_entries(std::span<const uint64_t> range,
                               MapDatabase::AuditCallback callback) {
  if (range.size() != 2 || range[0] >= range[1] || range[1] - range[0] > kMaxAuditReadCount) {
    return callback(make_error(EINVAL, "a read of the audit log needs a range of 1 to {} IDs",
                               kMaxAuditReadCount));
  }
  if (reads_.size() == kMaxPendingAuditReadCount) {
    return callback(make_error(EAGAIN, "{} reads of the audit log are waiting", reads_.size()));
  }
  reads_.push_back({range[0], range[1], std::move(callback)});
  if (reads_.size() == 1) start_read();
}

void AuditReader::start_read() {
  const auto finish_read = [this](Result<std::vector<AuditEntry>> entries) {
    const MapDatabase::AuditCallback callback = std::move(reads_.front().callback);
    reads_.pop_front();
    if (!reads_.empty()) start_read();
    callback(std::move(entries));
  };
  database_.read_audit_entries(reads_.front().first_id, reads_.front().end_id, finish_read);
}

}  // namespace symblock
