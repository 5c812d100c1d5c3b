// Decides which data is lost. A loss in the pool affects the volumes that have blocks in its range.
// A loss in the caches affects only those of them whose dirty mark was not clear. Requests for an
// affected range fail until an operator accepts the loss.
#pragma once

#include <algorithm>
#include <limits>

#include "map/cluster_map.hpp"

namespace symblock {

// Whether a home may acknowledge a write to `volume` that is only in the caches.
constexpr bool may_cache_writes(const Volume& volume) { return volume.mark == DirtyMark::kSet; }

constexpr LossVersions get_range_losses(const BaseSlice& base, const Slice& slice) {
  return {.cache = slice.loss_version, .pool = base.pool_loss_version};
}

inline LossVersions get_range_losses(const ClusterMap& map, RoutingKey key) {
  return get_range_losses(map.get_base_slice(key), map.get_slice(key));
}

// Raises `newest_losses` to those of `base`.
inline void include_losses(LossVersions& newest_losses, const BaseSlice& base) {
  newest_losses.pool = std::max(newest_losses.pool, base.pool_loss_version);
  for (const Slice& slice : base.slices) {
    newest_losses.cache = std::max(newest_losses.cache, slice.loss_version);
  }
}

// Returns the newest map version at which `volume` had no data that was only in the caches.
constexpr MapVersion get_last_clear_version(const Volume& volume) {
  return volume.mark == DirtyMark::kClear ? std::numeric_limits<MapVersion>::max()
                                          : volume.marked_version;
}

// Returns the versions up to which losses do not fail requests to `volume`.
constexpr LossVersions get_ignored_losses(const Volume& volume) {
  const MapVersion version = std::max(volume.accepted_loss_version, volume.exempt_loss_version);
  return {.cache = std::max(version, get_last_clear_version(volume)), .pool = version};
}

// The check for each request. Callers may keep both arguments until the map changes.
constexpr bool is_range_lost(LossVersions range_losses, LossVersions ignored_losses) {
  return range_losses.cache > ignored_losses.cache || range_losses.pool > ignored_losses.pool;
}

inline bool is_range_lost(const ClusterMap& map, RoutingKey key, const Volume& volume) {
  return is_range_lost(get_range_losses(map, key), get_ignored_losses(volume));
}

constexpr bool is_pool_data_lost(const BaseSlice& base, const Volume& volume) {
  return is_range_lost({.pool = base.pool_loss_version}, get_ignored_losses(volume));
}

// Whether caches may have been destroyed whose loss is not declared yet.
inline bool is_loss_undecided(const ClusterMap& map) {
  return std::ranges::any_of(map.get_slices(), [](const Slice& slice) {
    return slice.may_be_dirty && (!slice.home || slice.interim_version != 0);
  });
}

// Whether any range of `volume` is lost. Takes constant time.
inline bool has_unaccepted_loss(const ClusterMap& map, const Volume& volume) {
  return is_range_lost(map.newest_losses, get_ignored_losses(volume));
}

// Returns the map version of the newest loss, accepted or not, of `volume` at `key`, or 0. Clearing
// the mark resets it for the caches, so no lock or intent from before a loss may outlast the mark.
inline MapVersion get_loss_version(const ClusterMap& map, RoutingKey key, const Volume& volume) {
  const LossVersions losses = get_range_losses(map, key);
  return std::max(losses.pool, losses.cache > get_last_clear_version(volume) ? losses.cache : 0);
}

// Whether `volume` has an unaccepted loss that is newer than the map version `open_version`.
inline bool is_opened_before_loss(const ClusterMap& map, const Volume& volume,
                                  MapVersion open_version) {
  const LossVersions ignored = get_ignored_losses(volume);
  return is_range_lost(map.newest_losses, {.cache = std::max(ignored.cache, open_version),
                                           .pool = std::max(ignored.pool, open_version)});
}

// Whether a loss of `volume` was accepted after a user opened it at the map version `open_version`.
// That user may have seen data that is now rolled back, so all its requests must fail.
constexpr bool is_opened_before_recovery(const Volume& volume, MapVersion open_version) {
  return open_version < volume.recovery_version;
}

// The same for a handle of one of its snapshots, which only a deletion of the volume invalidates.
constexpr bool is_opened_before_undeletion(const Volume& volume, MapVersion open_version) {
  return open_version < volume.undeletion_version;
}

}  // namespace symblock
