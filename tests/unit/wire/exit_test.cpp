// An application may call `exit` while a thread of the library is in a handshake.
#include <gtest/gtest.h>
#include <openssl/crypto.h>

#include <cstdlib>
#include <future>

#include "security/credential.hpp"

namespace symblock {
namespace {

TEST(ProcessExit, HandshakeFunctionsWorkAfterTheCleanupOfOpenSsl) {
  const Secret key = generate_key();
  const Secret expected = compute_mac(key, "label", {});
  const auto check_functions = [&] {
    return compute_mac(key, "label", {}) == expected && generate_key() != key;
  };
  const auto run_after_cleanup = [&] {
    OPENSSL_cleanup();
    std::_Exit(std::async(std::launch::async, check_functions).get() ? 0 : 1);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(run_after_cleanup(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace symblock
