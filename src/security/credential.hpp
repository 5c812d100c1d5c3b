// The keys with which processes authenticate. docs/security.md describes their hierarchy:
// the cluster key derives the administrator key, which derives each host's key.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.hpp"
#include "base/types.hpp"

namespace symblock {

// A key, a nonce or an HMAC-SHA-256 value.
using Secret = std::array<std::byte, 32>;

// A key for SipHash.
using ShortKey = std::array<std::byte, 16>;

// Ordered by decreasing privilege. The values are part of the wire format.
enum class CredentialRole : uint8_t {
  kNode = 0,           // The cluster key. Controllers, pool nodes and etcd members have it.
  kAdministrator = 1,  // Every admin request and every volume.
  kHost = 2,           // Its own sessions, and the volumes that are granted to it.
};

struct Credential {
  CredentialRole role = CredentialRole::kNode;
  Secret key{};
  // For a host: the map version that issued the key. The key also depends on the host's name.
  MapVersion key_version = 0;

  friend bool operator==(const Credential&, const Credential&) = default;
};

// Returns a key from the operating system's random source.
Secret generate_key();

// Returns HMAC-SHA-256 of `label`, a zero byte and the concatenation of `parts`.
Secret compute_mac(const Secret& key, std::string_view label,
                   std::initializer_list<ByteSpan> parts = {});
// Returns SipHash-2-4 of `bytes`.
uint64_t compute_short_mac(const ShortKey& key, ByteSpan bytes);
// Takes a time that is independent of the values.
bool are_secrets_equal(const Secret& left, const Secret& right);

// `issuer` is the node credential or the administrator's.
Credential derive_administrator_credential(const Credential& issuer);
Credential derive_host_credential(const Credential& issuer, std::string_view host_name,
                                  MapVersion key_version);

// The text form is 64 hexadecimal digits.
std::string format_key(const Secret& key);
// Returns nothing for other text, and for a key of all zeros.
std::optional<Secret> parse_key(std::string_view text);

}  // namespace symblock
