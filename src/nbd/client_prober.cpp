#include "nbd/client_prober.hpp"

#include <algorithm>
#include <utility>

#include "base/test_hooks.hpp"

namespace symblock::nbd {
namespace {

constexpr Duration kFastPollInterval = std::chrono::microseconds(50);
constexpr uint32_t kFastPollCount = 40;
constexpr Duration kMediumPollInterval = std::chrono::milliseconds(1);
constexpr uint32_t kMediumPollCount = 100;
constexpr Duration kSlowPollInterval = std::chrono::milliseconds(20);

// How long a probe for a long trim waits for the challenges of its other parts. With a delayed
// acknowledgement, that is still below a home's first timeout.
constexpr Duration kTrimProbeDelay = std::chrono::milliseconds(100);

// Each of its parts can be challenged.
bool is_long_trim(const Request& request) {
  return request.type == RequestType::kTrim && request.length > kMaxRequestSize;
}

Duration get_poll_interval(uint32_t poll_count) {
  if (poll_count < kFastPollCount) return kFastPollInterval;
  return poll_count < kFastPollCount + kMediumPollCount ? kMediumPollInterval : kSlowPollInterval;
}

}  // namespace

ClientProber::ClientProber(Reactor& reactor, AttachedVolume& volume, ReplyOutput& output,
                           const Export& target, RequestList& requests,
                           std::function<void()> handle_exhaustion)
    : reactor_(reactor),
      volume_(volume),
      writer_(volume.get_writer()),
      output_(output),
      export_(target),
      requests_(requests),
      handle_exhaustion_(std::move(handle_exhaustion)) {}

// A client can send a write together with its handshake, and exit before the server accepts it.
void ClientProber::probe_with_handshake(const std::function<void()>& send_reply) {
  writer_.start_probe();
  output_.connection.start_peer_check();
  send_reply();
  is_handshake_unconfirmed_ = true;
  poll_handshake();
}

// The input may already end with NBD_CMD_DISC, so a half-close counts as open.
void ClientProber::poll_handshake() {
  const PeerState state = output_.connection.poll_peer_check();
  if (state != PeerState::kOpen && state != PeerState::kHalfClosed &&
      is_rule_enabled("nbd.confirm_handshake")) {
    return;
  }
  is_handshake_unconfirmed_ = false;
  volume_.confirm_probe();
}

bool ClientProber::is_client_late() const {
  return is_awaiting_client() && poll_count_ >= kFastPollCount + kMediumPollCount;
}

// A half-closed socket acknowledges probes while its end is behind unsent writes. Those must not
// pass with the evidence of such a probe.
void ClientProber::check_input_end() {
  if (!has_network_evidence_ || !output_.connection.poll_input_end()) return;
  has_network_evidence_ = false;
  writer_.revert_evidence();
}

// A probe that has sent nothing starts again, so that it covers the new challenge too.
void ClientProber::handle_challenge() {
  if (!has_sent_probe_) start_probe();
}

void ClientProber::start_probe() {
  record_probe("nbd.client_probed");
  stop_polling();
  writer_.start_probe();
  output_.connection.start_peer_check();
  poll_client();
}

void ClientProber::stop_polling() {
  is_suspended_ = false;
  has_sent_probe_ = false;
  is_half_closed_ = false;
  poll_count_ = 0;
  poll_timer_.reset();
}

void ClientProber::poll_client() {
  const PeerState state = output_.connection.poll_peer_check();
  // A proxy half-closes when its own client has gone. The unread input either has NBD_CMD_DISC, or
  // its end closes the connection.
  is_half_closed_ = state == PeerState::kHalfClosed;
  has_network_evidence_ |= state == PeerState::kUnconfirmed;
  if (state == PeerState::kOpen || (is_half_closed_ && is_disconnecting_) ||
      !is_rule_enabled("nbd.probe_client")) {
    stop_polling();
    volume_.confirm_probe();
    if (writer_.needs_probe()) start_probe();
    return;
  }
  if (state == PeerState::kClosed) {
    stop_polling();
    return writer_.end();
  }
  // A home also answers a write that a later one has replaced, without its confirmation.
  if (requests_.empty()) {
    stop_polling();
    is_suspended_ = true;
    return;
  }
  // Linux delays the acknowledgement of one short segment by 40 ms, but not that of two. Further
  // probes before the next reply take that delay, which saves bytes.
  const bool needs_byte = !has_sent_probe_ || output_.sent_prefix_size == 1;
  if (state == PeerState::kUnconfirmed && needs_byte && !send_probe()) return;
  const Duration interval = get_poll_interval(poll_count_);
  if (poll_count_ == 0 || interval != get_poll_interval(poll_count_ - 1)) {
    poll_timer_ = reactor_.add_timer(interval, [this] { poll_client(); });
  }
  ++poll_count_;
}

// A long trim whose reply has begun keeps the remaining bytes for its own challenges.
bool ClientProber::is_probe_due() {
  const Request* request = output_.next_request;
  if (request != nullptr && is_long_trim(*request)) {
    if (!writer_.list_challenged_requests().contains(request)) return false;
    if (!trim_probe_time_) trim_probe_time_ = reactor_.get_time() + kTrimProbeDelay;
    if (reactor_.get_time() < *trim_probe_time_) return false;
  }
  trim_probe_time_.reset();
  return true;
}

// Only the magic number begins every reply. Further bytes commit the server to answering one write
// first, and with success. A FUA write may wait for the pool, and a long trim may need many probes,
// so those are chosen only as a last resort.
bool ClientProber::send_probe() {
  if (!is_probe_due()) return true;
  has_sent_probe_ = send_prefix_byte(output_, export_);
  if (has_sent_probe_) return true;
  const auto challenged_requests = writer_.list_challenged_requests();
  const auto is_challenged = [&](const Request& request) {
    return challenged_requests.contains(&request);
  };
  if (output_.next_request != nullptr) {
    if (!challenged_requests.contains(output_.next_request)) return true;
    record_probe("nbd.probes_exhausted");
    const std::function<void()> handle_exhaustion = handle_exhaustion_;
    handle_exhaustion();
    return false;
  }
  auto next_request = std::ranges::find_if(requests_, [&](const Request& request) {
    return !request.is_fua && !is_long_trim(request) && is_challenged(request);
  });
  // Another request's reply would be a probe too, but a throttled one's may take minutes.
  const auto is_blocked = [&](const Request& request) {
    return is_challenged(request) || request.is_throttled();
  };
  if (next_request == requests_.end() && std::ranges::all_of(requests_, is_blocked)) {
    next_request = std::ranges::find_if(requests_, is_challenged);
  }
  if (next_request == requests_.end()) return true;
  record_probe("nbd.reply_committed");
  output_.next_request = &*next_request;
  if (is_long_trim(*next_request)) next_request->enlarge_trim_parts();
  has_sent_probe_ = send_prefix_byte(output_, export_);
  return true;
}

}  // namespace symblock::nbd
