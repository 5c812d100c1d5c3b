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

void set_common_name(X509_NAME* name, const char* text) {
  SYMBLOCK_CHECK(X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC,
                                            reinterpret_cast<const unsigned char*>(text), -1, -1,
                                            0) == 1);
}

void add_extension(X509* certificate, int identifier, const std::string& value) {
  X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, nullptr, identifier, value.c_str());
  SYMBLOCK_CHECK(extension != nullptr && X509_add_ext(certificate, extension, -1) == 1);
  X509_EXTENSION_free(extension);
}

// The certificate is valid at any time, so that neither a wrong clock nor age can stop takeovers.
CertificatePointer make_certificate(const char* name, EVP_PKEY* key, uint64_t serial_number) {
  CertificatePointer owner(X509_new(), X509_free);
  X509* certificate = owner.get();
  SYMBLOCK_CHECK(
      certificate != nullptr && X509_set_version(certificate, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") == 1 &&
      X509_set_pubkey(certificate, key) == 1);
  set_common_name(X509_get_subject_name(certificate), name);
  set_common_name(X509_get_issuer_name(certificate), kAuthorityName);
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
  SYMBLOCK_CHECK(X509_sign(certificate, authority_key, nullptr) > 0);
  return capture_output([&](BIO* output) { return PEM_write_bio_X509(output, certificate); });
}

}  // namespace

TlsIdentity issue_tls_identity(const Credential& node_credential, const std::string& address) {
  SYMBLOCK_CHECK(node_credential.role == CredentialRole::kNode);
  const KeyPointer authority_key =
      make_signing_key(compute_mac(node_credential.key, "symblock etcd authority key"));
  const CertificatePointer authority = make_certificate(kAuthorityName, authority_key.get(), 1);
  add_extension(authority.get(), NID_basic_constraints, "critical,CA:TRUE");
  add_extension(authority.get(), NID_key_usage, "critical,keyCertSign");

  const KeyPointer key = make_signing_key(generate_key());
  const CertificatePointer certificate =
      make_certificate("symblock node", key.get(), load_value<uint64_t>(generate_key().data()));
  add_extension(certificate.get(), NID_key_usage, "critical,digitalSignature");
  add_extension(certificate.get(), NID_ext_key_usage,
                address.empty() ? "clientAuth" : "clientAuth,serverAuth");
  if (!address.empty()) add_extension(certificate.get(), NID_subject_alt_name, "IP:" + address);
  return {.authority_certificate = sign_certificate(authority.get(), authority_key.get()),
          .certificate = sign_certificate(certificate.get(), authority_key.get()),
          .private_key = capture_output([&](BIO* output) {
            return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr,
                                            nullptr);
          })};
}

}  // namespace symblock
