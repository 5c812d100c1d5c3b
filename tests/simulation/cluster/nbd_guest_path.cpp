#include <map>

#include "nbd/protocol.hpp"
#include "simulation/cluster/guest_path.hpp"

namespace symblock::simulation {
namespace {

class NbdGuestPath final : public GuestPath, private StreamHandler {
 public:
  NbdGuestPath(Reactor& reactor, const Endpoint& endpoint, const std::string& export_name)
      : connection_(reactor.connect(endpoint, *this)) {
    const auto name_size = static_cast<uint32_t>(export_name.size());
    ByteVector bytes;
    append_value(bytes, nbd::Uint32(nbd::kHandshakeFixedNewstyle | nbd::kHandshakeNoZeroes));
    append_value(bytes, nbd::OptionHeader{nbd::kOptionMagic, nbd::kOptionExportName, name_size});
    append_bytes(bytes, std::as_bytes(std::span(export_name)));
    send_bytes(bytes);
  }

  std::vector<GuestResponse> receive_responses() override {
    constexpr size_t kHandshakeSize = sizeof(nbd::Greeting) + sizeof(nbd::ExportDescription);
    std::vector<GuestResponse> responses;
    if (!is_ready_) {
      if (input_.size() < kHandshakeSize) return responses;
      erase_input(kHandshakeSize);
      is_ready_ = true;
    }
    while (input_.size() >= sizeof(nbd::SimpleReply)) {
      const auto reply = load_value<nbd::SimpleReply>(input_.data());
      GuestResponse response{.id = static_cast<uint16_t>(reply.cookie), .status = reply.error};
      const size_t data_size = response.status == 0 ? read_sizes_.at(response.id) : 0;
      if (input_.size() < sizeof reply + data_size) break;
      append_bytes(response.data, ByteSpan(input_).subspan(sizeof reply, data_size));
      erase_input(sizeof reply + data_size);
      read_sizes_.erase(response.id);
      responses.push_back(std::move(response));
    }
    return responses;
  }

  void submit(const GuestCommand& command) override {
    static const std::map<RequestType, uint16_t> command_codes{
        {RequestType::kRead, nbd::kCommandRead},
        {RequestType::kWrite, nbd::kCommandWrite},
        {RequestType::kTrim, nbd::kCommandTrim},
        {RequestType::kFlush, nbd::kCommandFlush}};
    read_sizes_[command.id] = command.type == RequestType::kRead ? command.length : 0;
    ByteVector bytes;
    append_value(
        bytes, nbd::RequestHeader{nbd::kRequestMagic, command.is_fua ? nbd::kFlagFua : uint16_t{0},
                                  command_codes.at(command.type), command.id, command.offset,
                                  command.length});
    append_bytes(bytes, command.data);
    send_bytes(bytes);
  }

  [[nodiscard]] bool is_ready() const override { return is_ready_; }
  [[nodiscard]] bool has_failed() const override { return is_closed_; }

 private:
  void send_bytes(ByteSpan bytes) {
    if (!is_closed_) store_bytes(connection_->append_output(bytes.size()), bytes);
  }
  void erase_input(size_t size) {
    input_.erase(input_.begin(), input_.begin() + static_cast<ptrdiff_t>(size));
  }
  void handle_input(ByteSpan bytes) override { append_bytes(input_, bytes); }
  void handle_close(int /*error*/) override { is_closed_ = true; }

  ByteVector input_;
  std::map<uint16_t, uint32_t> read_sizes_;  // By command ID.
  bool is_ready_ = false;
  bool is_closed_ = false;
  std::unique_ptr<Connection> connection_;
};

}  // namespace

std::unique_ptr<GuestPath> connect_nbd_path(Reactor& reactor, const Endpoint& endpoint,
                                            const std::string& export_name) {
  return std::make_unique<NbdGuestPath>(reactor, endpoint, export_name);
}

}  // namespace symblock::simulation
