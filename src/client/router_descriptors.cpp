// The router's reactions to connections that cannot get a file descriptor.
#include <algorithm>
#include <cerrno>

#include "client/router.hpp"

namespace symblock {
namespace {

// A shortage may be brief, so operations wait as long as a call of the control plane does.
constexpr Duration kDescriptorTimeout = std::chrono::seconds(10);

// Only the creation of a socket fails with these, so the connection has sent nothing.
bool is_descriptor_shortage(int error) { return error == EMFILE || error == ENFILE; }

bool may_change_data(const ClientOperation& operation) {
  return operation.is_mutation() && operation.attempt_count != operation.unsent_attempt_count;
}

}  // namespace

void Router::record_connect_error(Link& link, int error) {
  link.lacks_descriptor = is_descriptor_shortage(error);
  if (!link.lacks_descriptor) return;
  for (const Attempt& attempt : attempts_) {
    if (attempt.link == &link && attempt.operation != nullptr) {
      ++attempt.operation->unsent_attempt_count;
    }
  }
}

// Every shard forwards, and takes operations of any size on any connection.
Router::Link* Router::choose_open_link(const ClientOperation& operation) {
  if (operation.home.node == 0 || !get_link(operation.home, operation.is_bulk()).lacks_descriptor) {
    return nullptr;
  }
  Link* open_link = nullptr;
  for (Link& link : links_) {
    if (!link.has_replied || link.has_failed()) continue;
    if (open_link == nullptr || link.get_shard() == operation.home) open_link = &link;
  }
  return open_link;
}

// A front end's operations keep waiting, because its clients would take the error for a disk's.
void Router::fail_unsent_operations(int error) {
  if (!is_descriptor_shortage(error) || map_ == nullptr ||
      map_->find_session(session_id_)->library_id == 0) {
    return;
  }
  if (deferred_.empty() || std::ranges::any_of(links_, &Link::has_replied)) return;
  if (!shortage_start_tick_) shortage_start_tick_ = tick_;
  if ((tick_ - *shortage_start_tick_) * retry_interval_ < kDescriptorTimeout) return;
  OperationList operations;
  operations.swap(deferred_);
  operations.clear_and_dispose([&](ClientOperation* operation) {
    if (may_change_data(*operation)) return deferred_.push_back(*operation);
    handler_.handle_local_error(*operation, error);
  });
}

}  // namespace symblock
