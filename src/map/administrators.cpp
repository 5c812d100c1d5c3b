#include "map/administrators.hpp"

#include <cerrno>

#include "base/test_hooks.hpp"
#include "map/catalog_transitions.hpp"
#include "map/map_check.hpp"

namespace symblock {
namespace {

const Administrator& get_first_administrator() {
  static const Administrator administrator{kFirstAdministratorId, "admin",
                                           AdminRole::kAdministrator};
  return administrator;
}

}  // namespace

std::vector<const Administrator*> list_administrators(const ClusterMap& map) {
  if (map.administrators->empty()) return {&get_first_administrator()};
  std::vector<const Administrator*> administrators;
  for (const auto& [id, entry] : *map.administrators) administrators.push_back(&entry);
  return administrators;
}

const Administrator* find_administrator(const ClusterMap& map, AdministratorId id) {
  return map.administrators->empty() && id == kFirstAdministratorId
             ? &get_first_administrator()
             : map.administrators->find_value(id);
}

const Administrator* find_administrator(const ClusterMap& map, std::string_view name) {
  for (const Administrator* administrator : list_administrators(map)) {
    if (administrator->name == name) return administrator;
  }
  return nullptr;
}

Result<void> check_admin_role(const ClusterMap& map, AdministratorId id, AdminRole required_role) {
  if (id == 0) return {};
  const Administrator* administrator = find_administrator(map, id);
  if (administrator == nullptr) {
    return make_error(EKEYREVOKED, "the administrator with ID {} was deleted", id);
  }
  if (administrator->role >= required_role) return {};
  return make_error(EPERM, "the operation needs the role {}, and {:?} has the role {}",
                    get_admin_role_name(required_role), administrator->name,
                    get_admin_role_name(administrator->role));
}

Result<AdministratorId> create_administrator(MapEditor& editor, const std::string& name,
                                             AdminRole role, AdministratorId creator_id) {
  const ClusterMap& map = editor.get_map();
  if (auto result = check_name(name, "administrator"); !result) {
    return tl::unexpected(result.error());
  }
  if (role > AdminRole::kAdministrator) {
    return make_error(EINVAL, "role {} is unknown", static_cast<int>(role));
  }
  if (find_administrator(map, name) != nullptr) {
    return make_error(EEXIST, "administrator {:?} already exists", name);
  }
  if (map.administrators->size() >= kMaxAdministratorCount ||
      map.settings.next_administrator_id > kMaxAdministratorId) {
    return make_error(ENOSPC,
                      "cannot create an administrator: the limits are {} at once and {} ever",
                      kMaxAdministratorCount, kMaxAdministratorId);
  }
  if (map.administrators->empty()) editor.put_administrator(get_first_administrator());
  const AdministratorId id = editor.edit_settings().next_administrator_id++;
  editor.put_administrator({id, name, role, map.version, creator_id});
  return id;
}

Result<void> delete_administrator(MapEditor& editor, std::string_view name) {
  const Administrator* administrator = find_administrator(editor.get_map(), name);
  if (administrator == nullptr) {
    return make_error(ENOENT, "administrator {:?} does not exist", name.substr(0, kMaxNameSize));
  }
  const AdministratorId id = administrator->id;
  if (std::ranges::none_of(list_administrators(editor.get_map()), [id](const auto* other) {
        return other->id != id && other->role == AdminRole::kAdministrator;
      })) {
    return make_error(
        EBUSY, "{:?} is the last one with the role administrator; create another first", name);
  }
  if (is_rule_enabled("close_administrator_sessions")) {
    close_sessions(editor, [id](const Session& session) { return session.administrator_id == id; });
  }
  editor.erase_administrator(id);
  return {};
}

}  // namespace symblock
