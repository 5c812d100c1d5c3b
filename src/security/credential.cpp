#include "security/credential.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <functional>
#include <memory>

#include "base/byte_string.hpp"
#include "base/result.hpp"

namespace symblock {
namespace {

constexpr std::string_view kTokenPrefix = "symblock_";

// OpenSSL's EVP functions need global state that it frees in `exit`, while the library's threads
// may still run. These functions have none.
Secret compute_keyed_digest(const Secret& key, std::byte padding, ByteSpan message) {
  std::array<std::byte, SHA256_CBLOCK> block{};
  store_bytes(block.data(), key);
  for (std::byte& byte : block) byte ^= padding;
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, block.data(), block.size());
  SHA256_Update(&context, message.data(), message.size());
  Secret digest{};
  SHA256_Final(reinterpret_cast<unsigned char*>(digest.data()), &context);
  return digest;
}

// OpenSSL's version looks up its parameters by name in each call (journal/request-cpu.md).
class SipHash {
 public:
  SipHash(uint64_t low_key, uint64_t high_key)
      : v0_(low_key ^ 0x736f6d6570736575),
        v1_(high_key ^ 0x646f72616e646f6d),
        v2_(low_key ^ 0x6c7967656e657261),
        v3_(high_key ^ 0x7465646279746573) {}

  void add_word(uint64_t word) {
    v3_ ^= word;
    run_rounds(2);
    v0_ ^= word;
  }

  uint64_t finish_hash() {
    v2_ ^= 0xff;
    run_rounds(4);
    return v0_ ^ v1_ ^ v2_ ^ v3_;
  }

 private:
  void run_rounds(int round_count) {
    for (int round = 0; round < round_count; ++round) {
      v0_ += v1_;
      v2_ += v3_;
      v1_ = std::rotl(v1_, 13) ^ v0_;
      v3_ = std::rotl(v3_, 16) ^ v2_;
      v0_ = std::rotl(v0_, 32) + v3_;
      v2_ += v1_;
      v1_ = std::rotl(v1_, 17) ^ v2_;
      v3_ = std::rotl(v3_, 21) ^ v0_;
      v2_ = std::rotl(v2_, 32);
    }
  }

  uint64_t v0_, v1_, v2_, v3_;
};

}  // namespace

Secret generate_key() {
  Secret key{};
  SYMBLOCK_CHECK(getentropy(key.data(), key.size()) == 0);
  return key;
}

Secret compute_mac(const Secret& key, std::string_view label,
                   std::initializer_list<ByteSpan> parts) {
  ByteVector message;
  append_bytes(message, as_byte_span(label));
  message.push_back(std::byte{0});
  for (const ByteSpan part : parts) append_bytes(message, part);
  // HMAC, as in RFC 2104.
  return compute_keyed_digest(key, std::byte{0x5c},
                              compute_keyed_digest(key, std::byte{0x36}, message));
}

uint64_t compute_short_mac(const ShortKey& key, ByteSpan bytes) {
  SipHash hash(load_value<uint64_t>(key.data()), load_value<uint64_t>(key.data() + 8));
  uint64_t last_word = uint64_t{bytes.size()} << 56;
  while (const auto word = consume_value<uint64_t>(bytes)) hash.add_word(*word);
  store_bytes(reinterpret_cast<std::byte*>(&last_word), bytes);
  hash.add_word(last_word);
  return hash.finish_hash();
}

bool are_secrets_equal(const Secret& left, const Secret& right) {
  return CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

Credential derive_administrator_credential(const Credential& node_credential, AdministratorId id) {
  SYMBLOCK_CHECK(node_credential.role == CredentialRole::kNode);
  // The first administrator's key is that of releases with only one.
  const ByteSpan id_bytes = id == kFirstAdministratorId ? ByteSpan() : get_value_bytes(id);
  return {.role = CredentialRole::kAdministrator,
          .key = compute_mac(node_credential.key, "symblock administrator key", {id_bytes}),
          .administrator_id = id};
}

Credential derive_host_credential(const Credential& issuer, std::string_view host_name,
                                  MapVersion key_version) {
  const Credential administrator = issuer.role == CredentialRole::kAdministrator
                                       ? issuer
                                       : derive_administrator_credential(issuer);
  const Secret key = compute_mac(administrator.key, "symblock host key",
                                 {get_value_bytes(key_version), as_byte_span(host_name)});
  return {CredentialRole::kHost, key, key_version, administrator.administrator_id};
}

Secret mask_administrator_key(const Secret& key, AdministratorId id, const Secret& creator_key) {
  Secret result = compute_mac(creator_key, "symblock key mask", {get_value_bytes(id)});
  std::ranges::transform(result, key, result.begin(), std::bit_xor());
  return result;
}

std::string format_token(const Credential& credential) {
  SYMBLOCK_CHECK(credential.role == CredentialRole::kAdministrator);
  return fmt::format("{}{}_{}", kTokenPrefix, credential.administrator_id,
                     format_key(credential.key));
}

std::optional<Credential> parse_token(std::string_view token) {
  if (!token.starts_with(kTokenPrefix)) return std::nullopt;
  AdministratorId id = 0;
  const char* end = std::from_chars(token.begin() + kTokenPrefix.size(), token.end(), id).ptr;
  token.remove_prefix(end - token.begin());
  if (id == 0 || id > kMaxAdministratorId || !token.starts_with('_')) return std::nullopt;
  const std::optional<Secret> key = parse_key(token.substr(1));
  if (!key) return std::nullopt;
  return Credential{.role = CredentialRole::kAdministrator, .key = *key, .administrator_id = id};
}

std::string format_key(const Secret& key) {
  return absl::BytesToHexString({reinterpret_cast<const char*>(key.data()), key.size()});
}

std::optional<Secret> parse_key(std::string_view text) {
  if (text.size() != 2 * sizeof(Secret) || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return std::nullopt;
  }
  const std::string bytes = absl::HexStringToBytes({text.data(), text.size()});
  const auto key = load_value<Secret>(reinterpret_cast<const std::byte*>(bytes.data()));
  return key == Secret{} ? std::nullopt : std::optional(key);
}

}  // namespace symblock
