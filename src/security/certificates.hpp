// The TLS identities for etcd and for the API, which have one certificate authority each. Each
// holder of the cluster key derives the same authorities from it and issues its own certificate, so
// there are none to distribute or renew.
#pragma once

#include <set>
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

// Returns a new server identity for the IP `addresses`. etcd does not accept it.
TlsIdentity issue_api_identity(const Credential& node_credential,
                               const std::set<std::string>& addresses);

}  // namespace symblock
