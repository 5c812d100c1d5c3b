// A stock host's connection to one front end. No function runs the world.
#pragma once

#include <memory>
#include <vector>

#include "client/block_request.hpp"
#include "simulation/cluster/environment.hpp"

namespace symblock::simulation {

struct GuestCommand {
  uint16_t id = 0;
  RequestType type = RequestType::kRead;
  uint64_t offset = 0;
  uint32_t length = 0;
  bool is_fua = false;
  ByteVector data;  // Of a write.
};

struct GuestResponse {
  uint16_t id = 0;
  uint32_t status = 0;  // The protocol's, which is 0 for success.
  ByteVector data;      // Of a read.
};

// Its destruction closes its connections, as a host does when it abandons a path.
class GuestPath {
 public:
  virtual ~GuestPath() = default;
  // Also continues the handshake.
  virtual std::vector<GuestResponse> receive_responses() = 0;
  // Requires is_ready().
  virtual void submit(const GuestCommand& command) = 0;

  [[nodiscard]] virtual bool is_ready() const = 0;
  // Whether the server has closed or refused it.
  [[nodiscard]] virtual bool has_failed() const = 0;
};

inline constexpr const char* kGuestNqn = "nqn.guest";

std::unique_ptr<GuestPath> connect_nbd_path(Reactor& reactor, const Endpoint& endpoint,
                                            const std::string& export_name);
std::unique_ptr<GuestPath> connect_nvme_path(World& world, Reactor& reactor,
                                             const Endpoint& endpoint, uint32_t namespace_id);

}  // namespace symblock::simulation
