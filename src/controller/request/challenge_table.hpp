// A shard's unanswered challenges: questions whether the writer of a request is still running.
#pragma once

#include <array>
#include <boost/intrusive/set.hpp>
#include <functional>
#include <map>
#include <utility>

#include "base/intrusive_list.hpp"
#include "cache/shard_cache.hpp"
#include "wire/io_messages.hpp"
#include "wire/messenger.hpp"

namespace symblock {

struct Request;
struct ShardContext;

// Its construction sends it to the requester, and its destruction discards any later answer.
class PendingChallenge {
 public:
  enum class State : uint8_t {
    kPending,
    kConfirmed,
    kFailed,  // The writer has ended, its connection has closed, or the timeout has expired.
  };
  // Runs once, when the state changes, which may be inside the constructor. It must not destroy a
  // challenge.
  using Callback = std::function<void(State state)>;

  // For a request that this shard executes.
  PendingChallenge(ShardContext& context, const Request& request, Callback callback);
  // Relays the home's challenge of a forwarded request, and has no timeout of its own.
  PendingChallenge(ShardContext& context, const ReplyTarget& target, ShardTime time,
                   Callback callback);

  [[nodiscard]] State get_state() const { return state_; }

 private:
  friend class ChallengeTable;
  using Key = std::pair<ChannelId, uint64_t>;  // The request's channel and tag.

  void finish(State state);

  ShardContext& context_;
  const Key key_;
  const ShardTime time_;
  Callback callback_;
  State state_ = State::kPending;
  WriterId writer_id_ = 0;
  uint32_t timeout_count_ = 0;  // As in IoRequest.
  uint64_t expiry_tick_ = 0;
  boost::intrusive::set_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>
      key_hook_;
  uint64_t repetition_tick_ = 0;
  ListHook timeout_hook_;
  ListHook repetition_hook_;
};

class ChallengeTable {
 public:
  // The timeout doubles with each one that the write has had, up to this many times.
  static constexpr uint32_t kMaxTimeoutCount = 6;
  // And this many times more for a bulk write, whose confirmation may follow megabytes of others.
  static constexpr uint32_t kBulkTimeoutExponent = 2;

  explicit ChallengeTable(ShardContext& context) : context_(context) {}

  // Handles a kWriteConfirmation. Returns false if it is malformed.
  bool handle_confirmation(const Channel& channel, ByteSpan body);
  void handle_close(const Channel& channel);
  // Returns whether any timeout is still running.
  bool handle_tick();
  // Whether a challenge of the same writer has timed out since `request` arrived, with at least as
  // many earlier timeouts. A silent writer's writes would otherwise lock their blocks in turn.
  [[nodiscard]] bool has_writer_timed_out(const Request& request) const;

 private:
  friend class PendingChallenge;

  struct KeyOfChallenge {
    using type = PendingChallenge::Key;  // NOLINT(readability-identifier-naming)
    const type& operator()(const PendingChallenge& challenge) const { return challenge.key_; }
  };

  struct Timeout {
    uint64_t arrival_count = 0;  // The shard's, at the timeout.
    uint32_t timeout_count = 0;  // Of its request.
  };

  void repeat_late_challenges();

  ShardContext& context_;
  uint64_t tick_ = 0;
  std::map<std::pair<ChannelId, WriterId>, Timeout> last_timeouts_;
  boost::intrusive::multiset<
      PendingChallenge,
      boost::intrusive::member_hook<PendingChallenge, decltype(PendingChallenge::key_hook_),
                                    &PendingChallenge::key_hook_>,
      boost::intrusive::key_of_value<KeyOfChallenge>, boost::intrusive::constant_time_size<false>>
      challenges_;
  // By timeout exponent, each in the order of expiry.
  std::array<IntrusiveList<PendingChallenge, &PendingChallenge::timeout_hook_>,
             kMaxTimeoutCount + kBulkTimeoutExponent + 1>
      timeouts_;
  // Those that were sent only as a datagram, oldest first.
  IntrusiveList<PendingChallenge, &PendingChallenge::repetition_hook_> datagram_challenges_;
};

}  // namespace symblock
