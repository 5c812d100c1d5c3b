#include <map>
#include <utility>

#include "simulation/cluster/guest_path.hpp"
#include "unit/nvme/raw_host.hpp"

namespace symblock::simulation {
namespace {

class NvmeGuestPath final : public GuestPath {
 public:
  NvmeGuestPath(World& world, Reactor& reactor, const Endpoint& endpoint, uint32_t namespace_id)
      : admin_(world, reactor, endpoint, kClusterId),
        io_(world, reactor, endpoint, kClusterId),
        namespace_id_(namespace_id) {
    const ByteVector request =
        nvme::encode_pdu(nvme::PduType::kInitializeRequest, nvme::InitializeHeader{});
    admin_.send(request);
    io_.send(request);
    admin_.send(nvme::encode_connect(parameters_));
  }

  std::vector<GuestResponse> receive_responses() override {
    std::vector<GuestResponse> responses;
    for (const ByteVector& pdu : std::exchange(admin_.pdus, {})) continue_handshake(pdu);
    for (const ByteVector& pdu : std::exchange(io_.pdus, {})) {
      if (!is_ready()) {
        continue_handshake(pdu);
      } else if (const auto header = load_value<nvme::DataHeader>(pdu.data());
                 header.common.type == nvme::PduType::kControllerData) {
        append_bytes(read_data_[header.command_id],
                     ByteSpan(pdu).subspan(header.common.data_offset, header.length));
      } else {
        const auto capsule = load_value<nvme::ResponseCapsule>(pdu.data());
        SYMBLOCK_CHECK(capsule.common.type == nvme::PduType::kResponseCapsule);
        responses.push_back({.id = capsule.command_id,
                             .status = uint32_t{capsule.shifted_status} >> 1,
                             .data = std::exchange(read_data_[capsule.command_id], {})});
      }
    }
    return responses;
  }

  void submit(const GuestCommand& command) override {
    nvme::Command encoded{.opcode = nvme_cmd_flush, .namespace_id = namespace_id_};
    if (command.type == RequestType::kWrite) {
      encoded = nvme::make_capsule_write(namespace_id_, command.offset, command.length);
    } else if (command.type != RequestType::kFlush) {
      const uint8_t opcode =
          command.type == RequestType::kRead ? nvme_cmd_read : nvme_cmd_write_zeroes;
      encoded = nvme::make_transfer(opcode, namespace_id_, command.offset, command.length);
    }
    encoded.id = command.id;
    if (command.is_fua) encoded.dword12 |= uint32_t{NVME_IO_FUA} << 16;
    io_.submit(encoded, command.data);
  }

  [[nodiscard]] bool is_ready() const override { return step_ == Step::kReady; }
  [[nodiscard]] bool has_failed() const override {
    return step_ == Step::kRefused || admin_.is_closed || io_.is_closed;
  }

 private:
  enum class Step : uint8_t { kAdminConnect, kEnable, kIoConnect, kReady, kRefused };

  void continue_handshake(const ByteVector& pdu) {
    const auto capsule = load_value<nvme::ResponseCapsule>(pdu.data());
    if (capsule.common.type != nvme::PduType::kResponseCapsule || has_failed()) return;
    if (capsule.shifted_status != 0) {
      step_ = Step::kRefused;
    } else if (step_ == Step::kAdminConnect) {
      parameters_.controller_id = static_cast<uint16_t>(capsule.result);
      admin_.submit(nvme::make_set_configuration(1));
      step_ = Step::kEnable;
    } else if (step_ == Step::kEnable) {
      parameters_.queue_id = 1;
      io_.send(nvme::encode_connect(parameters_));
      step_ = Step::kIoConnect;
    } else {
      admin_.answers_notices = true;
      admin_.send_event_request();
      step_ = Step::kReady;
    }
  }

  nvme::HostQueue admin_;
  nvme::HostQueue io_;
  const uint32_t namespace_id_;
  nvme::ConnectParameters parameters_{.subsystem_nqn = get_subsystem_nqn(kClusterId),
                                      .host_nqn = kGuestNqn};
  Step step_ = Step::kAdminConnect;
  std::map<uint16_t, ByteVector> read_data_;  // By command ID.
};

}  // namespace

std::unique_ptr<GuestPath> connect_nvme_path(World& world, Reactor& reactor,
                                             const Endpoint& endpoint, uint32_t namespace_id) {
  return std::make_unique<NvmeGuestPath>(world, reactor, endpoint, namespace_id);
}

}  // namespace symblock::simulation
