// Scripted controllers on the simulated network, for tests of hosts. Any of them executes any
// request, against one shared set of blocks.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "admin/admin_messages.hpp"
#include "map/map_editor.hpp"
#include "simulation/engine/network.hpp"
#include "wire/io_messages.hpp"
#include "wire/messenger.hpp"

namespace symblock::fake {

inline constexpr uint64_t kClusterId = 7;

struct ReceivedRequest {
  NodeId node = 0;
  ChannelId channel_id = 0;
  IoRequest header;
  ByteVector payload;
  bool is_answered = false;
  bool is_challenged = false;  // And not yet confirmed.
  uint32_t confirmation_count = 0;
};

class Cluster {
 public:
  // Controller 1 is the home of every slice.
  explicit Cluster(simulation::World& world, uint32_t controller_count = 3,
                   uint32_t cluster_version = kMaxClusterVersion);
  ~Cluster();

  // Commits a map version, which reaches every controller that is not frozen.
  void edit_map(const std::function<void(MapEditor&)>& edit);
  void set_home(std::optional<NodeId> node);
  VolumeId create_volume(const std::string& name, uint64_t size);
  SessionId open_session(const std::string& owner_name = "host", NodeId owner_node = 0);
  void set_node_up(NodeId node, bool is_up);
  // The controller keeps its current map, as if it were cut off from the others.
  void freeze_map(NodeId node);
  void copy_map(MapStore& destination) const;

  // Executes the request unless `status` is an error, and replies if its connection is still open.
  void answer(ReceivedRequest& request, IoStatus status = IoStatus::kOk);
  // The request is refused if its writer has ended, and otherwise passed to choose_status again.
  void challenge(ReceivedRequest& request);
  // Answers everything that is neither answered nor challenged, and stops holding requests.
  void answer_all();
  void close_connections(NodeId node);
  simulation::Process& get_process(NodeId node);

  [[nodiscard]] MapPointer get_map() const { return store_.get_map(); }
  [[nodiscard]] std::vector<Endpoint> get_control_endpoints() const;
  [[nodiscard]] ByteVector read_bytes(VolumeId volume_id, uint64_t offset, size_t length) const;

  std::deque<ReceivedRequest> requests;  // Without pings.
  // Returns the status to answer with at once, or nothing to hold the request. Empty means kOk.
  std::function<std::optional<IoStatus>(ReceivedRequest&)> choose_status;
  uint32_t corrupt_read_count = 0;   // The number of next read replies that get a flipped bit.
  uint32_t marked_read_count = 0;    // Likewise, whose first block is marked as damaged.
  uint32_t credit = kMaxFlowCredit;  // In every reply.
  ShardTime shard_time = 0;          // In every final reply.
  uint32_t prompt_grant_count = 0;   // The next grants, of one token each. Later ones take an hour.
  bool is_announcing = true;
  bool is_admin_available = true;
  std::set<AdminOperation> ignored_operations;

 private:
  class Shard;
  struct Controller;

  ByteVector execute(const ReceivedRequest& request);
  void apply_mutation(const ReceivedRequest& request);
  uint64_t execute_admin(const AdminRequest& request);

  MapStore store_;
  std::vector<std::unique_ptr<Controller>> controllers_;
  std::map<BlockAddress, ByteVector> blocks_;
  std::set<std::pair<SessionId, uint64_t>> applied_requests_;
};

inline std::optional<IoStatus> hold_request(const ReceivedRequest& /*request*/) {
  return std::nullopt;
}

// Returns `size` bytes that depend on `seed` and on their position.
ByteVector make_pattern(size_t size, uint32_t seed);

}  // namespace symblock::fake
