#include "security/credential.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <algorithm>
#include <bit>
#include <memory>

#include "base/byte_string.hpp"
#include "base/result.hpp"

namespace symblock {
namespace {

using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

MacContext create_hmac_context() {
  EVP_MAC* algorithm = EVP_MAC_fetch(nullptr, "HMAC", nullptr);
  SYMBLOCK_CHECK(algorithm != nullptr);
  MacContext context(EVP_MAC_CTX_new(algorithm), EVP_MAC_CTX_free);
  EVP_MAC_free(algorithm);
  std::string digest = "SHA256";
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_end()};
  SYMBLOCK_CHECK(context && EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1);
  return context;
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
