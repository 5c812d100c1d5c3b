// Orders a slice's records, sends them to its followers, and has the witnesses confirm the epoch.
#pragma once

#include <algorithm>

#include "controller/home/block_reader.hpp"
#include "controller/home/block_repairer.hpp"
#include "controller/home/home_context.hpp"
#include "controller/replication/peer_link.hpp"

namespace symblock {

enum class FollowerState : uint8_t {
  kIdle,          // Absent, or a syncing copy whose turn has not come.
  kDisconnected,  // A witness that must be activated.
  kActivating,
  kResending,  // Lacks records, which wait for the window.
  kCopying,    // Gets new records, but is not a witness yet.
  kWitness,
};

// The mirror or the syncing copy.
struct Follower {
  PeerLink* link = nullptr;
  WriteVersion acknowledged_version = 0;
  uint64_t confirmed_read_sequence = 0;
  FollowerState state = FollowerState::kIdle;

  [[nodiscard]] bool is_connected() const { return state > FollowerState::kDisconnected; }
  [[nodiscard]] bool is_streaming() const { return state >= FollowerState::kCopying; }
  [[nodiscard]] bool is_required() const {
    return state != FollowerState::kIdle && state != FollowerState::kCopying;
  }
};

class ReplicatedLog {
 public:
  // With `is_copy_complete`, the syncing copy is a witness from the start.
  ReplicatedLog(HomeContext& home, BlockReader& reader, BlockRepairer& repairer,
                bool is_copy_complete);
  void close();

  // Returns true once every witness has the whole log, or will get it before any new record.
  bool activate_followers();
  void handle_activation_reply(const PeerLink& link, const Activation& reply);
  void handle_acknowledgement(const PeerLink& link, const PeerLink::Waiter& waiter);
  [[nodiscard]] bool is_using(const PeerLink& link) const;

  // Records up to this version are from before this activation. Another home may have acknowledged
  // them, or sent them to the pool.
  [[nodiscard]] WriteVersion get_inherited_version() const { return inherited_version_; }
  [[nodiscard]] bool has_inherited_records() const {
    return home_.cache.get_commit_version() < inherited_version_;
  }
  [[nodiscard]] bool has_inherited_record(const BlockRange& range) const {
    return has_uncommitted_record(range, inherited_version_);
  }
  [[nodiscard]] bool has_inherited_record(VolumeId volume_id) const {
    return has_inherited_record(get_volume_range(volume_id));
  }
  // Whether a record up to `last_version` has yet to change `range` in the cache.
  [[nodiscard]] bool has_uncommitted_record(const BlockRange& range,
                                            WriteVersion last_version) const;
  // Makes a copy that was loaded from the pool complete.
  void finish_loading();

  [[nodiscard]] bool has_space(size_t block_count) const;
  // `fill_block` is as for CachedSlice::append, and `intent_version` as for CutGate.
  LogRecord& append_record(RecordHeader header, auto&& fill_block, MapVersion intent_version = 0) {
    prepare_header(header, intent_version);
    LogRecord& record = home_.cache.append(header, fill_block);
    replicate_record(record);
    return record;
  }
  LogRecord& append_without_data(const RecordHeader& header);
  LogRecord& append_control_block(RecordHeader header, ByteSpan value);
  // Every cache that is a witness has the records up to this version.
  [[nodiscard]] WriteVersion get_replicated_version() const;

  // Tells the followers what is committed and clean, and when the next destage is due.
  void send_progress();
  void send_progress_if_stale();
  void send_volume_progress(VolumeId volume_id, WriteVersion commit_version);
  // Call it when a record with kRecordNeedsMark commits without the pool.
  void raise_cached_version(WriteVersion version) {
    cached_version_ = std::max(cached_version_, version);
  }

  // Asks the witnesses to confirm the epoch, and everything that was sent to them.
  uint64_t allocate_read_sequence();
  [[nodiscard]] uint64_t get_confirmed_read_sequence() const;
  // Without a mirror, the pool replicas are the witnesses.
  void confirm_with_pool();

  [[nodiscard]] const Follower& get_syncing_follower() const { return syncing_; }
  // Sends the uncommitted records to the syncing copy, and from then on each new one.
  void start_syncing_stream();
  void stop_syncing_stream() { syncing_.state = FollowerState::kIdle; }
  void make_syncing_witness();
  // Requires a mirror.
  [[nodiscard]] const PeerLink& get_mirror_link() const { return *mirror_.link; }
  // Whether a follower's cache holds too much dirty data.
  [[nodiscard]] bool needs_destage() const;

 private:
  Follower& get_follower(const PeerLink& link) {
    return mirror_.link == &link ? mirror_ : syncing_;
  }
  void activate_follower(Follower& follower);
  void resend_records(Follower& follower);
  void prepare_header(RecordHeader& header, MapVersion intent_version);
  void replicate_record(LogRecord& record);
  void send_record(const Follower& follower, const LogRecord& record);
  void send_to_followers(MessageType type, const auto&... body);

  HomeContext& home_;
  BlockReader& reader_;
  BlockRepairer& repairer_;
  Follower mirror_;
  Follower syncing_;
  WriteVersion inherited_version_ = 0;
  WriteVersion cached_version_ = 0;  // As in MirrorRecordHeader.
  WriteVersion announced_commit_version_ = 0;
  uint64_t last_read_sequence_ = 0;
  uint64_t pool_confirmed_read_sequence_ = 0;
  uint64_t activation_tag_;
  bool is_confirming_with_pool_ = false;
};

}  // namespace symblock
