#include "client/writer.hpp"

#include <utility>

#include "client/router.hpp"

namespace symblock {

Writer::Writer(Client& client, Handler& handler)
    : router_(client.get_router()), handler_(handler), id_(router_.allocate_writer_id()) {}

std::set<const BlockRequest*> Writer::list_challenged_requests() const {
  std::set<const BlockRequest*> requests;
  for (const Challenge& challenge : challenges_)
    requests.insert(challenge.refused_operation->request);
  return requests;
}

void Writer::start_probe() {
  probe_times_ = router_.get_shard_times();
  probed_count_ = challenges_.size();
  is_probing_ = true;
}

void Writer::confirm_probe() {
  if (has_ended_) return;
  SYMBLOCK_CHECK(is_probing_);
  is_probing_ = false;
  evidence_.swap(probe_times_);
  answer_challenges(probed_count_);
}

void Writer::end() {
  has_ended_ = true;
  answer_challenges(challenges_.size());
}

void Writer::add_challenge(const Challenge& challenge) {
  const bool needed_probe = needs_probe();
  challenges_.push_back(challenge);
  if (has_ended_) return answer_challenges(1);
  if (!needed_probe) handler_.handle_challenge();
}

void Writer::answer_challenges(size_t count) {
  for (size_t index = 0; index < count; ++index) {
    router_.answer_challenge(challenges_[index]);
  }
  challenges_.erase(challenges_.begin(), challenges_.begin() + static_cast<ptrdiff_t>(count));
  probed_count_ = 0;
}

ShardTime Writer::get_evidence(uint64_t shard_key) const {
  const auto entry = evidence_.find(shard_key);
  return entry == evidence_.end() ? 0 : entry->second;
}

}  // namespace symblock
