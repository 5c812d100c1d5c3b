#include "controller/snapshot/cut_gate.hpp"

#include <cerrno>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/cut_transitions.hpp"

namespace symblock {

CutGate::CutGate(ShardContext& context) : context_(context) {}

CutGate::~CutGate() = default;

// Below the cut_version, an answer to a later ping shows that the request arrived before the
// instant, because a newer map would have come with it. From the cut_version on, the arbiter has
// adopted the map of an answered ping, so the instant has passed.
bool CutGate::try_pass_cut(HomeContext& home, const Request& request) {
  if (!has_volume(request.header.volume_id) || arbiter_ == context_.get_shard_id()) return true;
  if (cut_version_ == 0
          ? request.arrival_number <= confirmed_arrival_count_ ||
                !is_rule_enabled("gate_before_cut")
          : cut_version_ <= confirmed_map_version_ || !is_rule_enabled("gate_after_cut")) {
    return true;
  }
  record_probe("controller.write_awaits_arbiter");
  if (std::ranges::find(waiting_homes_, &home.get_home()) == waiting_homes_.end()) {
    waiting_homes_.emplace_back(&home.get_home());
  }
  return false;
}

WriteVersion CutGate::allocate_write_version(VolumeId volume_id, MapVersion intent_version) {
  const WriteVersion version = context_.allocate_write_version();
  if (cut_version_ == 0 || !has_volume(volume_id)) return version;
  const bool is_in_cut = intent_version != 0 && intent_version < cut_version_;
  if (is_in_cut) record_probe("controller.part_applied_after_cut");
  const bool needs_odd_version = is_in_cut ? is_rule_enabled("odd_version_for_earlier_intent")
                                           : !is_rule_enabled("even_version_after_cut");
  return (version % 2 == 1) == needs_odd_version ? version : context_.allocate_write_version();
}

void CutGate::handle_map(const ClusterMap* previous) {
  const ClusterMap& map = context_.get_map();
  if (previous != nullptr && previous->snapshots == map.snapshots) return;
  const std::vector<const Snapshot*> snapshots = list_cut_snapshots(map);
  const Snapshot no_cut;
  const Snapshot& cut = snapshots.empty() ? no_cut : *snapshots.front();
  if (std::exchange(prepare_version_, cut.prepare_version) != cut.prepare_version) {
    confirmed_arrival_count_ = 0;
    confirmed_map_version_ = 0;
    ping_state_ = PingState::kIdle;
    waited_tick_count_ = 0;
  }
  cut_version_ = cut.cut_version;
  arbiter_ = cut.arbiter;
  volume_ids_ = {};
  for (const Snapshot* snapshot : snapshots) {
    volume_ids_.insert(snapshot->volume_ids.begin(), snapshot->volume_ids.end());
  }
  wake_homes();
}

void CutGate::send_ping() {
  if (ping_state_ != PingState::kIdle) return;
  const auto handle_reply = [this, prepare_version = prepare_version_,
                             arrival_count = context_.router.get_arrival_count(),
                             map_version = context_.get_map().version](const IoReply& reply,
                                                                       ByteSpan) {
    if (prepare_version != prepare_version_) return;
    ping_state_ = reply.status == IoStatus::kOk ? PingState::kIdle : PingState::kFailed;
    if (ping_state_ == PingState::kFailed) return;
    confirmed_arrival_count_ = is_rule_enabled("ping_follows_arrival") ? arrival_count : UINT64_MAX;
    confirmed_map_version_ = map_version;
    waited_tick_count_ = 0;
    wake_homes();
  };
  const bool is_sent =
      context_.get_peer_link(arbiter_).send_request(
          MessageType::kIoRequest, {.operation = IoOperation::kPing}, 0, handle_reply) != nullptr;
  ping_state_ = is_sent ? PingState::kInFlight : PingState::kFailed;
}

void CutGate::wake_homes() {
  for (const HomePointer& home : std::exchange(waiting_homes_, {})) {
    if (!home->is_closed()) home->schedule_full_run();
  }
}

// Only a new map version ends the wait for an arbiter that does not answer.
void CutGate::handle_tick() {
  if (ping_state_ == PingState::kFailed) ping_state_ = PingState::kIdle;
  const int64_t max_tick_count = context_.options.failure_timeout / kTickInterval / 2 + 1;
  if (waiting_homes_.empty() || ++waited_tick_count_ != max_tick_count ||
      !is_rule_enabled("abort_cut_after_wait")) {
    return;
  }
  context_.control.propose_urgently(
      [version = prepare_version_](MapEditor& editor) -> Result<void> {
        if (abort_cut(editor, version)) return {};
        return make_error(EALREADY, "the cut of map version {} has ended", version);
      });
}

}  // namespace symblock
