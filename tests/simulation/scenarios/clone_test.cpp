// Clones read their parent snapshot until they write or trim a block, whatever happens to either.
#include <gtest/gtest.h>

#include <cerrno>

#include "base/test_hooks.hpp"
#include "block/storage_limits.hpp"
#include "map/clone_parents.hpp"
#include "simulation/cluster/cache_damage.hpp"
#include "simulation/scenarios/expected_failure.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;
using enum MessageType;

constexpr uint64_t kFirstImageBlock = kBlock - 3;
constexpr uint64_t kImageBlockCount = 8;

// Makes `scenario.volume` a clone in which kBlock has another home than in the parent, and than
// kNextBlock.
void use_clone(Scenario& scenario, const SnapshotHandle& snapshot) {
  const RoutingKey parent_key = get_routing_key(snapshot.volume.id, kBlock);
  while (true) {
    scenario.volume = scenario.create_clone(snapshot);
    const ShardId home = scenario.get_slice().home->shard;
    if (home != scenario.get_map()->get_slice(parent_key).home->shard &&
        home != scenario.get_slice(kNextBlock).home->shard) {
      return scenario.prepare_volume();
    }
    scenario.purge_volume(scenario.volume);
  }
}

// The snapshot has data around kBlock, which its volume has since overwritten.
SnapshotHandle use_clone_of_image(Scenario& scenario) {
  scenario.write(0, kFirstImageBlock, kImageBlockCount);
  SnapshotHandle snapshot = scenario.create_snapshot(scenario.volume);
  scenario.write(0, kFirstImageBlock, kImageBlockCount);
  use_clone(scenario, snapshot);
  return snapshot;
}

SimulatedNode& get_parent_home(Scenario& scenario) {
  const RoutingKey key = get_routing_key(scenario.volume.ancestors.front().volume_id, kBlock);
  return scenario.get_node(scenario.get_map()->get_slice(key).home->shard);
}

// The range starts `sector_index` sectors into kBlock.
RequestPointer submit_sectors(Scenario& scenario, RequestType type, uint64_t sector_index,
                              uint64_t sector_count = 1) {
  RequestPointer request =
      make_request(type, scenario.volume, kBlock * kBlockSize + sector_index * kSectorSize,
                   sector_count * kSectorSize);
  scenario.get_host(0).submit(request);
  return request;
}

bool is_inherited_read(const Frame& frame) {
  return frame.header.type == kIoRequest &&
         (load_value<IoRequest>(frame.body.data()).flags & kIoInherited) != 0;
}

uint64_t count_pool_reads(Scenario& scenario) {
  uint64_t count = 0;
  for (SimulatedNode& node : scenario.get_nodes())
    count += node.get_metrics().front().read_miss_count;
  return count;
}

void collect_tombstones(Scenario& scenario) {
  for (int count = 0; count < 2; ++count) {
    scenario.write(0, kFirstImageBlock);
    scenario.empty_caches();
  }
}

TEST(Clone, ReadsItsSnapshotAndKeepsItsOwnChanges) {
  run_on_both_transports("read_inherited_blocks", [](Scenario& scenario) {
    const SnapshotHandle snapshot = use_clone_of_image(scenario);
    scenario.wait_for(submit_sectors(scenario, kWrite, 1));
    scenario.wait_for(submit_sectors(scenario, kWrite, 7, 2));
    scenario.wait_for(submit_sectors(scenario, kTrim, 12, 13));
    scenario.read_back(scenario.volume);
    scenario.empty_caches();
    scenario.read_back(snapshot);
    scenario.read_back(snapshot.volume);
    scenario.finish_scenario();
  });
}

TEST(Clone, NeedsADurableSnapshot) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    const SnapshotHandle snapshot = scenario.create_snapshot(scenario.volume);
    std::optional<Result<AdminReply>> reply;
    scenario.submit_admin_request(snapshot.make_clone_command("clone"),
                                  [&](const Result<AdminReply>& result) { reply = result; });
    scenario.wait_until("the command completes", [&] { return reply.has_value(); });
    Scenario::require(*reply || reply->error().code == EAGAIN, "EAGAIN");
    scenario.lose_all_caches();
    if (*reply) throw SimulationFailure("a clone has lost its parent's blocks");
  };
  run_scenario("map.clone_only_durable_snapshots", script);
}

TEST(Clone, CachedInheritedBlocksNeedNoPoolRequestAndAreCachedOnce) {
  run_scenario({}, [](Scenario& scenario) {
    const SnapshotHandle snapshot = use_clone_of_image(scenario);
    scenario.read(0);
    const uint64_t initial_count = count_pool_reads(scenario);
    for (uint64_t clone_count = 1; clone_count <= 4; ++clone_count) {
      use_clone(scenario, snapshot);
      for (const size_t host_index : {0, 1, 2}) scenario.read(host_index);
      Scenario::require(count_pool_reads(scenario) == initial_count + clone_count,
                        "one pool request for each clone's extent");
    }
    Scenario::require(test_hooks.probe_counts["controller.parent_read"] == 13,
                      "that each read reaches the parent's home");
  });
}

TEST(Clone, TrimEndsTheInheritanceOfACachedExtent) {
  run_scenario("record_ends_inheritance", [](Scenario& scenario) {
    use_clone_of_image(scenario);
    scenario.read(0);
    scenario.trim(0);
    scenario.read(1);
  });
}

// The home then finds the block neither in its cache nor in the pool's reply.
void evict_clean_blocks(Scenario& scenario) {
  scenario.flush(0);
  const uint64_t slot_count = scenario.get_environment().options.shard_cache_size / kBlockSize;
  for (int pass = 0; pass < 3; ++pass) {
    for (uint64_t block = 0; block < slot_count; block += 8) {
      scenario.write(0, block, 8);
      scenario.flush(0);
    }
  }
}

TEST(Clone, DirtyBlockIsNotInherited) {
  run_scenario("dirty_block_is_not_inherited", [](Scenario& scenario) {
    use_clone_of_image(scenario);
    scenario.write(0);
    scenario.read(0, kBlock - 1);
    evict_clean_blocks(scenario);
    scenario.read(1);
  });
}

TEST(Clone, LoggedBlockIsNotInherited) {
  run_scenario("logged_block_is_not_inherited", [](Scenario& scenario) {
    use_clone_of_image(scenario);
    FrameTrap& trap =
        scenario.add_trap(match_frames(kMirrorRecord, scenario.get_home().get_host()));
    const RequestPointer write = scenario.submit(0, kWrite);
    scenario.wait_for_trap(trap);
    scenario.submit(1, kRead, kBlock - 1);
    scenario.run_for(kShortDelay);
    scenario.release_trap(trap);
    scenario.wait_for(write);
    evict_clean_blocks(scenario);
    scenario.read(1);
  });
}

TEST(Clone, ChangeDuringTheParentReadOfAPartialWriteIsKept) {
  for (const RequestType type : {kWrite, kTrim}) {
    run_scenario({}, [=](Scenario& scenario) {
      use_clone_of_image(scenario);
      FrameTrap& trap = scenario.add_trap(is_inherited_read);
      const RequestPointer partial_write = submit_sectors(scenario, kWrite, 1);
      scenario.wait_for_trap(trap);
      const RequestPointer change = scenario.submit(1, type);
      scenario.run_for(kShortDelay);
      scenario.release_trap(trap);
      for (const RequestPointer& request : {change, partial_write}) scenario.wait_for(request);
      scenario.finish_scenario();
    });
  }
}

TEST(Clone, ParentReadSurvivesATakeoverOfEitherHome) {
  for (const bool kills_parent_home : {false, true}) {
    run_on_both_transports({}, [=](Scenario& scenario) {
      use_clone_of_image(scenario);
      FrameTrap& trap = scenario.add_trap(is_inherited_read);
      submit_sectors(scenario, kWrite, 7, 2);
      scenario.submit(1, kRead, kBlock - 1);
      scenario.wait_for_trap(trap);
      (kills_parent_home ? get_parent_home(scenario) : scenario.get_home()).kill();
      scenario.release_trap(trap);
      scenario.wait_for_requests();
      scenario.finish_scenario();
    });
  }
}

TEST(Clone, TombstonesOutlastTheVersionFloorAndARebuild) {
  run_scenario("pool.keep_clone_tombstones", [](Scenario& scenario) {
    use_clone_of_image(scenario);
    scenario.trim(0);
    const SnapshotHandle snapshot = scenario.create_snapshot(scenario.volume);
    scenario.write(0);
    scenario.trim(0, kBlock - 1);
    collect_tombstones(scenario);
    for (int count = 0; count < 2; ++count) {
      scenario.destroy_node(scenario.get_replica(0));
      scenario.end_faults();
    }
    scenario.empty_caches();
    scenario.read_back(snapshot);
    scenario.finish_scenario();
  });
}

TEST(Clone, LongTrimAndQueryCoverTheExtentsOfAllAncestors) {
  ClusterOptions options = make_scenario_options();
  options.client.min_listed_length = 1;
  for (const RequestType type : {kQueryAllocation, kTrim}) {
    const auto script = [=](Scenario& scenario) {
      use_clone_of_image(scenario);
      use_clone(scenario, scenario.create_snapshot(scenario.volume));
      scenario.wait_for(scenario.submit(0, type, 0, uint64_t{40} * kBlocksPerExtent));
      scenario.finish_scenario();
    };
    run_scenario("list_ancestors", script, options);
  }
}

TEST(Clone, OutlivesItsSnapshotWhoseReadersFail) {
  const auto script = [](Scenario& scenario) {
    const SnapshotHandle snapshot = use_clone_of_image(scenario);
    scenario.delete_snapshot(snapshot);
    const RequestPointer read = snapshot.make_request(kRead, kBlock * kBlockSize, kBlockSize);
    scenario.get_host(0).submit(read);
    scenario.wait_for(read, ENODEV);
    scenario.empty_caches();
    scenario.finish_scenario();
    scenario.purge_volume(scenario.volume);
    scenario.wait_for_snapshot_space();
  };
  run_scenario("map.retain_cloned_cuts", script, make_scenario_options(), RuleKind::kLiveness);
}

// The parent keeps only the blocks of the snapshot.
void purge_parent(Scenario& scenario) {
  const SnapshotHandle snapshot = use_clone_of_image(scenario);
  scenario.wait_for_destage();
  scenario.purge_volume(snapshot.volume);
  scenario.empty_caches();
  scenario.finish_scenario();
  scenario.poll_until("the pool has only the snapshot's blocks", [&] {
    return scenario.count_stored_blocks() ==
           std::map<VolumeId, uint64_t>{{snapshot.volume.id, 2 * kImageBlockCount}};
  });
  for (int count = 0; count < 2; ++count) {
    scenario.destroy_node(scenario.get_node(fmt::format("pool-{}", count + 1)));
    scenario.end_faults();
  }
  scenario.empty_caches();
  scenario.finish_scenario();
  scenario.purge_volume(scenario.volume);
  scenario.wait_for_purged_space();
}

TEST(Clone, OutlivesItsParent) { run_scenario("pool.keep_purged_parent", purge_parent); }

TEST(Clone, PurgedParentKeepsOnlyWhatClonesRead) {
  run_scenario("pool.prune_purged_parent", purge_parent, make_scenario_options(),
               RuleKind::kLiveness);
}

TEST(Clone, RebuildCopiesTheSnapshotOfAParentThatIsPurgedMeanwhile) {
  run_scenario("pool.copy_purged_history", [](Scenario& scenario) {
    const Volume parent = use_clone_of_image(scenario).volume;
    scenario.wait_for_destage();
    const auto replicas =
        scenario.get_map()->get_base_slice(get_routing_key(parent.id, kBlock)).pool_replicas;
    FrameTrap& trap = scenario.add_trap(match_frames(kReplicaFetch));
    scenario.destroy_node(scenario.get_node(replicas[0].shard));
    scenario.wait_for_trap(trap);
    scenario.purge_volume(parent);
    scenario.end_faults();
    scenario.destroy_node(scenario.get_node(replicas[1].shard));
    scenario.end_faults();
    scenario.finish_scenario();
  });
}

// Every shard's window holds one request, and each level's read needs the next level's.
TEST(Clone, ReadsThroughAllLevelsDoNotDeadlock) {
  ClusterOptions options = make_scenario_options();
  options.controller.memory_divisor = 4096;
  const auto script = [](Scenario& scenario) {
    scenario.write(0, kFirstImageBlock, kImageBlockCount);
    for (size_t level = 0; level < kMaxCloneDepth; ++level) {
      const Volume parent = scenario.volume;
      use_clone(scenario, scenario.create_snapshot(parent));
      if (level % 2 == 0) scenario.purge_volume(parent);
      scenario.write(0, 10 * level);
    }
    for (uint64_t index = 0; index < kImageBlockCount; ++index) {
      scenario.submit(index % 3, kRead, kFirstImageBlock + index);
    }
    scenario.finish_scenario();
  };
  run_scenario("window_per_clone_level", script, options, RuleKind::kLiveness);
}

// Each level adds its retransmissions to the time for which a read holds its shard's only memory.
// The same reads complete without the datagram loss, or with the default memory_divisor.
TEST(Clone, ReadsThroughAllLevelsCompleteWithDatagramLossAndLittleMemory) {
  constexpr uint64_t kReadCount = 1500;
  const auto script = [](Scenario& scenario) {
    scenario.write(0, kFirstImageBlock, kImageBlockCount);
    for (size_t level = 0; level < kMaxCloneDepth; ++level) {
      use_clone(scenario, scenario.create_snapshot(scenario.volume));
    }
    std::vector<RequestPointer> reads;
    reads.reserve(kReadCount);
    for (uint64_t index = 0; index < kReadCount; ++index) {
      reads.push_back(scenario.submit(index % 3, kRead, index % kBlocksPerExtent));
    }
    scenario.wait_until("all reads complete", [&] {
      return std::ranges::all_of(reads, [](const auto& read) { return read->is_complete; });
    });
    scenario.finish_scenario();
  };
  const auto make_options = [](double loss_probability, uint32_t memory_divisor) {
    ClusterOptions options = make_scenario_options();
    options.datagrams = {.loss_probability = loss_probability, .max_size = 8972};
    options.controller.memory_divisor = memory_divisor;
    return options;
  };
  EXPECT_EQ(run_script(script, make_options(0, 4096), 1), "");
  EXPECT_EQ(run_script(script, make_options(0.2, 1), 1), "");
  expect_known_failure("all reads complete", script, make_options(0.2, 4096));
}

// Reads and partial writes of kBlock fail until the clone overwrites the whole block.
void check_unreadable_block(Scenario& scenario) {
  for (const auto& [type, sector_index, sector_count] :
       {std::tuple(kRead, 0, 8), {kWrite, 1, 1}, {kWrite, 7, 2}}) {
    const RequestPointer request = submit_sectors(scenario, type, sector_index, sector_count);
    scenario.wait_until("the request completes", [&] { return request->is_complete; });
    if (request->error != EIO) throw SimulationFailure("a lost block of a parent was used");
  }
  scenario.wait_for(scenario.submit(0, kQueryAllocation));
  scenario.write(0);
  scenario.read(1);
}

TEST(Clone, DamagedBlockOfTheParentFailsOnlyItsOwnReads) {
  run_scenario({}, [](Scenario& scenario) {
    const BlockAddress address{use_clone_of_image(scenario).volume.id, kBlock};
    scenario.wait_for_destage();
    scenario.empty_caches();
    scenario.get_checker().allow_block_damage(address);
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (!node.is_controller()) node.corrupt_stored_block(address);
    }
    check_unreadable_block(scenario);
    scenario.read_back(scenario.volume);
    scenario.check_history();
  });
}

constexpr uint64_t kUncachedBlockCount = 64;

// The snapshot also has data in its first kUncachedBlockCount blocks, and every cache is empty.
SnapshotHandle use_clone_of_uncached_image(Scenario& scenario) {
  scenario.write(0, 0, kUncachedBlockCount);
  SnapshotHandle snapshot = use_clone_of_image(scenario);
  scenario.empty_caches();
  return snapshot;
}

// Throws unless a read of the clone succeeds without a retry of its host.
void read_without_retries(Scenario& scenario, uint64_t block, uint64_t block_count) {
  const auto count_failures = [] {
    return test_hooks.probe_counts["controller.parent_read_failed"];
  };
  const auto previous_count = count_failures();
  const RequestPointer read = scenario.submit(0, kRead, block, block_count);
  scenario.wait_until("the read completes", [&] {
    if (count_failures() != previous_count) {
      throw SimulationFailure("the parent's home has returned a read to its host");
    }
    return read->is_complete;
  });
  scenario.wait_for(read);
}

TEST(Clone, DamagedCleanBlocksOfTheParentAreFetchedAtOnce) {
  run_scenario("fetch_dropped_blocks", [](Scenario& scenario) {
    use_clone_of_uncached_image(scenario);
    scenario.wait_for(scenario.submit(0, kRead, 0, kUncachedBlockCount));
    const Ancestor& parent = scenario.volume.ancestors.front();
    const VolumeId cached_id = make_snapshot_volume_id(parent.volume_id, parent.cut.cut_version);
    for (uint64_t block = 0; block < kUncachedBlockCount; block += 2) {
      Scenario::require(corrupt_cached_block(get_parent_home(scenario), {cached_id, block}) == 1,
                        "a cached block of the parent");
    }
    read_without_retries(scenario, 0, kUncachedBlockCount);
    scenario.finish_scenario();
  });
}

TEST(Clone, WaitingReadOfTheParentDoesNotDelayOtherBlocks) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  const auto script = [](Scenario& scenario) {
    const SnapshotHandle snapshot = use_clone_of_uncached_image(scenario);
    SimulatedNode& absent_replica = scenario.get_replica(0);
    scenario.get_replica(1).corrupt_stored_block({snapshot.volume.id, 0});
    absent_replica.kill();
    scenario.wait_for_eviction(absent_replica);
    const RequestPointer waiting_read = snapshot.make_request(kRead, 0, kBlockSize);
    scenario.get_host(1).submit(waiting_read);
    for (uint64_t block = 1; block <= 20; ++block) {
      scenario.run_for(7ms);
      read_without_retries(scenario, block, 1);
    }
    Scenario::require(!waiting_read->is_complete, "a read that waits for the absent replica");
    scenario.finish_scenario();
  };
  run_scenario("inherited_read_ignores_backoff", script, options);
}

TEST(Clone, ReadUsesTheOtherReplicaIfOneCannotReadTheParent) {
  ClusterOptions options = make_scenario_options();
  options.pool.index_cache_bytes = 0;
  for (const size_t replica_index : {0, 1}) {
    const auto script = [replica_index](Scenario& scenario) {
      const SnapshotHandle snapshot = use_clone_of_uncached_image(scenario);
      scenario.run_for(1s);
      const BaseSlice base =
          scenario.get_map()->get_base_slice(get_routing_key(snapshot.volume.id, 0));
      for (Disk& disk : scenario.get_node(base.pool_replicas.at(replica_index).shard).get_disks()) {
        disk.get_options().read_error_probability = 1;
      }
      read_without_retries(scenario, 0, 1);
    };
    run_scenario(replica_index == 0 ? "inherited_read_ignores_backoff" : "", script, options);
  }
}

TEST(Clone, LostRangeOfTheParentReadsLikeDamagedBlocks) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  const auto script = [](Scenario& scenario) {
    use_clone_of_image(scenario);
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (!node.is_controller()) scenario.destroy_node(node);
    }
    scenario.end_faults();
    scenario.accept_loss(scenario.volume);
    check_unreadable_block(scenario);
  };
  run_scenario("lost_parent_range_is_damaged", script, options);
}

void fill_pool(Scenario& scenario) {
  for (uint64_t block = uint64_t{2} * kBlocksPerExtent;; block += 16) {
    const RequestPointer write = scenario.submit(0, kWrite, block, 16);
    scenario.wait_until("the write completes", [&] { return write->is_complete; });
    if (write->error == ENOSPC) break;
  }
  scenario.flush(0);
  scenario.run_for(kShortDelay);
}

ClusterOptions make_small_pool_options() {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  options.disk_size = kMinPoolShardCapacity;
  options.may_fill_pool = true;
  return options;
}

TEST(Clone, FullPoolRefusesChangesThatCopyAnInheritedBlock) {
  const auto script = [](Scenario& scenario) {
    use_clone_of_image(scenario);
    scenario.write(0, kBlock - 1);
    fill_pool(scenario);
    scenario.write(0, kBlock - 1);
    scenario.wait_for(scenario.submit(0, kWrite), ENOSPC);
    scenario.wait_for(submit_sectors(scenario, kTrim, 1), ENOSPC);
    const RequestPointer trim = submit_sectors(scenario, kTrim, 7, 2);
    scenario.wait_until("the trim completes", [&] { return trim->is_complete; });
    if (trim->error != ENOSPC) throw SimulationFailure("a full pool has accepted a new block");
    scenario.trim(0);
    scenario.finish_scenario();
  };
  run_scenario("inherited_trim_needs_space", script, make_small_pool_options());
}

// Each extent with many runs of tombstones takes an index page.
TEST(Clone, TombstonesDoNotOverfillThePool) {
  ClusterOptions options = make_small_pool_options();
  options.pool.max_inline_entry_count = 0;
  const auto script = [](Scenario& scenario) {
    use_clone_of_image(scenario);
    fill_pool(scenario);
    for (uint64_t extent = 100;; ++extent) {
      if (extent == 150) throw SimulationFailure("a full pool has accepted 50 index pages");
      const RequestPointer trim = scenario.submit(0, kTrim, extent * kBlocksPerExtent);
      scenario.wait_until("the trim completes", [&] { return trim->is_complete; });
      if (trim->error == ENOSPC) break;
      scenario.run_for(kShortDelay);
    }
    scenario.wait_for(scenario.submit(0, kTrim, uint64_t{2} * kBlocksPerExtent, kBlocksPerExtent));
    scenario.finish_scenario();
  };
  run_scenario("limit_clone_tombstones", script, options);
}

}  // namespace
}  // namespace symblock::simulation
