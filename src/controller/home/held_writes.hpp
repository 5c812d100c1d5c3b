// The writes that one home holds until their writers have confirmed them, in arrival order per
// block (docs/protocol.md, "Hold and confirm"). Each operation's cost depends only on the size of
// its request.
#pragma once

#include <tsl/robin_map.h>

#include <boost/container/small_vector.hpp>
#include <optional>
#include <vector>

#include "base/hash.hpp"
#include "controller/home/home_context.hpp"
#include "controller/request/challenge_table.hpp"
#include "controller/request/request.hpp"

namespace symblock {

class HeldWrites;

// A request's position among the held writes. Destroying it gives up the position, and with it any
// confirmation.
class HeldWrite {
 public:
  HeldWrite(HeldWrites& writes, Request& request, const BlockRange& range);
  HeldWrite(const HeldWrite&) = delete;
  HeldWrite& operator=(const HeldWrite&) = delete;
  ~HeldWrite();

  [[nodiscard]] bool has_failed() const {
    return challenge_ && challenge_->get_state() == PendingChallenge::State::kFailed;
  }

 private:
  friend class HeldWrites;

  // Its neighbors in the queue of one block.
  struct Neighbors {
    HeldWrite* previous = nullptr;
    HeldWrite* next = nullptr;
  };

  Neighbors& get_neighbors(uint64_t block) { return neighbors_[block - range_.first_block]; }
  [[nodiscard]] bool is_unanswered() const {
    return challenge_ && challenge_->get_state() == PendingChallenge::State::kPending;
  }

  HeldWrites& writes_;
  Request& request_;
  const BlockRange range_;
  boost::container::small_vector<Neighbors, 1> neighbors_;
  uint32_t queued_block_count_ = 0;  // The blocks in which it has a previous write.
  bool takes_lock_ = false;
  bool is_suspended_ = false;  // Its request is in one of the two lists of HeldWrites.
  std::optional<PendingChallenge> challenge_;
  ListHook hook_;
};

class HeldWrites {
 public:
  // A write covers no more, which bounds the search.
  static constexpr size_t kMaxCoveredCount = 32;
  using RequestList = std::vector<Request*>;

  explicit HeldWrites(HomeContext& home) : home_(home) {}
  HeldWrites(const HeldWrites&) = delete;
  HeldWrites& operator=(const HeldWrites&) = delete;
  ~HeldWrites();
  // Voids all positions and confirmations, and moves the suspended requests to `requests`.
  void close(RequestQueue& requests);

  [[nodiscard]] bool empty() const { return last_writes_.empty(); }
  [[nodiscard]] bool has_overlap(const BlockRange& range) const;

  // Each gives `request` the last position in its blocks. A request for a lock on `range` is
  // confirmed later, through its coordinator.
  void add_write(Request& request, bool needs_challenge);
  void add_lock_request(Request& request, const BlockRange& range);

  // Returns nothing while the held `request` must wait. Otherwise it may be logged now, and
  // overwrites the returned requests, which are all that are ahead of it.
  [[nodiscard]] static std::optional<RequestList> list_covered_requests(const Request& request);
  // Keeps the held `request` until its challenge is answered or it reaches the front.
  void suspend_request(Request& request);
  // Returns a suspended request for which either has happened, or null.
  Request* take_ready_request();

  // `visit(Request&)` may release its request.
  void for_each_write(const auto& visit) { visit_requests(writes_, visit); }
  void for_each_part(const auto& visit) { visit_requests(parts_, visit); }
  [[nodiscard]] static bool is_suspended(const Request& request) {
    return request.hold && request.hold->is_suspended_;
  }

 private:
  friend class HeldWrite;
  using WriteList = IntrusiveList<HeldWrite, &HeldWrite::hook_>;

  struct AddressHash {
    size_t operator()(const BlockAddress& address) const {
      return IntegerHash()(IntegerHash()(address.volume_id) + address.block_index);
    }
  };

  static void visit_requests(WriteList& writes, const auto& visit) {
    for (auto entry = writes.begin(); entry != writes.end();) visit((entry++)->request_);
  }
  HeldWrite& add_request(Request& request, const BlockRange& range);
  void remove_write(HeldWrite& write);
  void wake_write(HeldWrite& write);

  HomeContext& home_;
  tsl::robin_map<BlockAddress, HeldWrite*, AddressHash> last_writes_;
  WriteList writes_;  // Of hosts.
  WriteList parts_;
  RequestQueue waiting_requests_;
  RequestQueue ready_requests_;
  bool is_closed_ = false;
};

}  // namespace symblock
