// Executes one association's I/O commands as one writer, until the last of them has finished.
#pragma once

#include <deque>
#include <list>
#include <map>

#include "base/intrusive_list.hpp"
#include "client/writer.hpp"
#include "frontend/cluster_access.hpp"
#include "nvme/io_command.hpp"
#include "nvme/io_handler.hpp"

namespace symblock::nvme {

// Lets the first command that a resource refuses go first, so that long ones do not starve.
class Turn {
 public:
  template <typename Function>
  bool try_acquire(uint64_t command_number, Function try_acquire_resource) {
    if (first_waiter_ != 0 && first_waiter_ != command_number) return false;
    first_waiter_ = try_acquire_resource() ? 0 : command_number;
    return first_waiter_ == 0;
  }
  // Returns whether the command was the first waiter.
  bool cancel_wait(uint64_t command_number) {
    if (first_waiter_ != command_number) return false;
    first_waiter_ = 0;
    return true;
  }
  [[nodiscard]] bool has_waiter() const { return first_waiter_ != 0; }

 private:
  uint64_t first_waiter_ = 0;
};

// One host's memory on one thread. A new association adds nothing to its limits, so they also
// bound the requests that earlier ones have left.
struct HostMemory {
  struct VolumeAccount {
    RequestPool::Account account;
    Turn turn;
  };

  VolumeAccount& get_account(VolumeId id) {
    return accounts.try_emplace(id, VolumeAccount{{.volume_id = id, .host_budget = &budget}, {}})
        .first->second;
  }

  RequestPool& pool;
  FrontEndMemoryBudget budget;
  std::map<VolumeId, VolumeAccount> accounts{};
  uint64_t command_count = 0;
};

class IoExecutor final : public IoHandler, private CompletionHandler, private Writer::Handler {
 private:
  ListHook waiting_hook_;

 public:
  // The executors with commands that wait for memory, for output space or for a map.
  using WaitingList = IntrusiveList<IoExecutor, &IoExecutor::waiting_hook_>;

  // It belongs to the current session of `cluster`. Once that has closed, call only
  // close_association and the destructor.
  IoExecutor(ClusterAccess& cluster, HostMemory& memory, WaitingList& waiting_list,
             RequestMetrics& metrics, const HostView& view, Callbacks callbacks);
  ~IoExecutor() override;

  void handle_command(Queue& queue, const Command& command, ByteSpan data) override;
  tl::expected<void, FatalError> handle_host_data(Queue& queue, const Pdu& pdu) override;
  void handle_drain() override { measure_output(); }
  void update_view(const HostView& view) override { namespaces_ = view.namespaces; }
  [[nodiscard]] bool needs_probe() const override { return is_probe_due_ || writer_.needs_probe(); }
  [[nodiscard]] bool has_challenges() const override { return writer_.has_challenges(); }
  void start_probe() override;
  void confirm_probe() override;
  void end() override;

  // Call it after each batch while the executor is in the waiting list. It removes no other.
  void resume_commands();
  // Call it once per FrontEndOptions::check_interval.
  void handle_tick();
  void close_association();
  [[nodiscard]] bool has_ended() const { return has_ended_; }
  [[nodiscard]] bool is_finished() const { return has_ended_ && requests_.empty(); }

 private:
  // A flush's error for a damaged write, which the host may not have received yet.
  struct DamageReport {
    uint32_t namespace_id = 0;
    MapVersion damage_version = 0;
    uint64_t command_count = 0;  // Of its queue, when it was sent.
  };

  // The unanswered reads of one volume on one queue. A limit that they shared with other volumes
  // would stop those while these wait for a slice.
  struct ReadState {
    uint32_t size = 0;
    Turn turn;
  };

  struct QueueState {
    Queue* queue = nullptr;
    uint64_t command_count = 0;
    std::map<VolumeId, ReadState> reads;
    std::deque<IoRequest*> completed_reads;  // Those that wait for space in the output.
    std::deque<DamageReport> damage_reports;
  };

  struct WaitingCommand {
    uint64_t number = 0;
    Queue* queue = nullptr;
    Command command;
    VolumeHandle volume;
    bool needs_read_admission = false;
    ByteVector data{};  // From the capsule.
  };

  void handle_completion(BlockRequest& request, int error) override;
  void handle_challenge() override;

  QueueState& get_state(const Queue& queue) { return queue_states_[queue.get_id() - 1]; }
  bool try_start_command(WaitingCommand& waiting, ByteSpan data);
  void submit_next_range(IoRequest& request);
  void submit_range(IoRequest& request);
  void finish_request(IoRequest& request, int error);
  void send_completed_reads(QueueState& state);
  void add_damage_report(const IoRequest& flush);
  void confirm_damage_reports(QueueState& state);
  void send_response(IoRequest& request, uint16_t status);
  void release_request(IoRequest& request);
  void drop_waiting_commands();
  void measure_output();
  void start_waiting();

  ClusterAccess& cluster_;
  Reactor& reactor_;
  Client& client_;
  HostMemory& memory_;
  WaitingList& waiting_list_;
  RequestMetrics& metrics_;
  const Callbacks callbacks_;
  Writer writer_;
  std::map<uint32_t, Namespace> namespaces_;                  // By ID.
  std::map<uint32_t, MapVersion> confirmed_damage_versions_;  // By namespace ID.
  std::array<QueueState, kMaxIoQueueCount> queue_states_;
  RequestPool::Account output_account_;
  std::list<WaitingCommand> waiting_commands_;
  boost::intrusive::list<IoRequest> requests_;   // All that have memory.
  std::map<uint16_t, IoRequest*> transfers_;     // Those that wait for data, by transfer tag.
  std::list<IoRequest*> out_of_range_requests_;  // Those that wait for a map, oldest first.
  uint16_t next_transfer_tag_ = 0;
  bool has_ended_ = false;
  bool is_probing_ = false;
  bool is_probe_due_ = false;
  bool has_written_since_probe_ = false;
  Timestamp probe_time_{};
};

}  // namespace symblock::nvme
