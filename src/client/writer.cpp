#include "client/writer.hpp"

#include <utility>

#include "client/router.hpp"

namespace symblock {

Writer::Writer(Client& client, Handler& handler)
    : router_(client.get_router()), handler_(handler), id_(router_.allocate_writer_id()) {}

std::set<const BlockRequest*> Writer::list_challenged_requests() const {
  std::set<const BlockRequest*> requests;
  if (router_.is_session_closed()) return requests;
  for (const WriteChallenge& challenge : challenges_) {
    if (const ClientOperation* write = router_.find_operation(challenge.tag)) {
      requests.insert(write->request);
    }
  }
  for (const ClientOperation* write : unconfirmed_writes_) requests.insert(write->request);
  return requests;
}

void Writer::start_probe() {
  // A map version can end the writer, so no time of a version that is still unknown is evidence.
  probe_times_ = router_.has_times_of_newer_map() ? evidence_ : router_.get_shard_times();
  probed_count_ = challenges_.size();
  is_probing_ = true;
}

void Writer::confirm_probe() {
  if (has_ended_) return;
  SYMBLOCK_CHECK(is_probing_);
  is_probing_ = false;
  std::swap(evidence_, probe_times_);
  if (!first_evidence_) first_evidence_ = evidence_;
  answer_challenges(probed_count_);
}

void Writer::end() {
  has_ended_ = true;
  answer_challenges(challenges_.size());
}

void Writer::add_challenge(const WriteChallenge& challenge) {
  const bool needed_probe = needs_probe();
  challenges_.push_back(challenge);
  if (has_ended_) return answer_challenges(1);
  if (!needed_probe) handler_.handle_challenge();
}

void Writer::answer_challenges(size_t count) {
  for (size_t index = 0; index < count; ++index) {
    router_.answer_challenge(challenges_[index], !has_ended_);
  }
  challenges_.erase(challenges_.begin(), challenges_.begin() + static_cast<ptrdiff_t>(count));
  probed_count_ = 0;
  for (ClientOperation* write : std::exchange(unconfirmed_writes_, {})) {
    if (!router_.is_session_closed()) router_.resume_write(*write);
  }
}

}  // namespace symblock
