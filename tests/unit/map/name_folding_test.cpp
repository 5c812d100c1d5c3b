#include "map/name_folding.hpp"

#include <gtest/gtest.h>

namespace symblock {
namespace {

TEST(NameFolding, SpellingsOfOneNameAreEqual) {
  EXPECT_EQ(fold_name("Z\u00fcrich"), fold_name("Z\u00dcRICH"));
  EXPECT_EQ(fold_name("Z\u00fcrich"), fold_name("Zu\u0308rich"));
  EXPECT_EQ(fold_name("\u0437\u0430\u043b"), fold_name("\u0417\u0410\u041b"));
  for (const char* name : {" RACK-A 1", "rack-a 1\u00a0", "rack\u2013a\u00a0 1",
                           "\ufeffrack-\u200ba\t1", "rack-a \uff11"}) {
    EXPECT_EQ(fold_name(name), "rack-a 1");
  }
  EXPECT_EQ(fold_name("\u00a0\u200b"), "");
}

TEST(NameFolding, OtherNamesDiffer) {
  EXPECT_NE(fold_name("10.0.1.11"), fold_name("10.0.11.1"));
  EXPECT_NE(fold_name("fd00::1:2"), fold_name("fd00:1::2"));
  EXPECT_NE(fold_name("\u0437\u0430\u043b"), fold_name("\u0437\u0430\u0434"));
}

}  // namespace
}  // namespace symblock
