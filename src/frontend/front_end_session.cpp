#include "frontend/front_end_session.hpp"

#include <spdlog/spdlog.h>

namespace symblock {
namespace {

ClientOptions make_client_options(const FrontEndOptions& options) {
  ClientOptions client_options = options.client;
  client_options.control_endpoints = options.control_endpoints;
  return client_options;
}

}  // namespace

FrontEndSession::FrontEndSession(SessionContext session_context, Identity identity,
                                 RequestMetrics& metrics)
    : context(std::move(session_context)),
      client(context.reactor, context.store, std::move(identity), context.session.id,
             make_client_options(context.options)),
      metrics_(metrics) {}

void FrontEndSession::handle_tick() {
  attachments.handle_tick();
  connection_order.handle_tick();
  report_checksum_failures();
}

void FrontEndSession::report_checksum_failures() {
  const ClientMetrics& source = client.get_metrics();
  const uint64_t failure_count = source.checksum_failure_count - reported_failure_count_;
  if (failure_count == 0) return;
  reported_failure_count_ += failure_count;
  metrics_.checksum_failure_count += failure_count;
  spdlog::warn("{} transfers failed their checksums, the last at offset {} of volume {}",
               failure_count, source.last_failure_offset, source.last_failure_volume_id);
}

}  // namespace symblock
