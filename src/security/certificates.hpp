// The TLS identities for etcd. Each holder of the cluster key derives the same certificate
// authority from it and issues its own certificate, so there are none to distribute or renew.
#pragma once

#include <string>

#include "security/credential.hpp"

namespace symblock {

// In PEM format.
struct TlsIdentity {
  std::string authority_certificate;
  std::string certificate;
  std::string private_key;
};

// Returns a new client identity. With an IP `address` it also identifies the server there.
TlsIdentity issue_tls_identity(const Credential& node_credential, const std::string& address = {});

}  // namespace symblock
