#include "nbd/transmission.hpp"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/test_hooks.hpp"

namespace symblock::nbd {

Transmission::Transmission(Connection& output, const Export& target, const Attachment& attachment,
                           AttachedVolume& volume, FrontEndSession& session, RequestPool& pool,
                           MemoryBudget* host_budget, std::shared_ptr<WriteOrder> order,
                           std::function<void(bool is_revoked)> close_connection)
    : output_(ReplyOutput{output}),
      export_(target),
      volume_(volume),
      pool_(pool),
      account_{.volume_id = target.volume.id, .host_budget = host_budget},
      order_(std::move(order)),
      gate_(session.context.reactor, output, attachment, *order_, session.barrier_requester,
            started_requests_, *this),
      close_connection_(std::move(close_connection)),
      reactor_(session.context.reactor) {
  volume_.set_handler(*this);
}

Transmission::~Transmission() {
  close_output();
  while (!started_requests_.empty()) drop_request(started_requests_.front());
}

void Transmission::measure_output() {
  if (output_) pool_.set_output_size(account_, output_->connection.get_unsent_size());
}

void Transmission::close_output() {
  if (!output_) return;
  output_.reset();
  if (request_ != nullptr) pool_.release_request(account_, *std::exchange(request_, nullptr));
  payload_length_ = 0;
  gate_.close();
  pool_.close_account(account_);
  order_->handle_close();
}

Transmission::Step Transmission::consume_input(ByteSpan& input) {
  Step step = Step::kContinue;
  while (step == Step::kContinue) {
    if (header_size_ != sizeof header_) {
      step = consume_header(input);
    } else if (request_ == nullptr) {
      step = admit_request();
    } else if (payload_length_ != 0) {
      step = consume_payload(input);
    } else {
      step = start_request();
    }
  }
  order_->set_input_state(command_position_, get_input_state(step));
  if (step == Step::kClose) gate_.handle_disconnect();
  gate_.announce_writes();
  return step;
}

InputState Transmission::get_input_state(Step step) const {
  if (step == Step::kNeedsInput) return InputState::kAwaitsClient;
  if (step != Step::kBlocked) return InputState::kEnded;
  if (is_write_held()) return InputState::kAwaitsBarrier;
  const bool has_only_unread_replies = started_requests_.empty() && account_.output_bytes != 0;
  return has_only_unread_replies ? InputState::kAwaitsClient : InputState::kAwaitsServer;
}

bool Transmission::is_write_held() const {
  return order_->is_blocked() && is_mutation(header_.command);
}

Transmission::Step Transmission::consume_header(ByteSpan& input) {
  const size_t size = std::min(input.size(), sizeof header_ - header_size_);
  store_bytes(reinterpret_cast<std::byte*>(&header_) + header_size_, input.first(size));
  input = input.subspan(size);
  input_position_ += size;
  header_size_ += size;
  if (header_size_ != sizeof header_) return Step::kNeedsInput;
  if (header_.magic != kRequestMagic) return Step::kAbort;
  if (header_.command == kCommandDisconnect) return Step::kClose;
  check_result_ = check_command(header_, export_);
  return Step::kContinue;
}

// Refused commands are admitted too, which bounds the memory of their replies.
Transmission::Step Transmission::admit_request() {
  // A held write takes no memory, because the connections that it waits for may need it.
  if (is_write_held()) return Step::kBlocked;
  if (is_mutation(header_.command) && check_result_ && !volume_.prepare_write())
    return Step::kBlocked;
  const uint32_t size = check_result_ ? get_buffer_size(header_) : 0;
  account_.is_limited = !gate_.is_awaiting_disconnect();
  request_ = acquire_request(size);
  if (request_ == nullptr) {
    record_probe("nbd.memory_limit_reached");
    measure_output();
    request_ = acquire_request(size);
    if (request_ == nullptr) return Step::kBlocked;
  }
  payload_length_ = header_.command == kCommandWrite ? header_.length.value() : 0;
  return Step::kContinue;
}

Request* Transmission::acquire_request(uint32_t size) {
  return static_cast<Request*>(pool_.acquire_request(account_, size));
}

MutableByteSpan Transmission::get_missing_payload() const {
  if (payload_length_ == 0 || !check_result_) return {};
  return MutableByteSpan(request_->buffer, header_.length).last(payload_length_);
}

Transmission::Step Transmission::consume_payload(ByteSpan& input) {
  const size_t size = std::min<size_t>(input.size(), payload_length_);
  if (check_result_) store_bytes(get_missing_payload().data(), input.first(size));
  input = input.subspan(size);
  input_position_ += size;
  payload_length_ -= size;
  return payload_length_ == 0 ? Step::kContinue : Step::kNeedsInput;
}

Transmission::Step Transmission::start_request() {
  if (is_mutation(header_.command) && order_->is_revoked(command_position_)) {
    revoke_connection();
    return Step::kAbort;
  }
  Request& request = *std::exchange(request_, nullptr);
  request.header = header_;
  request.start_time = reactor_.get_time();
  request.is_overtaken = order_->is_overtaken(command_position_);
  header_size_ = 0;
  command_position_ = input_position_;
  started_requests_.push_back(request);
  if (is_mutation(header_.command)) request.write_epoch = order_->start_write();
  if (!check_result_) {
    finish_request(request, check_result_.error());
  } else if (is_mutation(header_.command)) {
    gate_.add_write(request);
  } else {
    submit_request(request);
  }
  return output_ ? Step::kContinue : Step::kAbort;
}

void Transmission::submit_request(Request& request) {
  translate_command(request.header, request);
  if (const auto submission = volume_.submit(request); !submission) {
    finish_request(request, submission.error());
  }
}

bool Transmission::send_probe(size_t reserved_count) {
  return output_ && send_magic_byte(*output_, export_, reserved_count);
}

void Transmission::handle_completion(BlockRequest& block_request, int error) {
  auto& request = static_cast<Request&>(block_request);
  finish_request(request, error == 0 ? Error{} : Error{error, describe_completion_error(error)});
}

bool Transmission::is_abandoned() {
  return !gate_.is_disconnecting() &&
         (!output_ || output_->connection.poll_peer_check() == PeerState::kClosed);
}

void Transmission::finish_request(Request& request, const Error& error) {
  // The write may still take effect, so the client must not take it as failed and go on.
  if (error.code == ESHUTDOWN) close_connection_(/*is_revoked=*/false);
  if (output_) {
    if (error.code == 0) {
      send_result(*output_, request.header, export_, request);
    } else {
      send_failure(*output_, request.header, export_, error);
    }
    measure_output();
  }
  drop_request(request);
}

void Transmission::drop_request(Request& request) {
  if (is_mutation(request.header.command)) order_->finish_write(request.write_epoch);
  request.is_active_write = false;
  request.held_barriers.clear();
  started_requests_.erase(RequestList::s_iterator_to(request));
  pool_.release_request(account_, request);
}

}  // namespace symblock::nbd
