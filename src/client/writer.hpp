// The origin of writes that end together, such as an NBD connection. A write never replaces one
// that was submitted after its writer ended (docs/protocol.md, "Hold and confirm").
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "wire/io_messages.hpp"
#include "wire/shard_times.hpp"

namespace symblock {

class Client;
class Router;
struct BlockRequest;
struct ClientOperation;

// A home challenges a write that another writer may have overtaken. The front end then proves by a
// *probe* that its client is still waiting. Requests without a Writer belong to the process, which
// confirms at once.
//
// It must outlive its requests, and belongs to the client's reactor. Only its destructor may run
// after the client's. No function completes a request or calls the handler.
class Writer {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Runs from the event loop when needs_probe becomes true. It may call any function of the
    // writer, but must not destroy it or the client.
    virtual void handle_challenge() = 0;
  };

  // The writer has no evidence, so its writes are challenged until a probe has been confirmed.
  Writer(Client& client, Handler& handler);
  Writer(const Writer&) = delete;
  Writer& operator=(const Writer&) = delete;

  [[nodiscard]] WriterId get_id() const { return id_; }
  // Whether a challenge has arrived since the last start_probe.
  [[nodiscard]] bool needs_probe() const { return probed_count_ < challenges_.size(); }
  // Whether any challenge is unanswered. Other writers' requests may be waiting for it.
  [[nodiscard]] bool has_challenges() const { return !challenges_.empty(); }
  // Returns the requests that cannot complete before another confirm_probe or end.
  [[nodiscard]] std::set<const BlockRequest*> list_challenged_requests() const;

  // Copies the shard times, and assigns all unanswered challenges to the probe. It replaces an
  // unfinished probe, and needs no challenge.
  void start_probe();
  // The client was still waiting at some moment after the last start_probe. Confirms that probe's
  // challenges, and makes its copy the evidence. needs_probe is true afterward if more have
  // arrived.
  void confirm_probe();
  // Returns to the evidence of the first probe, if later probes may have proved nothing.
  void revert_evidence() { evidence_ = first_evidence_.value_or(ShardTimes()); }
  // The client may have ended. Each write that is challenged, now or later, is dropped and
  // completes with ECANCELED. The other writes continue.
  void end();

 private:
  friend class Router;

  void add_challenge(const WriteChallenge& challenge);
  // Answers the oldest `count` challenges, and repeats the unconfirmed writes.
  void answer_challenges(size_t count);

  Router& router_;
  Handler& handler_;
  const WriterId id_;
  ShardTimes evidence_;
  std::optional<ShardTimes> first_evidence_;
  ShardTimes probe_times_;
  std::vector<WriteChallenge> challenges_;            // Unanswered, oldest first.
  std::vector<ClientOperation*> unconfirmed_writes_;  // Their homes have refused them.
  size_t probed_count_ = 0;
  bool is_probing_ = false;
  bool has_ended_ = false;
};

}  // namespace symblock
