#include "nvme/authentication.hpp"

#include <absl/strings/escaping.h>
#include <openssl/dh.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>
#include <boost/crc.hpp>

#include <algorithm>
#include <utility>

#include "base/byte_string.hpp"
#include "base/result.hpp"

namespace symblock::nvme {
namespace {

// The protocol E9h and its two specific bytes, as they appear in dword 10.
constexpr uint32_t kSecurityProtocol = 0xe9010100;
constexpr uint8_t kChapProtocolId = 1;
constexpr uint8_t kSha256Id = 1;
constexpr uint8_t kFfdhe2048Id = 1;
constexpr uint16_t kPublicKeySize = 256;

// The low byte is the type, and the high byte the ID within it.
enum class ChapMessage : uint16_t {
  kNegotiation = 0x0000,
  kHostFailure = 0xf000,
  kControllerFailure = 0xf100,
  kChallenge = 0x0101,
  kReply = 0x0201,
  kControllerSuccess = 0x0301,
  kHostSuccess = 0x0401,
};

enum ChapFailure : uint8_t {
  kWrongResponse = 1,
  kUnusableProtocol = 2,
  kUnusableSecureChannel = 3,
  kUnusableHash = 4,
  kUnusableGroup = 5,
  kIncorrectPayload = 6,
  kIncorrectMessage = 7,
};

struct ChapHeader {
  ChapMessage message{};
  uint16_t reserved = 0;
  uint16_t transaction_id = 0;
};

struct Negotiation {
  uint8_t secure_channel = 0;
  uint8_t descriptor_count = 0;
};

struct ProtocolDescriptor {
  uint8_t protocol_id = 0;
  uint8_t reserved = 0;
  uint8_t hash_count = 0;
  uint8_t group_count = 0;
  std::array<uint8_t, 30> hash_ids{};
  std::array<uint8_t, 30> group_ids{};
};
static_assert(sizeof(ProtocolDescriptor) == 64);

// Starts the body of a challenge, a reply and the controller's success.
struct ChapParameters {
  uint8_t hash_size = sizeof(Secret);
  uint8_t reserved = 0;
  uint8_t selector = 0;  // A challenge's hash ID. Otherwise 1 if the controller authenticates too.
  uint8_t group_id = 0;
  uint16_t public_key_size = 0;
  std::array<std::byte, 4> sequence_number{};
};
static_assert(sizeof(ChapHeader) + sizeof(ChapParameters) == 16);

using KeyContext = std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)>;

const unsigned char* get_characters(ByteSpan bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

unsigned char* get_mutable_characters(MutableByteSpan bytes) {
  return reinterpret_cast<unsigned char*>(bytes.data());
}

bool contains_id(std::span<const uint8_t> ids, size_t count, uint8_t id) {
  return std::ranges::count(ids.first(std::min(count, ids.size())), id) != 0;
}

ByteVector concatenate_parts(std::initializer_list<ByteSpan> parts) {
  ByteVector bytes;
  for (const ByteSpan part : parts) append_bytes(bytes, part);
  return bytes;
}

Secret compute_hmac(const Secret& key, ByteSpan message) {
  Secret mac{};
  SYMBLOCK_CHECK(HMAC(EVP_sha256(), key.data(), key.size(), get_characters(message), message.size(),
                      get_mutable_characters(mac), nullptr) != nullptr);
  return mac;
}

std::shared_ptr<EVP_PKEY> generate_private_key() {
  const KeyContext context(EVP_PKEY_CTX_new_from_name(nullptr, "DH", nullptr), EVP_PKEY_CTX_free);
  EVP_PKEY* key = nullptr;
  SYMBLOCK_CHECK(EVP_PKEY_keygen_init(context.get()) == 1 &&
                 EVP_PKEY_CTX_set_group_name(context.get(), "ffdhe2048") == 1 &&
                 EVP_PKEY_generate(context.get(), &key) == 1);
  return {key, EVP_PKEY_free};
}

ByteVector encode_public_key(const EVP_PKEY& key) {
  ByteVector bytes(kPublicKeySize);
  SYMBLOCK_CHECK(EVP_PKEY_get_octet_string_param(&key, "encoded-pub-key",
                                                 get_mutable_characters(bytes), bytes.size(),
                                                 nullptr) == 1);
  return bytes;
}

// Returns the hash of the shared secret, or nothing if `peer_bytes` is out of the group's range.
// In a group with a safe prime, an ephemeral key needs no further check.
std::optional<Secret> derive_session_key(EVP_PKEY& private_key, ByteSpan peer_bytes) {
  const std::shared_ptr<EVP_PKEY> peer_key(EVP_PKEY_new(), EVP_PKEY_free);
  const KeyContext context(EVP_PKEY_CTX_new(&private_key, nullptr), EVP_PKEY_CTX_free);
  ByteVector shared_secret(kPublicKeySize);
  size_t size = shared_secret.size();
  if (EVP_PKEY_copy_parameters(peer_key.get(), &private_key) != 1 ||
      EVP_PKEY_set1_encoded_public_key(peer_key.get(), get_characters(peer_bytes),
                                       peer_bytes.size()) != 1 ||
      EVP_PKEY_derive_init(context.get()) != 1 || EVP_PKEY_CTX_set_dh_pad(context.get(), 1) != 1 ||
      EVP_PKEY_derive_set_peer_ex(context.get(), peer_key.get(), 0) != 1 ||
      EVP_PKEY_derive(context.get(), get_mutable_characters(shared_secret), &size) != 1) {
    return std::nullopt;
  }
  Secret session_key{};
  SHA256(get_characters(shared_secret), size, get_mutable_characters(session_key));
  return session_key;
}

}  // namespace

ChapSecrets derive_chap_secrets(const Credential& host_credential) {
  return {compute_mac(host_credential.key, "symblock nvme host secret"),
          compute_mac(host_credential.key, "symblock nvme controller secret")};
}

// "00" means that the secret is the key, without a transformation.
std::string format_chap_secret(const Secret& secret) {
  boost::crc_32_type checksum;
  checksum.process_bytes(secret.data(), secret.size());
  const ByteVector bytes = concatenate_parts({secret, get_value_bytes<uint32_t>(checksum())});
  return fmt::format("DHHC-1:00:{}:", absl::Base64Escape(std::string(as_string_view(bytes))));
}

Authenticator::Authenticator(const ChapSecrets& secrets, std::string host_nqn,
                             std::string subsystem_nqn)
    : secrets_(secrets), host_nqn_(std::move(host_nqn)), subsystem_nqn_(std::move(subsystem_nqn)) {}

Response Authenticator::execute_command(const Command& command, ByteSpan data) {
  const uint32_t size = command.dword11;
  if ((command.dword10 & ~0xffU) != kSecurityProtocol || size != command.data.length ||
      size > kMaxAdminTransferSize) {
    return make_permanent_error(NVME_SC_INVALID_FIELD);
  }
  if (command.is_fabrics_command(nvme_fabrics_type_auth_receive)) {
    if (output_.empty()) return make_permanent_error(NVME_SC_CMD_SEQ_ERROR);
    if (size < output_.size() || !data.empty()) return make_permanent_error(NVME_SC_INVALID_FIELD);
    output_.resize(size);
    return {.data = std::exchange(output_, {})};
  }
  if (has_failed()) return make_permanent_error(NVME_SC_CMD_SEQ_ERROR);
  if (const uint8_t failure = handle_message(data)) {
    state_ = State::kFailed;
    is_authenticated_ = false;
    constexpr uint8_t kFailureReason = 1;  // The only one that is defined.
    output_ = concatenate_parts(
        {get_value_bytes(ChapHeader{ChapMessage::kControllerFailure, 0, transaction_id_}),
         get_value_bytes(std::array{kFailureReason, failure})});
  }
  return {};
}

uint8_t Authenticator::handle_message(ByteSpan message) {
  const auto header = consume_value<ChapHeader>(message);
  if (!header) return kIncorrectPayload;
  if (header->message == ChapMessage::kNegotiation && state_ == State::kAwaitingNegotiation) {
    transaction_id_ = header->transaction_id;
    return handle_negotiation(message);
  }
  if (header->transaction_id != transaction_id_) return kIncorrectPayload;
  if (header->message == ChapMessage::kHostFailure) return kWrongResponse;
  if (state_ == State::kAwaitingReply) {
    return header->message == ChapMessage::kReply ? handle_reply(message)
                                                  : uint8_t{kIncorrectMessage};
  }
  return header->message == ChapMessage::kHostSuccess && is_authenticated_ ? 0 : kIncorrectMessage;
}

uint8_t Authenticator::handle_negotiation(ByteSpan body) {
  const auto negotiation = consume_value<Negotiation>(body);
  if (!negotiation) return kIncorrectPayload;
  if (negotiation->secure_channel != 0) return kUnusableSecureChannel;
  std::optional<ProtocolDescriptor> descriptor = ProtocolDescriptor();
  for (uint8_t index = 0; descriptor->protocol_id != kChapProtocolId; ++index) {
    if (index == negotiation->descriptor_count) return kUnusableProtocol;
    descriptor = consume_value<ProtocolDescriptor>(body);
    if (!descriptor) return kIncorrectPayload;
  }
  if (!contains_id(descriptor->hash_ids, descriptor->hash_count, kSha256Id)) return kUnusableHash;
  if (!contains_id(descriptor->group_ids, descriptor->group_count, kFfdhe2048Id)) {
    return kUnusableGroup;
  }

  private_key_ = generate_private_key();
  challenge_ = generate_key();
  sequence_number_ = load_value<uint32_t>(generate_key().data()) | 1;  // 0 is reserved.
  ChapParameters parameters{
      .selector = kSha256Id, .group_id = kFfdhe2048Id, .public_key_size = kPublicKeySize};
  store_value(parameters.sequence_number.data(), sequence_number_);
  output_ = concatenate_parts(
      {get_value_bytes(ChapHeader{ChapMessage::kChallenge, 0, transaction_id_}),
       get_value_bytes(parameters), challenge_, encode_public_key(*private_key_)});
  state_ = State::kAwaitingReply;
  return 0;
}

uint8_t Authenticator::handle_reply(ByteSpan body) {
  const auto parameters = consume_value<ChapParameters>(body);
  const auto host_response = consume_value<Secret>(body);
  const auto host_challenge = consume_value<Secret>(body);
  if (!parameters || !host_response || !host_challenge || parameters->hash_size != sizeof(Secret) ||
      parameters->public_key_size != kPublicKeySize || body.size() < kPublicKeySize) {
    return kIncorrectPayload;
  }
  const std::optional<Secret> session_key =
      derive_session_key(*std::exchange(private_key_, nullptr), body.first(kPublicKeySize));
  if (!session_key) return kIncorrectPayload;

  const auto compute_response = [&](const Secret& key, const Secret& challenge,
                                    ByteSpan sequence_number, const std::string& text) {
    constexpr uint8_t kNoSecureChannel = 0;
    return compute_hmac(
        key, concatenate_parts({compute_hmac(*session_key, challenge), sequence_number,
                                get_value_bytes(transaction_id_), get_value_bytes(kNoSecureChannel),
                                as_byte_span(text)}));
  };
  const Secret expected_response =
      compute_response(secrets_.host, challenge_, get_value_bytes(sequence_number_),
                       "HostHost" + host_nqn_ + '\0' + subsystem_nqn_);
  if (!are_secrets_equal(*host_response, expected_response)) return kWrongResponse;

  const bool is_bidirectional = parameters->selector != 0;
  output_ = concatenate_parts(
      {get_value_bytes(ChapHeader{ChapMessage::kControllerSuccess, 0, transaction_id_}),
       get_value_bytes(ChapParameters{.selector = is_bidirectional})});
  if (is_bidirectional) {
    append_bytes(output_,
                 compute_response(secrets_.controller, *host_challenge, parameters->sequence_number,
                                  "Controller" + subsystem_nqn_ + '\0' + host_nqn_));
  }
  state_ = State::kAwaitingNegotiation;
  is_authenticated_ = true;
  return 0;
}

}  // namespace symblock::nvme
