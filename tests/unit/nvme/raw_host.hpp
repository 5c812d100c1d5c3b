// An NVMe/TCP host on the simulated network. Its functions run the world until the target answers.
#pragma once

#include <deque>
#include <optional>

#include "base/result.hpp"
#include "map/nvme_transitions.hpp"
#include "simulation/engine/world.hpp"
#include "unit/nvme/host_pdus.hpp"

namespace symblock::nvme {

class HostQueue final : private StreamHandler {
 public:
  HostQueue(simulation::World& world, Reactor& reactor, const Endpoint& endpoint,
            uint64_t cluster_id)
      : world_(world), cluster_id_(cluster_id), connection_(reactor.connect(endpoint, *this)) {}

  void send(ByteSpan bytes) {
    if (!is_closed) store_bytes(connection_->append_output(bytes.size()), bytes);
  }
  void submit(const Command& command, ByteSpan data = {}) {
    send(encode_capsule(command, digest_flags, data));
  }

  // Returns a header of zeros if no PDU arrives within the timeout.
  ByteVector receive_pdu() {
    if (!world_.run_until([&] { return !pdus.empty(); }, timeout)) {
      return ByteVector(sizeof(ResponseCapsule));
    }
    ByteVector pdu = std::move(pdus.front());
    pdus.pop_front();
    return pdu;
  }

  std::optional<Response> receive_response() {
    Response response;
    ByteVector pdu = receive_pdu();
    if (const auto header = load_value<DataHeader>(pdu.data());
        header.common.type == PduType::kControllerData) {
      data_offset = header.common.data_offset;
      append_bytes(response.data, ByteSpan(pdu).subspan(data_offset, header.length));
      pdu = receive_pdu();
    }
    const auto capsule = load_value<ResponseCapsule>(pdu.data());
    if (capsule.common.type != PduType::kResponseCapsule) return std::nullopt;
    response.status = capsule.shifted_status >> 1;
    response.result = capsule.result;
    return response;
  }

  void initialize(uint8_t data_alignment = 0) {
    send(encode_pdu(PduType::kInitializeRequest, InitializeHeader{.data_alignment = data_alignment,
                                                                  .digest_flags = digest_flags}));
    SYMBLOCK_CHECK(load_value<CommonHeader>(receive_pdu().data()).type ==
                   PduType::kInitializeResponse);
  }

  Response connect(ConnectParameters parameters) {
    if (parameters.subsystem_nqn.empty()) parameters.subsystem_nqn = get_subsystem_nqn(cluster_id_);
    send(encode_connect(parameters, digest_flags));
    return receive_response().value();
  }

  Response execute(const Command& command, ByteSpan data = {}) {
    submit(command, data);
    return receive_response().value();
  }

  void send_event_request() { submit({.opcode = nvme_admin_async_event, .id = kEventRequestId}); }
  void close() {
    connection_.reset();
    is_closed = true;
  }
  void set_input_paused(bool is_paused) { connection_->set_input_paused(is_paused); }

  Duration timeout = std::chrono::seconds(1);
  uint8_t digest_flags = 0;
  bool answers_notices = false;  // With the next event request, instead of keeping them in `pdus`.
  uint32_t notice_count = 0;
  bool is_closed = false;
  uint8_t data_offset = 0;
  std::deque<ByteVector> pdus;

 private:
  static constexpr uint16_t kEventRequestId = 0xae;

  void handle_input(ByteSpan bytes) override {
    append_bytes(input_, bytes);
    while (input_.size() >= sizeof(ResponseCapsule)) {
      const auto capsule = load_value<ResponseCapsule>(input_.data());
      if (input_.size() < capsule.common.pdu_size) return;
      const auto end = input_.begin() + capsule.common.pdu_size;
      if (answers_notices && capsule.common.type == PduType::kResponseCapsule &&
          capsule.command_id == kEventRequestId) {
        ++notice_count;
        send_event_request();
      } else {
        pdus.emplace_back(input_.begin(), end);
      }
      input_.erase(input_.begin(), end);
    }
  }
  void handle_close(int /*error*/) override { is_closed = true; }

  simulation::World& world_;
  const uint64_t cluster_id_;
  std::unique_ptr<Connection> connection_;
  ByteVector input_;
};

// An enabled controller with one I/O queue, which answers probes as Linux does.
struct HostPath {
  HostPath(simulation::World& world, Reactor& reactor, const Endpoint& endpoint,
           uint64_t cluster_id, ConnectParameters parameters, uint8_t digest_flags = 0)
      : admin(world, reactor, endpoint, cluster_id), io(world, reactor, endpoint, cluster_id) {
    admin.timeout = io.timeout = std::chrono::seconds(5);
    io.digest_flags = digest_flags;
    admin.initialize();
    io.initialize();
    parameters.controller_id = admin.connect(parameters).result;
    parameters.queue_id = 1;
    parameters.depth = kMaxQueueDepth;
    SYMBLOCK_CHECK(admin.execute(make_set_configuration(1)).status == 0 &&
                   io.connect(parameters).status == 0);
    admin.answers_notices = true;
    admin.send_event_request();
  }

  void close() {
    admin.close();
    io.close();
  }

  HostQueue admin;
  HostQueue io;
};

}  // namespace symblock::nvme
