// The receiving side of mirror streams.
#pragma once

#include <boost/container/flat_map.hpp>
#include <set>
#include <vector>

#include "controller/replication/peer_messages.hpp"
#include "controller/slice_table.hpp"
#include "wire/messenger.hpp"

namespace symblock {

class MirrorServer {
 public:
  explicit MirrorServer(ShardContext& context) : context_(context) {}

  bool handle_message(Channel& channel, const Message& message);
  void handle_close(Channel& channel) { streams_.erase(channel.get_id()); }
  // Acknowledges the batch's last barrier of each stream.
  void answer_barriers() {
    if (has_unanswered_barrier_) announce_space();
  }
  // As answer_barriers. Also tells every home if the window has opened or closed, or the need for
  // destage has changed.
  void announce_space();
  // Returns this shard's time at the last barrier from `home_shard`, or 0.
  [[nodiscard]] ShardTime get_barrier_time(ShardId home_shard) const;
  // Commits the records that their homes have committed. Must run before the slice table changes.
  void commit_records();
  // Returns the copy that a message of the slice's current home is for, or null.
  LocalCopy* find_current_copy(const Channel& channel, const Message& message, RoutingKey key);
  // Closes the channel if the record is damaged or the cache is full. The home then sends it again.
  bool accept_record(Channel& channel, const RecordView& record);

 private:
  struct Stream {
    Channel* channel = nullptr;
    uint64_t barrier_number = 0;
    bool needs_ack = false;
  };

  struct PendingCommit {
    CachedSlice* cache = nullptr;
    WriteVersion version = 0;
    WriteVersion cached_version = 0;  // As in MirrorRecordHeader.
  };

  [[nodiscard]] MirrorAck make_ack(uint64_t barrier_number) const;
  bool record_unconfirmed_marks(const RecordView& record);
  bool handle_barrier(Channel& channel, ByteSpan body);
  bool handle_activation(Channel& channel, const Message& message);
  bool handle_progress(Channel& channel, const Message& message);
  void mark_clean_through(const LocalCopy& copy, WriteVersion version);
  bool handle_record(Channel& channel, const Message& message);
  bool handle_volume_progress(Channel& channel, const Message& message);
  bool handle_block_fetch(Channel& channel, ByteSpan body);

  ShardContext& context_;
  boost::container::flat_map<ChannelId, Stream> streams_;
  std::vector<PendingCommit> pending_commits_;
  std::map<ShardId, ShardTime> barrier_times_;
  std::set<std::pair<BlockAddress, WriteVersion>> received_marks_;
  bool has_unanswered_barrier_ = false;
  bool was_window_closed_ = false;
  uint32_t announced_flags_ = 0;
};

}  // namespace symblock
