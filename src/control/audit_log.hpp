// Logs each change that an administrator requests through this controller, with its outcome.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "admin/admin_messages.hpp"

namespace symblock {

class AuditLog {
 public:
  // Ignores the requests that agents and libraries send by themselves.
  void record_request(const ClusterMap& map, std::string_view sender_name,
                      const AdminEnvelope& envelope);
  // Logs the requests that `map` has executed, also if their senders have disconnected.
  void log_outcomes(const ClusterMap& map);

 private:
  struct Entry {
    std::string sender_name;
    AdminEnvelope envelope;
  };

  std::map<uint64_t, Entry> entries_;  // By token.
};

}  // namespace symblock
