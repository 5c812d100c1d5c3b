#include "nvme/target.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/test_hooks.hpp"

namespace symblock::nvme {
namespace {

// Per LogLimiter::kInterval, so that a client cannot flood the log.
constexpr uint32_t kMaxWarningCount = 20;

bool starts_scan(const Command& command) {
  return command.opcode == nvme_admin_identify &&
         static_cast<uint8_t>(command.dword10) == NVME_IDENTIFY_CNS_NS_ACTIVE_LIST;
}

}  // namespace

Target::Target(Reactor& reactor, TargetOptions options)
    : reactor_(reactor),
      options_(std::move(options)),
      timer_(reactor.add_timer(kKeepAliveGranularity, [this] { check_timeouts(); })),
      batch_hook_(reactor.add_batch_hook([this] {
        enable_controllers();
        continue_scans();
      })) {}

void Target::accept_connection(std::unique_ptr<Connection> connection) {
  if (new_queues_.size() >= options_.max_unconnected_count) promote_new_queues();
  if (new_queues_.size() >= options_.max_unconnected_count) {
    // A client that floods the port displaces only its own connections.
    std::map<std::string_view, size_t> counts;
    for (const QueueEntry& entry : new_queues_) ++counts[entry.queue.get_remote_address()];
    new_queues_.erase(std::ranges::max_element(new_queues_, {}, [&](const QueueEntry& entry) {
      return counts[entry.queue.get_remote_address()];
    }));
  }
  new_queues_.emplace_back(std::move(connection), static_cast<Queue::Handler&>(*this)).close_time =
      reactor_.get_time() + options_.connect_timeout;
}

void Target::promote_new_queues() {
  for (auto next = new_queues_.begin(); next != new_queues_.end();) {
    const auto entry = next++;
    if (entry->queue.get_controller_id()) {
      queues_.splice(queues_.end(), new_queues_, entry);
    } else if (!entry->queue.is_open() || reactor_.get_time() >= entry->close_time) {
      new_queues_.erase(entry);
    }
  }
}

void Target::report_warning(const std::string& message) {
  if (warning_limiter_.try_acquire(reactor_.get_time())) warning_count_ = 0;
  if (warning_count_ == kMaxWarningCount) return;
  spdlog::warn("{}{}", message,
               ++warning_count_ == kMaxWarningCount ? "; omitting the next NVMe warnings" : "");
}

Target::AssociationEntry* Target::find_association(const Queue& queue) {
  const std::optional<uint16_t> id = queue.get_controller_id();
  return id && !queue.has_ended() ? &associations_.at(*id) : nullptr;
}

void Target::handle_command(Queue& queue, const Command& command, ByteSpan data) {
  AssociationEntry* entry = find_association(queue);
  std::optional<Response> error;
  if (command.is_fabrics_command(nvme_fabrics_type_connect) == (entry != nullptr)) {
    error = make_permanent_error(NVME_SC_CMD_SEQ_ERROR);
  } else if (entry == nullptr) {
    error = connect_queue(queue, command, data);
  } else if (entry->is_aborted) {
    error = Response{NVME_SC_INTERNAL};
  } else if (command.is_fabrics_command(nvme_fabrics_type_auth_send) ||
             command.is_fabrics_command(nvme_fabrics_type_auth_receive)) {
    authenticate_queue(*entry, queue, command, data);
  } else if (!entry->is_authenticated(queue.get_id())) {
    error = make_permanent_error(kCommandSpecificStatus | NVME_SC_AUTH_REQUIRED);
  } else if (queue.get_id() != 0) {
    entry->io->handle_command(queue, command, data);
  } else {
    handle_admin_command(*entry, command);
  }
  if (error) queue.send_response(command.id, *error);
}

tl::expected<void, FatalError> Target::handle_host_data(Queue& queue, const Pdu& pdu) {
  if (queue.get_id() != 0) return find_association(queue)->io->handle_host_data(queue, pdu);
  return tl::unexpected(
      FatalError{FatalStatus::kSequenceError, 0, "H2CData has arrived without an R2T"});
}

void Target::handle_drain(Queue& queue) {
  if (queue.get_id() != 0) find_association(queue)->io->handle_drain();
}

void Target::authenticate_queue(AssociationEntry& entry, Queue& queue, const Command& command,
                                ByteSpan data) {
  Authenticator* authenticator = entry.authenticators[queue.get_id()].get();
  if (authenticator == nullptr) {
    return queue.send_response(command.id, make_permanent_error(NVME_SC_INVALID_OPCODE));
  }
  const bool had_failed = authenticator->has_failed();
  const bool was_authenticated = authenticator->is_authenticated();
  queue.send_response(command.id, authenticator->execute_command(command, data));
  if (had_failed || !authenticator->has_failed()) return;
  report_warning(fmt::format("the NVMe host {:?} at {} has failed to authenticate", entry.host_nqn,
                             queue.get_remote_address()));
  // Its earlier commands may be running.
  if (was_authenticated && entry.io != nullptr) entry.queues[0]->close();
}

void Target::handle_admin_command(AssociationEntry& entry, const Command& command) {
  const Association& association = entry.association;
  // An association that has ended is only kept for the host's last property commands.
  if (!association.has_ended()) entry.keep_alive_time = reactor_.get_time();
  if (entry.io != nullptr && starts_scan(command)) {
    if (auto is_confirmed = options_.request_confirmation()) {
      pending_scans_.emplace(association.get_identity().id,
                             PendingScan{command, std::move(is_confirmed)});
      return;
    }
  }
  if (association.get_identity().is_discovery || !association.is_enabled_by(command)) {
    return execute_admin_command(entry, command);
  }
  const PendingEnable enable{command, reactor_.get_time() + options_.connect_timeout};
  if (!pending_enables_.emplace(association.get_identity().id, enable).second) {
    entry.queues[0]->send_response(command.id, make_permanent_error(NVME_SC_CMD_SEQ_ERROR));
  }
  enable_controllers();
}

void Target::enable_controllers() {
  std::erase_if(pending_enables_, [this](const auto& pending) {
    AssociationEntry& entry = associations_.at(pending.first);
    const auto& [command, deadline] = pending.second;
    entry.keep_alive_time = reactor_.get_time();
    if (reactor_.get_time() > deadline) {
      report_warning(
          fmt::format("refusing the NVMe host {:?}: it has too many associations, or no "
                      "session can be opened, which needs etcd",
                      entry.host_nqn));
      entry.is_aborted = true;
    }
    if (entry.is_aborted) {
      entry.queues[0]->send_response(command.id, {NVME_SC_INTERNAL});
      return true;
    }
    if (!entry.association.has_ended()) {
      entry.io = options_.open_io(entry.association.get_view(),
                                  {.request_probe = [&entry] { send_notice(entry); },
                                   .close_association = [&entry] { abort_association(entry); }});
      if (entry.io == nullptr) return false;
    }
    execute_admin_command(entry, command);
    return true;
  });
}

void Target::continue_scans() {
  std::erase_if(pending_scans_, [this](const auto& pending) {
    AssociationEntry& entry = associations_.at(pending.first);
    // After a status with DNR, Linux would identify every possible namespace ID.
    if (entry.association.has_ended()) {
      entry.queues[0]->send_response(pending.second.command.id, {NVME_SC_INTERNAL});
      return true;
    }
    if (!pending.second.is_confirmed()) return false;
    execute_admin_command(entry, pending.second.command);
    return true;
  });
}

void Target::execute_admin_command(AssociationEntry& entry, const Command& command) {
  if (const auto response = entry.association.execute_admin_command(command)) {
    entry.queues[0]->send_response(command.id, *response);
  } else if (entry.io != nullptr) {
    // The host sends this request after it has seen the last notice, and only while it has failed
    // over none of the association's commands.
    entry.challenge_time.reset();
    entry.io->confirm_probe();
  }
  if (entry.association.has_ended()) end_io(entry);
  send_notice(entry);
}

void Target::send_notice(AssociationEntry& entry) {
  const auto notice = entry.association.poll_notice(entry.io != nullptr && entry.io->needs_probe());
  if (!notice) return;
  if (entry.io != nullptr) {
    record_probe("nvme.host_probed");
    entry.io->start_probe();
  }
  entry.queues[0]->send_response(notice->command_id, notice->response);
}

// A host fails over all of an association's commands together, so no queue outlives another.
void Target::handle_queue_end(Queue& queue) {
  const std::optional<uint16_t> id = queue.get_controller_id();
  if (!id) return;
  AssociationEntry& entry = associations_.at(*id);
  if (queue.get_id() != 0) {
    entry.queues[queue.get_id()] = nullptr;
    // It may not have been the host's.
    if (!entry.is_authenticated(queue.get_id())) return;
  }
  entry.association.end();
  end_io(entry);
  if (queue.get_id() != 0) return;
  pending_enables_.erase(*id);
  pending_scans_.erase(*id);
  associations_.erase(*id);
}

void Target::end_io(AssociationEntry& entry) {
  if (entry.io != nullptr) std::exchange(entry.io, nullptr)->end();
  for (Queue* const& queue : std::span(entry.queues).subspan(1)) {
    if (queue != nullptr) queue->close();
  }
}

// While Linux connects, it notices a closed connection only after its command timeout of 60 s.
void Target::abort_association(AssociationEntry& entry) {
  const bool has_io_queue =
      std::ranges::any_of(std::span(entry.queues).subspan(1), std::identity());
  if (has_io_queue || entry.association.get_identity().is_discovery) {
    return entry.queues[0]->close();
  }
  entry.is_aborted = true;
  entry.association.end();
  end_io(entry);
}

void Target::refresh_views() {
  for (auto next = associations_.begin(); next != associations_.end();) {
    AssociationEntry& entry = next++->second;
    Queue& admin_queue = *entry.queues[0];
    Result<HostView> view = options_.find_host(entry.host_nqn, admin_queue.get_remote_address());
    if (!view && view.error().code != EACCES) {
      abort_association(entry);
      continue;
    }
    if (!view || view->key_version != entry.association.get_view().key_version) {
      admin_queue.close();
      continue;
    }
    if (entry.io != nullptr) entry.io->update_view(*view);
    entry.association.update_view(std::move(*view));
    send_notice(entry);
  }
}

void Target::check_association_timeouts(AssociationEntry& entry) {
  if (pending_enables_.contains(entry.association.get_identity().id)) return;
  const Timestamp now = reactor_.get_time();
  Duration timeout = entry.association.get_keep_alive_timeout();
  if (timeout == Duration()) timeout = options_.default_keep_alive_timeout;
  // A host sends no Keep Alive before it has enabled the controller, as while it authenticates.
  if (!entry.association.is_ready()) timeout = std::max(timeout, options_.connect_timeout);
  const bool has_challenges = entry.io != nullptr && entry.io->has_challenges();
  entry.challenge_time =
      has_challenges ? std::optional(entry.challenge_time.value_or(now)) : std::nullopt;

  const char* reason = nullptr;
  if (now - entry.keep_alive_time > timeout) {
    reason = "its keep-alive timeout has expired";
  } else if (now - entry.challenge_time.value_or(now) > timeout) {
    reason = "a write waits for its next Asynchronous Event Request";
  }
  if (reason == nullptr) {
    entry.association.repeat_namespace_notice(now);
    return send_notice(entry);
  }
  report_warning(fmt::format("disconnecting the NVMe host {:?}: {}", entry.host_nqn, reason));
  entry.queues[0]->close();
}

void Target::check_timeouts() {
  for (auto next = associations_.begin(); next != associations_.end();) {
    check_association_timeouts(next++->second);
  }
  const Timestamp now = reactor_.get_time();
  promote_new_queues();
  uint32_t terminated_count = 0;
  std::erase_if(queues_, [&](QueueEntry& entry) {
    Queue& queue = entry.queue;
    const AssociationEntry* association = find_association(queue);
    if (association != nullptr && association->is_authenticated(queue.get_id())) {
      entry.close_time.reset();
      return false;
    }
    if (!entry.close_time) entry.close_time = now + options_.connect_timeout;
    if (queue.is_open() && now < *entry.close_time &&
        (!queue.has_ended() || ++terminated_count <= options_.max_unconnected_count)) {
      return false;
    }
    queue.close();
    return true;
  });
}

}  // namespace symblock::nvme
