// A controller that is the home of every slice, and sends the requests that a test chooses.
#pragma once

#include <map>
#include <set>

#include "block/record.hpp"
#include "pool_cluster.hpp"
#include "wire/pool_messages.hpp"
#include "wire/pool_reply_pages.hpp"

namespace symblock {

// The versions of consecutive blocks, as their contents state them; 0 for a block that is absent.
using BlockVersions = std::vector<WriteVersion>;

struct TestReply {
  PoolStatus status = PoolStatus::kUnavailable;
  uint32_t flags = 0;
  ByteVector payload;
  bool is_closed = false;  // The channel closed instead.
};

struct TestWrite {
  std::vector<RecordHeader> records;
  WriteVersion version_floor = 0;
  uint32_t flags = 0;
  uint64_t damaged_block = UINT64_MAX;  // Gets a flipped bit after its checksum is computed.
  uint64_t marked_block = UINT64_MAX;   // Gets the complement of its checksum.
  WriteVersion marker_version = 0;
};

struct TestRead {
  PoolStatus status{};
  BlockVersions versions;
};

struct TestListing {
  PoolStatus status{};
  std::set<uint64_t> indexes;
};

class TestHome final : public MessageHandler {
 public:
  // Creates the volume, unless it exists, and opens a session.
  explicit TestHome(PoolCluster& cluster, const std::string& name = "controller");
  ~TestHome() override { process_.kill(); }

  static constexpr VolumeId kVolume = 1;

  [[nodiscard]] SessionId get_session() const { return session_id_; }
  // Waits until the controller has the newest map. Only the send_* functions do not call it.
  void adopt_map();
  // Makes this controller the home of every slice, at a new epoch.
  void take_over();
  // From now on the controller learns of new maps only from replies.
  // Also closes the channels, because a shard's space reports carry its map version.
  void stop_following_map();
  // The nodes whose replicas of the block take writes, or serve reads.
  [[nodiscard]] std::vector<NodeId> list_active_nodes(uint64_t block) const;
  [[nodiscard]] std::vector<NodeId> list_in_sync_nodes(uint64_t block) const;

  static RecordHeader make_put(uint64_t first_block, uint32_t block_count, WriteVersion version);
  static RecordHeader make_trim(uint64_t first_block, uint32_t block_count, WriteVersion version);

  // Each returns a tag for wait_for_reply. `block` selects the slice.
  uint64_t send_request(NodeId node, MessageType type, ByteVector body);
  uint64_t send_write(NodeId node, uint64_t block, const TestWrite& write);
  uint64_t send_recover(NodeId node, uint64_t block);
  TestReply wait_for_reply(uint64_t tag);

  TestReply write_to(NodeId node, const TestWrite& write);
  TestRead read_from(NodeId node, uint64_t first_block, uint32_t block_count,
                     VolumeId volume_id = kVolume, MapVersion cut_version = 0);
  // Returns the indexes, in `extent`, of the blocks that differ between two snapshots.
  TestListing list_changed_blocks(NodeId node, uint64_t extent, MapVersion base_cut_version,
                                  MapVersion cut_version);
  // Returns those of the first 64 extents that the base slice of `extent` lists.
  TestListing list_extents(NodeId node, uint64_t extent, MapVersion base_cut_version,
                           MapVersion cut_version);

  // These retry, as a home does, until every replica has answered in one pool epoch.
  PoolStatus write_all(uint64_t block, const TestWrite& write);
  PoolStatus write_record(const RecordHeader& record);
  // Returns the records of all replies.
  std::vector<RecordHeader> recover_all(uint64_t block);

  bool handle_message(Channel& channel, const Message& message) override;
  void handle_close(Channel& channel, int error) override;
  void handle_map(const ClusterMap* /*previous*/) override {}

 private:
  std::vector<TestReply> call_all(uint64_t block, const std::function<uint64_t(NodeId)>& send);

  PoolCluster& cluster_;
  simulation::Process process_;
  simulation::SimulatedReactor& reactor_;
  MapStore store_;
  Identity identity_;
  Messenger messenger_;
  SessionId session_id_ = 0;
  bool is_following_map_ = true;
  std::map<NodeId, ChannelId> channels_;
  std::map<uint64_t, std::pair<NodeId, ChannelId>> requests_;
  std::map<uint64_t, TestReply> replies_;
  std::map<ChannelId, PoolReplyAssembler> assemblers_;
  uint64_t next_tag_ = 1;
};

}  // namespace symblock
