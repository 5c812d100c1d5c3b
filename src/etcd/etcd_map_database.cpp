#include "etcd/etcd_map_database.hpp"

#include <pthread.h>

#include "etcd/member_connections.hpp"
#include "etcd/member_monitor.hpp"

namespace symblock {
namespace {

// Enough for an append, a poll, a read after a conflict and a snapshot at the same time.
constexpr size_t kWorkerCount = 4;

}  // namespace

EtcdMapDatabase::EtcdMapDatabase(Reactor& reactor, const ClusterConfig& config)
    : reactor_(reactor),
      cluster_(config),
      monitor_(std::make_unique<MemberMonitor>(
          config,
          std::bind_front(&MemberConnections::set_member_url, cluster_.connections.get()))) {
  // Nodes start on different members, so that one unresponsive member does not delay them all.
  cluster_.member_index = reactor.generate_random() % config.etcd_members.size();
  for (size_t index = 0; index < kWorkerCount; ++index) {
    workers_.emplace_back([this](const std::stop_token& stop_token) { run_worker(stop_token); });
  }
}

EtcdMapDatabase::~EtcdMapDatabase() {
  *is_alive_ = false;
  for (std::jthread& worker : workers_) worker.request_stop();
  cluster_.connections->abort_requests();
}

std::vector<EtcdMemberStatus> EtcdMapDatabase::list_members() const {
  return monitor_->list_members();
}

void EtcdMapDatabase::run_worker(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "etcd-client");
  EtcdMapClient client(cluster_);
  while (true) {
    std::unique_lock lock(mutex_);
    job_condition_.wait(lock, stop_token, [this] { return !jobs_.empty(); });
    if (stop_token.stop_requested()) return;
    const Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job(client);
  }
}

template <typename Operation, typename Completion>
void EtcdMapDatabase::submit_request(Operation operation, Completion completion) {
  // The job hands its only reference to the reactor, so the completion is destroyed there.
  auto job = [this, operation = std::move(operation),
              completion = std::make_shared<Completion>(std::move(completion))](
                 EtcdMapClient& client) mutable {
    reactor_.post([is_alive = is_alive_, completion = std::move(completion),
                   result = operation(client)]() mutable {
      if (*is_alive) (*completion)(std::move(result));
    });
  };
  const std::scoped_lock lock(mutex_);
  jobs_.emplace_back(std::move(job));
  job_condition_.notify_one();
}

void EtcdMapDatabase::append(MapHead expected, MapHead next, ByteVector delta,
                             std::vector<AuditEntry> audit_entries, AppendCallback callback) {
  submit_request(
      [expected, next, delta = std::move(delta), entries = std::move(audit_entries)](
          EtcdMapClient& client) { return client.append_delta(expected, next, delta, entries); },
      std::move(callback));
}

void EtcdMapDatabase::read(MapVersion known_version, ReadCallback callback) {
  submit_request(
      [known_version](EtcdMapClient& client) { return client.read_history(known_version); },
      std::move(callback));
}

void EtcdMapDatabase::store_snapshot(MapHead head, ByteVector snapshot,
                                     MapVersion first_kept_version, Callback callback) {
  submit_request(
      [head, snapshot = std::move(snapshot), first_kept_version](EtcdMapClient& client) {
        return client.store_snapshot(head, snapshot, first_kept_version);
      },
      std::move(callback));
}

void EtcdMapDatabase::read_audit_entries(uint64_t first_id, uint64_t end_id,
                                         AuditCallback callback) {
  submit_request([=](EtcdMapClient& client) { return client.read_audit_entries(first_id, end_id); },
                 std::move(callback));
}

void EtcdMapDatabase::store_node_record(std::string node_name, ByteVector record,
                                        Callback callback) {
  submit_request([node_name = std::move(node_name), record = std::move(record)](
                     EtcdMapClient& client) { return client.store_node_record(node_name, record); },
                 std::move(callback));
}

void EtcdMapDatabase::read_node_record(std::string node_name, RecordCallback callback) {
  submit_request([node_name = std::move(node_name)](
                     EtcdMapClient& client) { return client.read_node_record(node_name); },
                 std::move(callback));
}

}  // namespace symblock
