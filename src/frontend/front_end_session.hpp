// One open session of a front end's thread, with everything that ends when it closes.
#pragma once

#include "client/client.hpp"
#include "frontend/attachment_recorder.hpp"
#include "frontend/connection_order.hpp"

namespace symblock {

class FrontEndSession {
 public:
  FrontEndSession(SessionContext session_context, Identity identity, RequestMetrics& metrics);
  ~FrontEndSession() { report_checksum_failures(); }

  // Call it once per FrontEndOptions::check_interval.
  void handle_tick();

  const SessionContext context;
  Client client;
  AttachmentRecorder attachments{context};
  ConnectionOrder connection_order{context, attachments};

 private:
  void report_checksum_failures();

  RequestMetrics& metrics_;
  uint64_t reported_failure_count_ = 0;
};

}  // namespace symblock
