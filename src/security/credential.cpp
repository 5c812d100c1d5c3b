#include "security/credential.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <algorithm>
#include <memory>

#include "base/byte_string.hpp"
#include "base/result.hpp"

namespace symblock {
namespace {

using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

MacContext create_mac_context(const char* algorithm_name, const OSSL_PARAM& parameter) {
  EVP_MAC* algorithm = EVP_MAC_fetch(nullptr, algorithm_name, nullptr);
  SYMBLOCK_CHECK(algorithm != nullptr);
  MacContext context(EVP_MAC_CTX_new(algorithm), EVP_MAC_CTX_free);
  EVP_MAC_free(algorithm);
  const std::array parameters{parameter, OSSL_PARAM_construct_end()};
  SYMBLOCK_CHECK(context && EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1);
  return context;
}

MacContext create_hmac_context() {
  std::string digest = "SHA256";
  return create_mac_context(
      "HMAC", OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0));
}

MacContext create_siphash_context() {
  size_t size = sizeof(uint64_t);
  return create_mac_context("SIPHASH", OSSL_PARAM_construct_size_t(OSSL_MAC_PARAM_SIZE, &size));
}

const unsigned char* get_characters(ByteSpan bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

}  // namespace

Secret generate_key() {
  Secret key{};
  SYMBLOCK_CHECK(RAND_priv_bytes(reinterpret_cast<unsigned char*>(key.data()), key.size()) == 1);
  return key;
}

Secret compute_mac(const Secret& key, std::string_view label,
                   std::initializer_list<ByteSpan> parts) {
  // Creating a context looks up the algorithms under a global lock, and costs more than the HMAC.
  thread_local const MacContext context = create_hmac_context();
  const auto update = [](ByteSpan bytes) {
    SYMBLOCK_CHECK(EVP_MAC_update(context.get(), get_characters(bytes), bytes.size()) == 1);
  };
  SYMBLOCK_CHECK(EVP_MAC_init(context.get(), get_characters(key), key.size(), nullptr) == 1);
  update(as_byte_span(label));
  update(std::array{std::byte{0}});
  std::ranges::for_each(parts, update);
  Secret mac{};
  size_t size = 0;
  SYMBLOCK_CHECK(EVP_MAC_final(context.get(), reinterpret_cast<unsigned char*>(mac.data()), &size,
                               mac.size()) == 1);
  return mac;
}

uint64_t compute_short_mac(const ShortKey& key, ByteSpan bytes) {
  thread_local const MacContext context = create_siphash_context();
  uint64_t mac = 0;
  size_t size = 0;
  SYMBLOCK_CHECK(EVP_MAC_init(context.get(), get_characters(key), key.size(), nullptr) == 1);
  SYMBLOCK_CHECK(EVP_MAC_update(context.get(), get_characters(bytes), bytes.size()) == 1);
  SYMBLOCK_CHECK(
      EVP_MAC_final(context.get(), reinterpret_cast<unsigned char*>(&mac), &size, sizeof mac) == 1);
  return mac;
}

bool are_secrets_equal(const Secret& left, const Secret& right) {
  return CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

Credential derive_administrator_credential(const Credential& issuer) {
  if (issuer.role == CredentialRole::kAdministrator) return issuer;
  SYMBLOCK_CHECK(issuer.role == CredentialRole::kNode);
  return {CredentialRole::kAdministrator, compute_mac(issuer.key, "symblock administrator key")};
}

Credential derive_host_credential(const Credential& issuer, std::string_view host_name,
                                  MapVersion key_version) {
  const Secret key = compute_mac(derive_administrator_credential(issuer).key, "symblock host key",
                                 {get_value_bytes(key_version), as_byte_span(host_name)});
  return {CredentialRole::kHost, key, key_version};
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
