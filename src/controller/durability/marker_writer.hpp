// Makes a slice independent of its caches without a map change: stops acknowledging from them,
// writes everything that may have been acknowledged to the pool, and then stores a shutdown marker
// there.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "controller/durability/destager.hpp"
#include "controller/replication/record_committer.hpp"

namespace symblock {

class MarkerWriter {
 public:
  MarkerWriter(HomeContext& home, RecordCommitter& committer, Destager& destager,
               BlockRepairer& repairer)
      : home_(home), committer_(committer), destager_(destager), repairer_(repairer) {}

  [[nodiscard]] bool has_valid_marker() const;
  // Whether a syncing copy must wait, since "in sync" voids the markers of earlier epochs.
  [[nodiscard]] bool is_copy_deferred() const;
  [[nodiscard]] bool can_start_attempt() const;
  // Takes time in proportion to the slice's dirty blocks.
  void start_attempt();
  // Continues the attempt or, once no shutdown needs a marker, has the map void it.
  void advance_marker();

 private:
  // Lasts for one pool epoch, so that the replicas that get the marker have got all the rest.
  struct Attempt {
    WriteVersion version = 0;
    MapVersion pool_epoch = 0;
    PassPointer pass;
    std::optional<std::vector<ByteVector>> unsent_pieces;  // Once the pass is finished.
    bool is_write_in_flight = false;
  };

  void finish_attempt();
  void propose_resumption();
  [[nodiscard]] bool encode_pieces();
  void send_piece();

  HomeContext& home_;
  RecordCommitter& committer_;
  Destager& destager_;
  BlockRepairer& repairer_;
  std::unique_ptr<Attempt> attempt_;
  WriteVersion proposed_void_version_ = 0;
};

}  // namespace symblock
