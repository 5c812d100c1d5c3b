#include "wire/adopted_map.hpp"

#include "base/test_hooks.hpp"
#include "map/administrators.hpp"

namespace symblock {

std::optional<MapPointer> AdoptedMap::adopt_newest_version() {
  MapPointer newest = store_.get_map();
  if (!newest || newest->version <= get_version()) return std::nullopt;
  MapPointer previous = std::exchange(map_, std::move(newest));
  reference_ = {map_->version, static_cast<uint16_t>(map_->hash)};

  if (identity_.kind == PeerKind::kNode && !is_incarnation_current(identity_)) {
    // A node that was removed and added again has a new ID.
    const Node* node = map_->find_node(std::string_view(identity_.name));
    if (node != nullptr &&
        (identity_.shard.node == 0 || node->incarnation == identity_.incarnation)) {
      identity_.shard.node = node->id;
    }
  }
  return previous;
}

std::optional<uint64_t> AdoptedMap::find_map_hash(MapVersion version) const {
  if (version == 0) return 0;
  if (!is_rule_enabled("map.history_check")) return std::nullopt;
  return version == get_version() ? map_->hash : store_.find_hash(version);
}

bool AdoptedMap::is_incarnation_current(const Identity& identity) const {
  const Node* node = map_ ? map_->find_node(identity.shard.node) : nullptr;
  return node != nullptr && node->incarnation == identity.incarnation;
}

bool AdoptedMap::is_key_revoked(const Identity& peer) const {
  if (const AdministratorId id = peer.get_administrator_id(); id != 0) {
    return map_ && id < map_->settings.next_administrator_id &&
           find_administrator(*map_, id) == nullptr;
  }
  if (peer.credential.role != CredentialRole::kHost ||
      peer.credential.key_version > get_version()) {
    return false;
  }
  const Host* host = nullptr;
  if (map_) host = peer.host_id != 0 ? map_->find_host(peer.host_id) : map_->find_host(peer.name);
  return host == nullptr || host->key_version != peer.credential.key_version ||
         host->key_issuer_id != peer.credential.administrator_id;
}

}  // namespace symblock
