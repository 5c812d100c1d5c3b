#include <gtest/gtest-spi.h>

#include "map/failure_domains.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

// Restarts the node in `domain`, and returns the admission's errno value, or 0.
int change_domain(MapBuilder& builder, const std::string& name, const std::string& domain) {
  Node node = builder.get_node(name);
  ++node.incarnation;
  node.failure_domain = domain;
  return builder.admit(node);
}

TEST(FailureDomainTest, SecondSpellingIsReportedUntilItsNodeChanges) {
  MapBuilder builder;
  builder.admit_cluster(3);
  EXPECT_TRUE(list_spelling_conflicts(builder.get_map()).empty());
  const std::string domain = builder.get_node("p1").failure_domain;
  builder.commit([&](MapEditor& editor) {
    Node node = builder.get_node("p2");
    node.failure_domain = domain + "\u00a0";
    editor.put_node(node);
  });
  ASSERT_EQ(list_spelling_conflicts(builder.get_map()).size(), 1);
  EXPECT_EQ(change_domain(builder, "p2", "rack-2"), EINVAL);
  EXPECT_EQ(change_domain(builder, "p2", domain), 0);
  EXPECT_TRUE(list_spelling_conflicts(builder.get_map()).empty());
}

TEST(FailureDomainTest, ConflictOfAMachineEndsWithANewName) {
  for (const auto& [first, second] : {std::pair("c1", "p1"), std::pair("p1", "c1")}) {
    MapBuilder builder;
    builder.admit_cluster(3);
    // Release 0.1.0 admitted a second failure domain at one address.
    builder.commit([&](MapEditor& editor) {
      Node node = builder.get_node("p1");
      node.control_endpoint = {"c1", 2000};
      editor.put_node(node);
    });
    ASSERT_EQ(list_domain_conflicts(builder.get_map()).size(), 1);
    EXPECT_EQ(change_domain(builder, first, "rack-1"), 0);
    EXPECT_EQ(change_domain(builder, second, "rack-1"), 0);
    EXPECT_TRUE(list_domain_conflicts(builder.get_map()).empty());
    EXPECT_EQ(change_domain(builder, first, "rack-2"), EINVAL);
  }
}

// Expected to fail: the map still has the other machine's previous address.
TEST(FailureDomainTest, TwoMachinesExchangeTheirAddresses) {
  MapBuilder builder;
  builder.admit_cluster(3);
  builder.evict("p1");
  builder.evict("p2");
  const auto change_address = [&](const std::string& name, const std::string& address) {
    Node node = builder.get_node(name);
    ++node.incarnation;
    node.control_endpoint.host = address;
    return builder.admit(node) == 0;
  };
  const bool are_admitted = change_address("p1", "p2") && change_address("p2", "p1");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_admitted), "are_admitted");
}

}  // namespace
}  // namespace symblock
