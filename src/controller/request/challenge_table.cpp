#include "controller/request/challenge_table.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "wire/challenge_timeout.hpp"

namespace symblock {
namespace {

constexpr uint64_t kChallengeTimeoutTickCount = kChallengeTimeout / kTickInterval;
// A shorter wait would repeat most challenges of a host with a backlog.
constexpr uint64_t kRepetitionTickCount = 4;
// Forgetting a timeout costs only another one.
constexpr size_t kMaxRememberedTimeoutCount = 4096;

}  // namespace

PendingChallenge::PendingChallenge(ShardContext& context, const Request& request, Callback callback)
    : PendingChallenge(context, request.reply, context.router.get_recent_writes().advance_clock(),
                       std::move(callback)) {
  record_probe("controller.write_challenged");
  ++context.metrics.challenge_count;
  if (state_ != State::kPending || !is_rule_enabled("time_out_challenges")) return;
  writer_id_ = request.header.writer_id;
  timeout_count_ = request.header.timeout_count;
  uint32_t exponent = 0;
  if (is_rule_enabled("double_challenge_timeout")) {
    exponent = std::min<uint32_t>(request.header.timeout_count, ChallengeTable::kMaxTimeoutCount);
  }
  if (get_work_class(request.payload.size() / kBlockSize) == WorkClass::kBulk) {
    exponent += ChallengeTable::kBulkTimeoutExponent;
  }
  ChallengeTable& table = context.challenges;
  expiry_tick_ = table.tick_ + (kChallengeTimeoutTickCount << exponent);
  table.timeouts_.at(exponent).push_back(*this);
}

PendingChallenge::PendingChallenge(ShardContext& context, const ReplyTarget& target, ShardTime time,
                                   Callback callback)
    : context_(context),
      key_(target.channel_id, target.tag),
      time_(time),
      callback_(std::move(callback)) {
  if (!context.admission.is_connected(target)) {
    finish(State::kFailed);
    return;
  }
  context.challenges.challenges_.insert(*this);
  Channel& channel = context.admission.get_channel(target);
  const WriteChallenge challenge{target.tag, time};
  // A forwarder relays the answer on the connection.
  if (channel.get_peer().kind == PeerKind::kNode || !is_rule_enabled("datagram.send_challenges") ||
      !channel.try_send_datagram(challenge)) {
    channel.send(MessageType::kWriteChallenge, challenge);
    return;
  }
  record_probe("datagram.challenge_sent");
  repetition_tick_ = context.challenges.tick_ + kRepetitionTickCount;
  context.challenges.datagram_challenges_.push_back(*this);
}

void PendingChallenge::finish(State state) {
  key_hook_.unlink();
  timeout_hook_.unlink();
  repetition_hook_.unlink();
  state_ = state;
  callback_(state);
}

bool ChallengeTable::handle_confirmation(const Channel& channel, ByteSpan body) {
  const auto confirmation = consume_value<WriteConfirmation>(body);
  if (!confirmation || !body.empty()) return false;
  const auto entry = challenges_.find({channel.get_id(), confirmation->challenge.tag});
  if (entry != challenges_.end() && (entry->time_ == confirmation->challenge.time ||
                                     !is_rule_enabled("match_confirmation_to_challenge"))) {
    entry->finish(confirmation->is_writer_running != 0 ? PendingChallenge::State::kConfirmed
                                                       : PendingChallenge::State::kFailed);
  }
  return true;
}

void ChallengeTable::handle_close(const Channel& channel) {
  if (!is_rule_enabled("fail_challenges_at_close")) return;
  auto entry = challenges_.lower_bound({channel.get_id(), 0});
  while (entry != challenges_.end() && entry->key_.first == channel.get_id()) {
    (entry++)->finish(PendingChallenge::State::kFailed);
  }
}

bool ChallengeTable::has_writer_timed_out(const Request& request) const {
  const auto entry = last_timeouts_.find({request.reply.channel_id, request.header.writer_id});
  return entry != last_timeouts_.end() && request.arrival_number <= entry->second.arrival_count &&
         request.header.timeout_count <= entry->second.timeout_count &&
         is_rule_enabled("time_out_writers_once");
}

void ChallengeTable::repeat_late_challenges() {
  while (!datagram_challenges_.empty() && datagram_challenges_.front().repetition_tick_ <= tick_) {
    const PendingChallenge& challenge = datagram_challenges_.front();
    datagram_challenges_.pop_front();
    Channel* channel = context_.messenger.find_channel(challenge.key_.first);
    if (channel == nullptr || !is_rule_enabled("datagram.repeat_challenges")) continue;
    record_probe("datagram.challenge_repeated");
    channel->send(MessageType::kWriteChallenge,
                  WriteChallenge{challenge.key_.second, challenge.time_});
  }
}

bool ChallengeTable::handle_tick() {
  ++tick_;
  repeat_late_challenges();
  bool has_timeouts = !datagram_challenges_.empty();
  for (auto& challenges : timeouts_) {
    while (!challenges.empty() && challenges.front().expiry_tick_ <= tick_) {
      record_probe("controller.challenge_timeout");
      ++context_.metrics.challenge_timeout_count;
      PendingChallenge& challenge = challenges.front();
      if (last_timeouts_.size() == kMaxRememberedTimeoutCount) last_timeouts_.clear();
      last_timeouts_[{challenge.key_.first, challenge.writer_id_}] = {
          context_.router.get_arrival_count(), challenge.timeout_count_};
      challenge.finish(PendingChallenge::State::kFailed);
    }
    has_timeouts |= !challenges.empty();
  }
  return has_timeouts;
}

}  // namespace symblock
