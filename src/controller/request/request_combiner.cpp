#include "controller/request/request_combiner.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/shard_context.hpp"

namespace symblock {
namespace {

// Each batch visits every group.
constexpr size_t kMaxGroupCount = 64;

}  // namespace

RequestCombiner::RequestCombiner(ShardContext& context)
    : context_(context), alarm_(context.reactor.create_alarm([this] { send_due_groups(); })) {}

bool RequestCombiner::try_add_request(Request& request) {
  const auto& home = context_.get_map().get_slice(request.key).home;
  if (!home) return false;
  const std::pair key(get_request_range(request.header), home->shard);
  if (groups_.size() == kMaxGroupCount && !groups_.contains(key)) return false;
  Group& group = groups_[key];
  request.retain_payload();
  if (group.is_in_flight && !is_rule_enabled("combine_only_earlier_requests")) {
    group.followers.push_back(request);
    return true;
  }
  group.waiting_requests.push_back(request);
  ++group.waiting_count;
  return true;
}

void RequestCombiner::send_due_groups() {
  const Timestamp now = context_.reactor.get_time();
  Timestamp deadline = Timestamp::max();
  for (auto entry = groups_.begin(); entry != groups_.end();) {
    Group& group = entry->second;
    if (!group.is_in_flight && group.waiting_count != 0) {
      if (now >= group.next_send_time || group.waiting_count >= kFullGroupSize) {
        send_leader(group);
      } else {
        deadline = std::min(deadline, group.next_send_time);
      }
    }
    const bool is_idle = !group.is_in_flight && now >= group.next_send_time;
    entry = is_idle ? groups_.erase(entry) : std::next(entry);
  }
  if (deadline != Timestamp::max()) alarm_->set_deadline(deadline);
}

void RequestCombiner::send_leader(Group& group) {
  RequestRouter& router = context_.router;
  group.next_send_time = context_.reactor.get_time() + context_.options.combining_interval;
  Request& leader = group.waiting_requests.back();
  IoRequest header = leader.header;
  const bool has_other_writers =
      !leader.is_read_only() && is_rule_enabled("leader_with_other_writers_conflicts") &&
      std::ranges::any_of(group.waiting_requests, [&](const Request& request) {
        return request.header.writer_id != header.writer_id;
      });
  header.flags = kIoLeader | (has_other_writers ? kIoHasOtherWriters : 0);
  header.outstanding_cost = std::exchange(group.waiting_count, 0) - 1;
  const auto handle_reply = [this, &group, target = leader.reply](const IoReply& reply,
                                                                  ByteSpan body) {
    context_.router.relay_reply(target, reply, body);
    answer_followers(group, reply, body);
  };
  if (context_.slices.find_home(leader.key) == nullptr &&
      router.send_to_home(leader, header, handle_reply) == IoStatus::kOk) {
    router.release_request(leader);
    group.followers.swap(group.waiting_requests);
    group.is_in_flight = true;
    return;
  }
  record_probe("controller.group_dissolved");
  while (!group.waiting_requests.empty()) {
    Request& request = group.waiting_requests.front();
    group.waiting_requests.pop_front();
    request.header.flags &= ~kIoCombine;
    router.route_request(request);
  }
}

// This shard has adopted the reply's map version, so it checks each follower as the home would.
// The host sends a repeated request to the home, which gives it its own status.
void RequestCombiner::answer_followers(Group& group, const IoReply& reply, ByteSpan body) {
  RequestRouter& router = context_.router;
  group.is_in_flight = false;
  while (!group.followers.empty()) {
    Request& request = group.followers.front();
    if (reply.status != IoStatus::kOk || !is_permitted(request)) {
      record_probe("controller.follower_refused");
      router.finish_request(request, IoStatus::kRetry);
      continue;
    }
    record_probe(request.is_read_only() ? "controller.read_combined" : "controller.write_combined");
    ++context_.metrics.host_operation_count;
    router.relay_reply(request.reply, reply, body);
    router.release_request(request);
  }
}

bool RequestCombiner::is_permitted(const Request& request) const {
  if (!is_rule_enabled("check_followers")) return true;
  // The leader may be the sole writer's, whose flushes list it only once its reply has arrived.
  if (!request.is_read_only() &&
      context_.sole_writers.is_excluded(request.header.volume_id, request.header.session_id) &&
      is_rule_enabled("refuse_excluded_followers")) {
    return false;
  }
  const auto* volume = context_.router.find_volume(request.header.volume_id);
  return context_.router.check_permission(request) == IoStatus::kOk && volume != nullptr &&
         !volume->is_deleted && !RequestRouter::has_stale_handle(request, *volume);
}

}  // namespace symblock
