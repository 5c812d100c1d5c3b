// One open session of a front end's thread, with everything that ends when it closes.
#pragma once

#include "client/client.hpp"
#include "frontend/attachment_recorder.hpp"
#include "frontend/barrier_requester.hpp"
#include "frontend/barrier_responder.hpp"

namespace symblock {

class FrontEndSession {
 public:
  FrontEndSession(SessionContext session_context, Identity identity,
                  WriteOrder::Registry& write_orders, RequestMetrics& metrics);
  ~FrontEndSession() { report_checksum_failures(); }

  void handle_barrier(const BarrierMessage& message);
  // Call it once per FrontEndOptions::check_interval.
  void handle_tick();

  const SessionContext context;
  Client client;
  AttachmentRecorder attachments{context};
  BarrierRequester barrier_requester;

 private:
  void report_checksum_failures();

  BarrierResponder barrier_responder_;
  RequestMetrics& metrics_;
  uint64_t reported_failure_count_ = 0;
};

}  // namespace symblock
