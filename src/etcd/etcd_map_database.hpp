#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "admin/etcd_member_status.hpp"
#include "control/map_database.hpp"
#include "etcd/etcd_map_client.hpp"
#include "io/reactor.hpp"

namespace symblock {

class MemberMonitor;

// Runs each request on one of several worker threads, so that a slow poll or a snapshot upload does
// not delay an append. Callbacks run on the thread of `reactor`, which also destroys the database.
class EtcdMapDatabase final : public MapDatabase {
 public:
  EtcdMapDatabase(Reactor& reactor, const ClusterConfig& config);
  ~EtcdMapDatabase() override;

  [[nodiscard]] std::vector<EtcdMemberStatus> list_members() const;

  void append(MapHead expected, MapHead next, ByteVector delta,
              std::vector<AuditEntry> audit_entries, AppendCallback callback) override;
  void read(MapVersion known_version, ReadCallback callback) override;
  void store_snapshot(MapHead head, ByteVector snapshot, MapVersion first_kept_version,
                      Callback callback) override;
  void read_audit_entries(uint64_t first_id, uint64_t end_id, AuditCallback callback) override;
  void store_node_record(std::string node_name, ByteVector record, Callback callback) override;
  void read_node_record(std::string node_name, RecordCallback callback) override;

 private:
  using Job = std::function<void(EtcdMapClient&)>;

  template <typename Operation, typename Completion>
  void submit_request(Operation operation, Completion completion);
  void run_worker(const std::stop_token& stop_token);

  Reactor& reactor_;
  EtcdCluster cluster_;
  std::unique_ptr<MemberMonitor> monitor_;
  // Posted completions outlive the database, and check this first.
  std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);
  std::mutex mutex_;
  std::condition_variable_any job_condition_;
  std::deque<Job> jobs_;
  std::vector<std::jthread> workers_;
};

}  // namespace symblock
