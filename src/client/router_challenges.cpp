// The router's part of hold and confirm: each write's evidence, and the answers to challenges.
#include <bit>

#include "base/test_hooks.hpp"
#include "client/router.hpp"
#include "wire/challenge_timeout.hpp"

namespace symblock {

WriterId Router::allocate_writer_id() {
  return IntegerHash()(IntegerHash()(session_id_) + ++writer_count_) | 1;
}

bool Router::is_writer_ended(const ClientOperation& operation) {
  const BlockRequest& request = *operation.request;
  return request.writer != nullptr && request.writer->has_ended_;
}

void Router::add_evidence(const ClientOperation& operation, IoRequest& header) {
  if (operation.is_lookup) [[unlikely]] {
    return set_lookup_key(header, operation.request->lookup_session_id,
                          operation.request->lookup_request_id);
  }
  const Writer* writer = operation.request->writer;
  header.writer_id =
      writer != nullptr && is_rule_enabled("identify_writers") ? writer->get_id() : writer_id_;
  if (!operation.is_mutation()) return;
  // The process is running, which says nothing about a front end's client.
  const ShardTimes& times = writer != nullptr && is_rule_enabled("evidence_per_writer")
                                ? writer->evidence_
                                : shard_times_;
  header.shard_time = times.get_time(operation.home);
  header.timeout_count = operation.timeout_count;
  // Behind a backlog, a confirmation takes as long as any request.
  const Duration latency = retry_interval_ * static_cast<int64_t>(congestion_.get_queue_ticks());
  if (congestion_.get_queue_ticks() > silence_ticks_ && latency >= kChallengeTimeout &&
      is_rule_enabled("client.extend_challenge_timeout")) [[unlikely]] {
    header.timeout_count += static_cast<uint16_t>(
        std::bit_width(static_cast<uint64_t>(latency * 3 / 2 / kChallengeTimeout)));
  }
}

const Router::Attempt* Router::find_attempt(uint64_t tag) const {
  const auto index = static_cast<uint32_t>(tag);
  if (index >= attempts_.size()) return nullptr;
  const Attempt& attempt = attempts_[index];
  return attempt.link != nullptr && attempt.tag == tag ? &attempt : nullptr;
}

const ClientOperation* Router::find_operation(uint64_t tag) const {
  const Attempt* attempt = find_attempt(tag);
  return attempt != nullptr ? attempt->operation : nullptr;
}

bool Router::handle_challenge(Channel& channel, const Message& message) {
  ByteSpan body = message.body;
  const auto challenge = consume_value<WriteChallenge>(body);
  if (!challenge) return false;
  // The reply may have overtaken it as a datagram.
  const Attempt* attempt = find_attempt(challenge->tag);
  if (attempt == nullptr || attempt->link->find_channel() != &channel) return true;
  record_probe("client.write_challenged");
  if (!message.is_datagram) attempt->link->record_progress(tick_);
  attempts_[static_cast<uint32_t>(challenge->tag)].is_challenge_datagram = message.is_datagram;
  const ClientOperation* operation = attempt->operation;
  if (operation != nullptr) shard_times_.set_time(operation->home, challenge->time);
  Writer* writer = operation != nullptr ? operation->request->writer : nullptr;
  if (writer != nullptr && is_rule_enabled("confirm_per_writer")) {
    // A silent writer's backlog would hold its flow's credit for one timeout after another.
    if (writer->unconfirmed_writes_.empty() ||
        !is_rule_enabled("deny_challenges_of_silent_writer")) {
      writer->add_challenge(*challenge);
    } else {
      answer_challenge(*challenge, /*is_writer_running=*/false);
    }
  } else {
    answer_challenge(*challenge, operation != nullptr);
  }
  return true;
}

// A superseded attempt is dropped, so that it delays no other write.
void Router::answer_challenge(const WriteChallenge& challenge, bool is_writer_running) {
  const Attempt* attempt = find_attempt(challenge.tag);
  Channel* channel = attempt != nullptr ? attempt->link->find_channel() : nullptr;
  if (channel == nullptr) return;
  const WriteConfirmation confirmation{
      challenge, is_writer_running && attempt->operation != nullptr ? 1U : 0U};
  // After the loss of either datagram, the home repeats its challenge on the connection.
  if (attempt->is_challenge_datagram && channel->try_send_datagram(confirmation)) return;
  channel->send(MessageType::kWriteConfirmation, confirmation);
}

// A silent client's write would otherwise delay others by ever longer timeouts.
bool Router::repeat_unconfirmed_write(ClientOperation& operation) {
  record_probe("client.write_unconfirmed");
  // It leaves room for what add_evidence adds.
  if (operation.timeout_count < UINT8_MAX) ++operation.timeout_count;
  Writer* writer = operation.request->writer;
  if (writer != nullptr && writer->has_challenges() && is_rule_enabled("await_silent_writer")) {
    writer->unconfirmed_writes_.push_back(&operation);
    return true;
  }
  route_operation(operation);
  return false;
}

void Router::resume_write(ClientOperation& operation) {
  start_timer();
  route_operation(operation);
}

}  // namespace symblock
