#include <gtest/gtest.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <algorithm>
#include <random>

#include "security/credential.hpp"

namespace symblock {
namespace {

uint64_t compute_reference_mac(const ShortKey& key, ByteSpan bytes) {
  uint64_t mac = 0;
  size_t size = sizeof mac;
  const std::array parameters{OSSL_PARAM_construct_size_t(OSSL_MAC_PARAM_SIZE, &size),
                              OSSL_PARAM_construct_end()};
  EXPECT_NE(EVP_Q_mac(nullptr, "SIPHASH", nullptr, nullptr, parameters.data(), key.data(),
                      key.size(), reinterpret_cast<const unsigned char*>(bytes.data()),
                      bytes.size(), reinterpret_cast<unsigned char*>(&mac), sizeof mac, nullptr),
            nullptr);
  return mac;
}

TEST(ShortMacTest, EqualsTheSipHashOfOpenSsl) {
  for (uint32_t size = 0; size <= 300; ++size) {
    std::mt19937 random(size);
    const auto draw_byte = [&] { return static_cast<std::byte>(random()); };
    ShortKey key{};
    ByteVector bytes(size);
    std::ranges::generate(key, draw_byte);
    std::ranges::generate(bytes, draw_byte);
    ASSERT_EQ(compute_short_mac(key, bytes), compute_reference_mac(key, bytes)) << size;
  }
}

}  // namespace
}  // namespace symblock
