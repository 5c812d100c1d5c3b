#include "http/paging.hpp"
#include "management/deleted_volume_operations.hpp"
#include "management/interruption_marks.hpp"
#include "management/snapshot_operations.hpp"
#include "management/volume_deletion.hpp"
#include "management/volume_operations.hpp"
#include "map/snapshot_names.hpp"

namespace symblock {
namespace {

constexpr uint64_t kMaxBurstSeconds = UINT64_MAX / std::nano::den;

// Only what the map knows, since asking the nodes for the usage would slow each creation.
Json describe_new_volumes(const ApiCall& call) {
  const MapPointer map = call.connection.get_map();
  Json rows = Json::array();
  for (const std::string& name : call.get_names()) {
    const Volume& volume = require_volume(*map, name);
    rows.push_back({{"name", name},
                    {"id", volume.id},
                    {"size_bytes", volume.size},
                    {"policy", get_policy_name(volume.policy)}});
  }
  return call.describe_named_objects(rows);
}

// Whether each of the call's names is a volume for which `predicate` holds.
bool are_all_volumes(const ApiCall& call, const std::function<bool(const Volume&)>& predicate) {
  const MapPointer map = call.connection.get_map();
  return std::ranges::all_of(call.get_names(), [&](const std::string& name) {
    const Volume* volume = map->find_volume(name);
    return volume != nullptr && predicate(*volume);
  });
}

Json handle_volume_creation(ApiCall& call) {
  const AdminRequest request{
      .operation = AdminOperation::kCreateVolumes,
      .names = call.get_names(),
      .size = call.get_integer("size_bytes"),
      .policy =
          call.find_choice<WritePolicy>("policy", kPolicyNames).value_or(WritePolicy::kWriteBack)};
  call.create_or_match([&] { apply_naming_change(call.connection, request); },
                       [&] {
                         return are_all_volumes(call, [&](const Volume& volume) {
                           return volume.size == request.size && volume.policy == request.policy;
                         });
                       });
  return describe_new_volumes(call);
}

Json handle_clone_creation(ApiCall& call) {
  const CloneCreation creation{call.get_string("snapshot"), call.get_names()};
  const auto are_its_clones = [&] {
    const MapPointer map = call.connection.get_map();
    const auto source = get_readable_snapshot(VolumeView(*map, {}), creation.snapshot_name);
    return source && are_all_volumes(call, [&](const Volume& volume) {
             return !volume.ancestors.empty() &&
                    volume.ancestors.front().volume_id == source->volume->id &&
                    volume.ancestors.front().cut.cut_version == source->get_cut_version();
           });
  };
  call.create_or_match([&] { create_clones(call.connection, creation); }, are_its_clones);
  return describe_new_volumes(call);
}

Json handle_volume_list(ApiCall& call) {
  return make_page(
      call, describe_volumes(call.connection, get_page_selection(call), call.get_string("host")));
}

Json handle_volume_change(ApiCall& call) {
  VolumeChange change{.names = call.get_names(),
                      .policy = call.find_choice<WritePolicy>("policy", kPolicyNames)};
  change.limits.max_iops = call.find_argument<uint64_t>("max_iops");
  change.limits.max_bandwidth = call.find_argument<uint64_t>("max_bandwidth_bytes");
  change.limits.weight = call.find_argument<uint32_t>("weight");
  if (call.has_argument("burst_seconds")) {
    change.limits.burst_nanoseconds = call.get_integer("burst_seconds") * std::nano::den;
  }
  change_volumes(call.connection, change);
  return call.describe_change();
}

Json handle_volume_resize(ApiCall& call) {
  grow_volume(call.connection, {call.get_string("name"), call.get_integer("size_bytes"),
                                call.get_flag("allow_large_growth")});
  return call.describe_change();
}

Json handle_volume_rename(ApiCall& call) {
  apply_naming_change(call.connection, {.operation = AdminOperation::kRenameVolume,
                                        .name = call.get_string("name"),
                                        .new_name = call.get_string("new_name")});
  return call.describe_change();
}

Json handle_volume_deletion(ApiCall& call) {
  delete_volumes(call.connection, {.names = call.get_names(),
                                   .accept_data_loss = call.get_flag("accept_data_loss"),
                                   .detaches = call.get_flag("detach"),
                                   .includes_snapshots = call.get_flag("with_snapshots"),
                                   .purges = call.get_flag("purge")});
  return call.describe_change();
}

// Deleted volumes may share a name, so the cursor also has the ID.
Json handle_deleted_volume_list(ApiCall& call) {
  Json::array_t rows = describe_deleted_volumes(call.connection);
  const NameSelection selection = get_page_selection(call);
  std::erase_if(rows, [&](const Json& row) {
    return !selection.matches_search(row["name"].get_ref<const std::string&>());
  });
  for (Json& row : rows) {
    row["key"] =
        fmt::format("{},{:020}", row["name"].get<std::string>(), row["id"].get<VolumeId>());
  }
  Json page = select_page(call, std::move(rows), "key");
  for (Json& row : page["items"]) row.erase("key");
  return page;
}

Json handle_volume_undeletion(ApiCall& call) {
  undelete_volume(call.connection,
                  {call.get_string("name"), call.get_string("new_name"), call.get_integer("id")});
  return call.describe_change();
}

Json handle_volume_purge(ApiCall& call) {
  purge_volumes(call.connection, {call.get_names(), call.get_integer("id"), call.get_flag("all")});
  return call.describe_change();
}

}  // namespace

void add_volume_routes(ApiRoutes& routes) {
  using enum AdminRole;
  using enum ParameterType;
  using enum ResponseKind;
  const ApiParameter name{"name", kString, "The volume", true};
  const ApiParameter id = make_expected_id_parameter(ObjectKind::kVolume);
  const ApiParameter new_name{"name", kString, "One new volume"};
  const ApiParameter new_names{"names", kStrings, "Several instead. The response then has items"};
  const ApiParameter size{"size_bytes", kInteger, "A multiple of 512", true};
  const ApiParameter policy =
      make_choice_parameter("policy", "What waits for the pool", kPolicyNames);
  // clang-format off
  routes.insert(routes.end(), {
      {"GET", "/v1/volumes", "listVolumes", "List volumes", kViewer, kPage,
       add_name_page_parameters({{"host", kString, "Only those granted to this host"}}),
       handle_volume_list},
      {"POST", "/v1/volumes", "createVolumes", "Create thin volumes, all or none", kOperator,
       kCreation, {new_name, new_names, size, policy}, handle_volume_creation},
      {"POST", "/v1/snapshots/{snapshot}/clone", "cloneSnapshot",
       "Create writable copies of a snapshot, all or none", kOperator, kCreation,
       {{"snapshot", kString, "The snapshot, as VOLUME@NAME", true}, new_name, new_names,
        make_expected_id_parameter(ObjectKind::kVolume, "snapshot"),
        make_expected_id_parameter(ObjectKind::kSnapshot, "snapshot")},
       handle_clone_creation},
      {"GET", "/v1/volumes/{name}", "getVolume", "Show a volume", kViewer, kObject, {name},
       [](ApiCall& call) { return describe_volume(call.connection, call.get_string("name")); }},
      {"PATCH", "/v1/volumes/{name}", "changeVolume", "Change a volume's policy or limits",
       kOperator, kObject,
       {name, id, policy,
        {"max_iops", kInteger, "Requests per second, or 0 for no limit"},
        {"max_bandwidth_bytes", kInteger, "Bytes per second, or 0 for no limit"},
        {"burst_seconds", kInteger, "How much of its limits an idle volume saves", false, 0,
         kMaxBurstSeconds},
        {"weight", kInteger, "Its share of a saturated controller", false, 1, kMaxVolumeWeight}},
       handle_volume_change},
      {"DELETE", "/v1/volumes/{name}", "deleteVolume", "Delete a volume", kOperator, kObject,
       {name, id,
        {"accept_data_loss", kBoolean, "Even if it holds data"},
        {"detach", kBoolean, "Even if it is attached"},
        {"with_snapshots", kBoolean, "Also delete its snapshots"},
        {"purge", kBoolean, "At once and for good. It needs the role administrator"}},
       handle_volume_deletion},
      {"GET", "/v1/deleted-volumes", "listDeletedVolumes", "List the volumes that can be undeleted",
       kViewer, kPage, add_name_page_parameters({}), handle_deleted_volume_list},
      {"POST", "/v1/deleted-volumes/{name}/undelete", "undeleteVolume",
       "Restore a deleted volume and its snapshots", kOperator, kObject,
       {name, {"new_name", kString, "Its new name"},
        {"id", kInteger, "Its ID. By default it is the last deleted one of that name", false, 1}},
       handle_volume_undeletion},
      {"DELETE", "/v1/deleted-volumes/{name}", "purgeVolumes",
       "Free the space of a deleted volume", kAdministrator, kObject,
       {name, {"id", kInteger, "Its ID, if several deleted volumes have the name", false, 1},
        {"all", kBoolean, "Purge every deleted volume of this name"}},
       handle_volume_purge},
      {"POST", "/v1/volumes/{name}/resize", "resizeVolume", "Grow a volume", kOperator, kObject,
       {name, id, size, {"allow_large_growth", kBoolean, "Even to 100 times its size or more"}},
       handle_volume_resize},
      {"POST", "/v1/volumes/{name}/rename", "renameVolume", "Rename a volume", kOperator, kObject,
       {name, id, {"new_name", kString, "Its new name", true}}, handle_volume_rename},
      {"POST", "/v1/volumes/{name}/attach", "attachVolume", "Issue a pinned NBD export name",
       kOperator, kObject, {name, id},
       [](ApiCall& call) {
         return Json{{"name", call.get_string("name")},
                     {"export_name", issue_pinned_name(call.connection, call.get_string("name"))}};
       }}});
  // clang-format on
}

}  // namespace symblock
