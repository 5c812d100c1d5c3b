#include "http/paging.hpp"
#include "management/command_error.hpp"
#include "management/rollback_operations.hpp"
#include "management/snapshot_operations.hpp"
#include "map/snapshot_names.hpp"

namespace symblock {
namespace {

Json handle_snapshot_list(ApiCall& call) {
  std::vector<std::string> volume_names;
  if (call.has_argument("volume")) volume_names.push_back(call.get_string("volume"));
  Json rows = describe_snapshots(call.connection, volume_names);
  return select_page(call, std::move(rows.get_ref<Json::array_t&>()));
}

Json handle_snapshot_query(ApiCall& call) {
  const std::string name = call.get_string("name");
  const std::string volume_name(require_success(parse_snapshot_name(name)).volume_name);
  for (const Json& row : describe_snapshots(call.connection, {volume_name})) {
    if (row["name"] == name) return row;
  }
  throw CommandError(ENOENT, "snapshot {:?} does not exist", name);
}

Json handle_snapshot_creation(ApiCall& call) {
  const SnapshotSelection selection{call.get_names(), call.get_flag("durable")};
  std::optional<Json> rows;
  call.create_or_match([&] { rows = create_snapshots(call.connection, selection); },
                       [&] {
                         rows = describe_created_snapshots(call.connection, selection);
                         return rows.has_value();
                       });
  return call.describe_named_objects(rows.value());
}

template <auto kApplyChange>
Json handle_snapshot_change(ApiCall& call) {
  kApplyChange(call.connection, {.names = call.get_names(), .detaches = call.get_flag("detach")});
  return call.describe_change();
}

template <auto kApplyChange>
Json handle_rollback_change(ApiCall& call) {
  kApplyChange(call.connection,
               {call.get_names(), call.get_flag("accept_data_loss"), call.get_flag("detach")});
  return call.describe_change();
}

}  // namespace

void add_snapshot_routes(ApiRoutes& routes) {
  using enum AdminRole;
  using enum ParameterType;
  using enum ResponseKind;
  const ApiParameter name{"name", kString, "The snapshot, as VOLUME@NAME", true};
  const ApiParameter id = make_expected_id_parameter(ObjectKind::kSnapshot);
  const ApiParameter volume_id = make_expected_id_parameter(ObjectKind::kVolume);
  // clang-format off
  routes.insert(routes.end(), {
      {"GET", "/v1/snapshots", "listSnapshots", "List snapshots", kViewer, kPage,
       add_name_page_parameters({{"volume", kString, "Only this volume's"}}), handle_snapshot_list},
      {"POST", "/v1/snapshots", "createSnapshots", "Take snapshots, all at one instant", kOperator,
       kCreation,
       {{"name", kString, "One snapshot, as VOLUME@NAME"},
        {"names", kStrings, "Several instead. The response then has items"},
        {"durable", kBoolean, "Also wait until they are in the pool"}, volume_id},
       handle_snapshot_creation},
      {"GET", "/v1/snapshots/{name}", "getSnapshot", "Show a snapshot", kViewer, kObject, {name},
       handle_snapshot_query},
      {"DELETE", "/v1/snapshots/{name}", "deleteSnapshot", "Delete a snapshot", kOperator, kObject,
       {name, id, volume_id, {"detach", kBoolean, "Even if it is attached"}},
       handle_snapshot_change<delete_snapshots>},
      {"POST", "/v1/snapshots/{name}/hold", "holdSnapshot", "Protect a snapshot from deletion",
       kOperator, kObject, {name, id, volume_id}, handle_snapshot_change<hold_snapshots>},
      {"POST", "/v1/snapshots/{name}/release", "releaseSnapshot", "End a snapshot's hold",
       kOperator, kObject, {name, id, volume_id}, handle_snapshot_change<release_snapshots>},
      {"POST", "/v1/rollbacks", "rollBackVolumes", "Return volumes to the contents of snapshots",
       kOperator, kObject,
       {{"names", kStrings, "The snapshots, each as VOLUME@NAME", true},
        make_expected_id_parameter(ObjectKind::kSnapshot, "names"),
        make_expected_id_parameter(ObjectKind::kVolume, "names"),
        {"accept_data_loss", kBoolean, "Discard every write since the snapshots"},
        {"detach", kBoolean, "Even if the volumes are attached"}},
       handle_rollback_change<roll_back_volumes>},
      {"POST", "/v1/volumes/{name}/reopen", "reopenVolume", "Give up a rollback that cannot finish",
       kOperator, kObject,
       {{"name", kString, "The volume", true}, volume_id,
        {"accept_data_loss", kBoolean, "Although it may be half restored"}},
       handle_rollback_change<reopen_volumes>}});
  // clang-format on
}

}  // namespace symblock
