// Logs each change that an administrator requests through this controller, with its outcome: in
// the cluster's audit log (map/audit_entry.hpp), and without truncation in the node's log.
#pragma once

#include <map>
#include <string>

#include "admin/admin_messages.hpp"
#include "map/map_editor.hpp"
#include "wire/messenger.hpp"

namespace symblock {

class AuditLog {
 public:
  // Ignores the requests that agents and libraries send by themselves.
  void record_request(const ClusterMap& map, const Identity& sender, const AdminEnvelope& envelope);
  // Returns whether a refusal of the administrator may have an entry, and otherwise counts it.
  bool admit_refusal(AdministratorId id, Timestamp now);
  // Adds the entry of a recorded request that `editor` has just executed.
  void add_entry(MapEditor& editor, const AdminEnvelope& envelope, uint64_t wall_time) const;
  // Logs the requests that `map` has executed, also if their senders have disconnected.
  void log_outcomes(const ClusterMap& map);

 private:
  struct Entry {
    std::string process_name;
    std::string administrator_name;  // Empty for a host, which only the node's log names.
    AdminEnvelope envelope;
    uint64_t omitted_refusal_count = 0;
  };

  struct Refusals {
    Timestamp sustained_time{};  // By which they would have arrived at the sustained rate.
    uint64_t omitted_count = 0;
  };

  std::map<uint64_t, Entry> entries_;  // By token.
  std::map<AdministratorId, Refusals> refusals_;
};

}  // namespace symblock
