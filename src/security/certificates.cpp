#include "security/certificates.hpp"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "base/result.hpp"

namespace symblock {
namespace {

using KeyPointer = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using CertificatePointer = std::unique_ptr<X509, decltype(&X509_free)>;

constexpr const char* kAuthorityName = "symblock etcd authority";

KeyPointer make_signing_key(const Secret& seed) {
  KeyPointer key(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr,
                                              reinterpret_cast<const unsigned char*>(seed.data()),
                                              seed.size()),
                 EVP_PKEY_free);
  SYMBLOCK_CHECK(key != nullptr);
  return key;
}

// Browsers accept no Ed25519 certificates, so the API uses P-256.
KeyPointer make_ecdsa_key(Secret seed) {
  seed[0] &= std::byte{0x7f};  // The scalar must be below the group's order.
  // RFC 5915's ECPrivateKey in DER, without the public key, which OpenSSL computes.
  constexpr std::array<uint8_t, 7> kPrefix{0x30, 0x31, 0x02, 0x01, 0x01, 0x04, 0x20};
  constexpr std::array<uint8_t, 12> kCurve{0xa0, 0x0a, 0x06, 0x08, 0x2a, 0x86,
                                           0x48, 0xce, 0x3d, 0x03, 0x01, 0x07};
  std::array<std::byte, sizeof kPrefix + sizeof seed + sizeof kCurve> bytes{};
  store_value(store_value(store_value(bytes.data(), kPrefix), seed), kCurve);
  const auto* input = reinterpret_cast<const unsigned char*>(bytes.data());
  KeyPointer key(d2i_PrivateKey(EVP_PKEY_EC, nullptr, &input, bytes.size()), EVP_PKEY_free);
  SYMBLOCK_CHECK(key != nullptr);
  return key;
}

void set_common_name(X509_NAME* name, const std::string& text) {
  SYMBLOCK_CHECK(X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC,
                                            reinterpret_cast<const unsigned char*>(text.c_str()),
                                            -1, -1, 0) == 1);
}

void add_extension(X509* certificate, int identifier, const std::string& value) {
  X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, nullptr, identifier, value.c_str());
  SYMBLOCK_CHECK(extension != nullptr && X509_add_ext(certificate, extension, -1) == 1);
  X509_EXTENSION_free(extension);
}

// The certificate is valid at any time, so that neither a wrong clock nor age can stop takeovers.
CertificatePointer make_certificate(const std::string& name, const std::string& issuer_name,
                                    EVP_PKEY* key, uint64_t serial_number) {
  CertificatePointer owner(X509_new(), X509_free);
  X509* certificate = owner.get();
  SYMBLOCK_CHECK(
      certificate != nullptr && X509_set_version(certificate, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") == 1 &&
      X509_set_pubkey(certificate, key) == 1);
  set_common_name(X509_get_subject_name(certificate), name);
  set_common_name(X509_get_issuer_name(certificate), issuer_name);
  return owner;
}

// Returns what `write` writes to a BIO.
std::string capture_output(const auto& write) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> output(BIO_new(BIO_s_mem()), BIO_free);
  SYMBLOCK_CHECK(output != nullptr && write(output.get()) == 1);
  std::string text(BIO_ctrl_pending(output.get()), '\0');
  SYMBLOCK_CHECK(BIO_read(output.get(), text.data(), static_cast<int>(text.size())) > 0);
  return text;
}

std::string sign_certificate(X509* certificate, EVP_PKEY* authority_key) {
  SYMBLOCK_CHECK(X509_sign(certificate, authority_key,
                           EVP_PKEY_get_id(authority_key) == EVP_PKEY_EC ? EVP_sha256() : nullptr) >
                 0);
  return capture_output([&](BIO* output) { return PEM_write_bio_X509(output, certificate); });
}

CertificatePointer make_authority(const std::string& name, EVP_PKEY* key) {
  CertificatePointer authority = make_certificate(name, name, key, 1);
  add_extension(authority.get(), NID_basic_constraints, "critical,CA:TRUE");
  add_extension(authority.get(), NID_key_usage, "critical,keyCertSign");
  return authority;
}

TlsIdentity sign_identity(X509* authority, EVP_PKEY* authority_key, X509* certificate,
                          EVP_PKEY* key) {
  return {.authority_certificate = sign_certificate(authority, authority_key),
          .certificate = sign_certificate(certificate, authority_key),
          .private_key = capture_output([&](BIO* output) {
            return PEM_write_bio_PrivateKey(output, key, nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

}  // namespace

TlsIdentity issue_tls_identity(const Credential& node_credential, const std::string& address) {
  SYMBLOCK_CHECK(node_credential.role == CredentialRole::kNode);
  const KeyPointer authority_key =
      make_signing_key(compute_mac(node_credential.key, "symblock etcd authority key"));
  const CertificatePointer authority = make_authority(kAuthorityName, authority_key.get());

  const KeyPointer key = make_signing_key(generate_key());
  const CertificatePointer certificate = make_certificate(
      "symblock node", kAuthorityName, key.get(), load_value<uint64_t>(generate_key().data()));
  add_extension(certificate.get(), NID_key_usage, "critical,digitalSignature");
  add_extension(certificate.get(), NID_ext_key_usage,
                address.empty() ? "clientAuth" : "clientAuth,serverAuth");
  if (!address.empty()) add_extension(certificate.get(), NID_subject_alt_name, "IP:" + address);
  return sign_identity(authority.get(), authority_key.get(), certificate.get(), key.get());
}

TlsIdentity issue_api_identity(const Credential& node_credential,
                               const std::set<std::string>& addresses) {
  SYMBLOCK_CHECK(node_credential.role == CredentialRole::kNode);
  const KeyPointer authority_key =
      make_ecdsa_key(compute_mac(node_credential.key, "symblock api authority key"));
  // A client may trust several clusters, so each authority has its own name and key identifier.
  const std::string identifier =
      format_key(compute_mac(node_credential.key, "symblock api authority name")).substr(0, 16);
  const std::string authority_name = "symblock API authority " + identifier;
  const CertificatePointer authority = make_authority(authority_name, authority_key.get());
  add_extension(authority.get(), NID_subject_key_identifier, identifier);

  const KeyPointer key = make_ecdsa_key(generate_key());
  const CertificatePointer certificate = make_certificate(
      "symblock API", authority_name, key.get(), load_value<uint64_t>(generate_key().data()));
  add_extension(certificate.get(), NID_authority_key_identifier, "DER:300a8008" + identifier);
  add_extension(certificate.get(), NID_key_usage, "critical,digitalSignature");
  add_extension(certificate.get(), NID_ext_key_usage, "serverAuth");
  std::string names = "DNS:localhost";
  for (const std::string& address : addresses) names += ",IP:" + address;
  add_extension(certificate.get(), NID_subject_alt_name, names);
  return sign_identity(authority.get(), authority_key.get(), certificate.get(), key.get());
}

}  // namespace symblock
