// The keys with which processes authenticate. docs/security-model.md has their hierarchy:
// the cluster key derives each administrator's key, which derives the keys of the hosts that this
// administrator has created or rekeyed.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include "base/admin_role.hpp"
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
  kAdministrator = 1,  // What its AdminRole in the map allows.
  kHost = 2,           // Its own sessions, and the volumes that are granted to it.
};

struct Credential {
  CredentialRole role = CredentialRole::kNode;
  Secret key{};
  // For a host: the map version that issued the key. The key also depends on the host's name.
  MapVersion key_version = 0;
  // The administrator, or the one who issued a host's key. The key depends on it.
  AdministratorId administrator_id = kFirstAdministratorId;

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

Credential derive_administrator_credential(const Credential& node_credential,
                                           AdministratorId id = kFirstAdministratorId);
// `issuer` is an administrator's credential. The node credential stands for the first one's.
Credential derive_host_credential(const Credential& issuer, std::string_view host_name,
                                  MapVersion key_version);

// Encrypts or decrypts the key of the new administrator `id` for its creator, who has
// `creator_key`. Each mask is used for one key only.
Secret mask_administrator_key(const Secret& key, AdministratorId id, const Secret& creator_key);

// An administrator's credential as one word, for HTTP.
std::string format_token(const Credential& credential);
std::optional<Credential> parse_token(std::string_view token);

// The text form is 64 hexadecimal digits.
std::string format_key(const Secret& key);
// Returns nothing for other text, and for a key of all zeros.
std::optional<Secret> parse_key(std::string_view text);

}  // namespace symblock
