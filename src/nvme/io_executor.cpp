#include "nvme/io_executor.hpp"

#include <cerrno>
#include <cstddef>
#include <utility>

#include "base/test_hooks.hpp"

namespace symblock::nvme {
namespace {

// Old evidence precedes ever more writes of others, and each of those can cause a challenge.
constexpr Duration kProbeInterval = std::chrono::milliseconds(200);

tl::unexpected<FatalError> reject_host_data(uint32_t offset, std::string_view name,
                                            uint32_t value) {
  return tl::unexpected(FatalError{FatalStatus::kInvalidField, offset,
                                   fmt::format("H2CData has the invalid {} {}", name, value)});
}

}  // namespace

IoExecutor::IoExecutor(ClusterAccess& cluster, HostMemory& memory, WaitingList& waiting_list,
                       RequestMetrics& metrics, const HostView& view, Callbacks callbacks)
    : cluster_(cluster),
      reactor_(cluster.get_session()->context.reactor),
      client_(cluster.get_session()->client),
      memory_(memory),
      waiting_list_(waiting_list),
      metrics_(metrics),
      callbacks_(std::move(callbacks)),
      writer_(client_, *this),
      namespaces_(view.namespaces),
      output_account_{.host_budget = &memory.budget} {
  client_.connect_all();
  // The host has no I/O queue yet, so it can abandon a write only after this moment.
  start_probe();
  confirm_probe();
}

IoExecutor::~IoExecutor() {
  drop_waiting_commands();
  while (!requests_.empty()) release_request(requests_.front());
}

void IoExecutor::handle_command(Queue& queue, const Command& command, ByteSpan data) {
  QueueState& state = get_state(queue);
  state.queue = &queue;
  ++state.command_count;
  confirm_damage_reports(state);
  const auto found = namespaces_.find(command.namespace_id);
  const Namespace* entry = found != namespaces_.end() ? &found->second : nullptr;
  if (const uint16_t status = check_io_command(command, entry)) {
    return queue.send_response(command.id, make_permanent_error(status));
  }
  WaitingCommand waiting{.number = ++memory_.command_count,
                         .queue = &queue,
                         .command = command,
                         .volume = {.id = entry->volume_id,
                                    .size = entry->size,
                                    .open_version = entry->open_version,
                                    .handle_id = writer_.get_id(),
                                    .reported_damage_version = entry->reported_damage_version},
                         .needs_read_admission = command.opcode == nvme_cmd_read};
  data = data.first(std::min<size_t>(data.size(), get_data_size(command)));
  if (try_start_command(waiting, data)) return;
  // Pausing the input instead would hold back the data of the commands that have memory.
  record_probe("nvme.memory_limit_reached");
  waiting.data.assign(data.begin(), data.end());
  waiting_commands_.push_back(std::move(waiting));
  start_waiting();
}

bool IoExecutor::try_start_command(WaitingCommand& waiting, ByteSpan data) {
  Queue& queue = *waiting.queue;
  const uint32_t size = get_data_size(waiting.command);
  if (waiting.needs_read_admission) {
    ReadState& reads = get_state(queue).reads[waiting.volume.id];
    // It ignores `size`, so that one volume's short reads do not starve another's long ones.
    const auto has_space = [&] {
      return queue.get_unsent_size() + reads.size + kMaxTransferSize <= kMaxIoOutputSize;
    };
    if (!reads.turn.try_acquire(waiting.number, has_space)) return false;
    reads.size += size;
    waiting.needs_read_admission = false;
  }
  HostMemory::VolumeAccount& volume = memory_.get_account(waiting.volume.id);
  memory_.pool.set_rate_limit_state(volume.account,
                                    client_.get_rate_limit_state(waiting.volume.id));
  IoRequest* request = nullptr;
  const auto acquire_request = [&] {
    request = static_cast<IoRequest*>(memory_.pool.acquire_request(volume.account, size));
    return request != nullptr;
  };
  if (!volume.turn.try_acquire(waiting.number, acquire_request)) return false;

  static_cast<BlockRequest&>(*request) = {
      .volume = waiting.volume,
      .buffer = request->storage.get(),
      .handler = this,
      .writer = is_rule_enabled("nvme.writer_per_association") ? &writer_ : nullptr};
  request->queue = &queue;
  request->command = waiting.command;
  request->command_progress = {};
  request->start_time = reactor_.get_time();
  requests_.push_back(*request);
  if (waiting.command.opcode == nvme_cmd_read || data.size() == size) {
    store_bytes(request->buffer, data);
    submit_next_range(*request);
    return true;
  }
  while (!transfers_.emplace(++next_transfer_tag_, request).second) continue;
  queue.request_transfer(waiting.command.id, next_transfer_tag_, size);
  return true;
}

tl::expected<void, FatalError> IoExecutor::handle_host_data(Queue& queue, const Pdu& pdu) {
  const auto header = load_value<DataHeader>(pdu.header.data());
  const auto transfer = transfers_.find(header.transfer_tag);
  if (transfer == transfers_.end() || transfer->second->queue != &queue) {
    return reject_host_data(offsetof(DataHeader, transfer_tag), "TTAG", header.transfer_tag);
  }
  IoRequest& request = *transfer->second;
  CommandProgress& progress = request.command_progress;
  if (header.command_id != request.command.id) {
    return reject_host_data(offsetof(DataHeader, command_id), "CCCID", header.command_id);
  }
  if (header.length != pdu.data.size() || header.length == 0) {
    return reject_host_data(offsetof(DataHeader, length), "DATAL", header.length);
  }
  const uint32_t missing_size = request.command.data.length - progress.received_size;
  if (header.offset != progress.received_size || header.length > missing_size) {
    return tl::unexpected(FatalError{
        FatalStatus::kDataOutOfRange, 0,
        fmt::format("H2CData has {} bytes at offset {}, expected up to {} at offset {}",
                    header.length, header.offset, missing_size, progress.received_size)});
  }
  store_bytes(request.buffer + header.offset, pdu.data);
  progress.received_size += header.length;
  progress.has_damaged_data |= pdu.has_damaged_data;
  if (header.length != missing_size) return {};
  transfers_.erase(transfer);
  if (progress.has_damaged_data) {
    send_response(request, NVME_SC_TRAN_TPORT_ERROR);
  } else {
    submit_next_range(request);
  }
  return {};
}

void IoExecutor::submit_next_range(IoRequest& request) {
  if (advance_range(request)) return submit_range(request);
  finish_request(request, 0);
}

void IoExecutor::submit_range(IoRequest& request) {
  has_written_since_probe_ |=
      request.type == RequestType::kWrite || request.type == RequestType::kTrim;
  const Result<void> submission = client_.submit(request);
  if (submission) return;
  uint64_t& fetch_number = request.command_progress.fetch_number;
  // The host may have learned of a resize through another path.
  if (submission.error().code == ERANGE && fetch_number == 0) {
    fetch_number = cluster_.request_fetch();
    out_of_range_requests_.push_back(&request);
    return start_waiting();
  }
  finish_request(request, submission.error().code);
}

void IoExecutor::handle_completion(BlockRequest& request, int error) {
  auto& io_request = static_cast<IoRequest&>(request);
  if (error == 0 && !has_ended_ && advance_range(io_request)) return submit_range(io_request);
  record_completion(metrics_, io_request, error, reactor_.get_time());
  finish_request(io_request, error);
}

void IoExecutor::finish_request(IoRequest& request, int error) {
  // The write may still take effect, and any status would let the host continue on this path.
  if (error == ESHUTDOWN) close_association();
  if (has_ended_) return release_request(request);
  if (error == 0 && request.command.opcode == nvme_cmd_read) {
    QueueState& state = get_state(*request.queue);
    state.completed_reads.push_back(&request);
    return send_completed_reads(state);
  }
  if (error == EIO && request.type == RequestType::kFlush) add_damage_report(request);
  send_response(request, error == 0 ? 0 : translate_error(request, error) | NVME_SC_DNR);
}

void IoExecutor::send_completed_reads(QueueState& state) {
  while (!state.completed_reads.empty()) {
    IoRequest& read = *state.completed_reads.front();
    if (state.queue->get_unsent_size() + read.length > kMaxIoOutputSize) return start_waiting();
    state.completed_reads.pop_front();
    send_response(read, NVME_SC_SUCCESS);
  }
}

void IoExecutor::add_damage_report(const IoRequest& flush) {
  const MapPointer map = cluster_.get_session()->context.store.get_map();
  const Volume* volume = map->find_volume(flush.volume.id);
  if (volume == nullptr ||
      volume->damage_version <=
          std::max(flush.volume.open_version, flush.volume.reported_damage_version)) {
    return;
  }
  QueueState& state = get_state(*flush.queue);
  state.damage_reports.push_back(
      {flush.command.namespace_id, volume->damage_version, state.command_count});
}

// A host that has not received a response has received no later one of that queue. It can then send
// fewer than kMaxQueueDepth more commands there.
void IoExecutor::confirm_damage_reports(QueueState& state) {
  for (; !state.damage_reports.empty(); state.damage_reports.pop_front()) {
    const DamageReport& report = state.damage_reports.front();
    if (state.command_count - report.command_count < kMaxQueueDepth) return;
    MapVersion& confirmed_version = confirmed_damage_versions_[report.namespace_id];
    if (confirmed_version >= report.damage_version) continue;
    confirmed_version = report.damage_version;
    // If it fails, the host only gets the error once more.
    cluster_.get_session()->context.submit_request(
        {.operation = AdminOperation::kRecordDamageReport,
         .ids = {report.namespace_id, report.damage_version}},
        [](const Result<AdminReply>& /*reply*/) {});
  }
}

void IoExecutor::send_response(IoRequest& request, uint16_t status) {
  const uint32_t read_size =
      request.command.opcode == nvme_cmd_read ? request.command.data.length : 0;
  if (read_size != 0) get_state(*request.queue).reads[request.volume.id].size -= read_size;
  if (status == NVME_SC_SUCCESS) {
    request.queue->send_data(request.command.id, {request.buffer, read_size});
  }
  request.queue->send_response(request.command.id, {status});
  release_request(request);
  if (read_size != 0) measure_output();
}

void IoExecutor::release_request(IoRequest& request) {
  requests_.erase(requests_.iterator_to(request));
  memory_.pool.release_request(memory_.get_account(request.volume.id).account, request);
}

void IoExecutor::measure_output() {
  uint64_t size = 0;
  for (const QueueState& state : queue_states_) {
    if (state.queue != nullptr) size += state.queue->get_unsent_size();
  }
  memory_.pool.set_output_size(output_account_, size);
}

void IoExecutor::start_waiting() {
  if (!waiting_hook_.is_linked()) waiting_list_.push_back(*this);
}

// Any submission can end the association, which empties all lists.
void IoExecutor::resume_commands() {
  for (QueueState& state : queue_states_) send_completed_reads(state);
  measure_output();
  while (
      !out_of_range_requests_.empty() &&
      cluster_.is_fetch_finished(out_of_range_requests_.front()->command_progress.fetch_number)) {
    IoRequest& request = *out_of_range_requests_.front();
    out_of_range_requests_.pop_front();
    submit_range(request);
  }
  for (auto waiting = waiting_commands_.begin(); waiting != waiting_commands_.end();) {
    const bool has_started = try_start_command(*waiting, waiting->data);
    if (has_ended_) return;
    waiting = has_started ? waiting_commands_.erase(waiting) : std::next(waiting);
  }
  const auto has_sent_reads = [](const QueueState& state) { return state.completed_reads.empty(); };
  if (waiting_commands_.empty() && out_of_range_requests_.empty() &&
      std::ranges::all_of(queue_states_, has_sent_reads)) {
    waiting_hook_.unlink();
  }
}

void IoExecutor::drop_waiting_commands() {
  for (const WaitingCommand& waiting : std::exchange(waiting_commands_, {})) {
    HostMemory::VolumeAccount& volume = memory_.get_account(waiting.volume.id);
    if (volume.turn.cancel_wait(waiting.number)) memory_.pool.close_account(volume.account);
  }
  for (const auto& [tag, request] : std::exchange(transfers_, {})) release_request(*request);
  for (IoRequest* request : std::exchange(out_of_range_requests_, {})) release_request(*request);
  for (QueueState& state : queue_states_) {
    for (IoRequest* read : std::exchange(state.completed_reads, {})) release_request(*read);
  }
  memory_.pool.close_account(output_account_);
  waiting_hook_.unlink();
}

void IoExecutor::handle_challenge() {
  if (is_rule_enabled("nvme.probe_host")) return callbacks_.request_probe();
  start_probe();
  confirm_probe();
}

void IoExecutor::start_probe() {
  writer_.start_probe();
  is_probing_ = true;
  is_probe_due_ = has_written_since_probe_ = false;
  probe_time_ = reactor_.get_time();
}

void IoExecutor::confirm_probe() {
  if (std::exchange(is_probing_, false)) writer_.confirm_probe();
}

void IoExecutor::handle_tick() {
  if (has_ended_ || !has_written_since_probe_ || reactor_.get_time() - probe_time_ < kProbeInterval)
    return;
  is_probe_due_ = true;
  callbacks_.request_probe();
}

void IoExecutor::close_association() {
  if (!has_ended_) callbacks_.close_association();
  SYMBLOCK_CHECK(has_ended_);
}

void IoExecutor::end() {
  has_ended_ = true;
  drop_waiting_commands();
  namespaces_.clear();
  if (cluster_.get_session() == nullptr) return;
  writer_.end();
  client_.cancel_throttled_requests(writer_);
}

}  // namespace symblock::nvme
