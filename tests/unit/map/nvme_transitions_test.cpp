#include "map/nvme_transitions.hpp"

#include "control/admin_transition.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

using enum AdminOperation;

class NvmeMapTest : public testing::Test, public MapBuilder {
 protected:
  NvmeMapTest() {
    EXPECT_EQ(execute({.operation = kCreateVolumes, .names = {"a", "b"}, .size = kExtentSize}), 0);
    EXPECT_EQ(execute({.operation = kCreateHost, .host_name = "host", .nvme = {"nqn.host"}}), 0);
    grant("a");
  }

  int execute(const AdminRequest& request) {
    const AdminEnvelope envelope{get_map().version, get_map().version, request};
    commit([&](MapEditor& editor) { execute_admin_request(editor, envelope); });
    return get_map().find_receipt(envelope.token)->error.code;
  }

  void change_host(AdminOperation operation, std::vector<std::string> names = {},
                   GrantMode mode = GrantMode::kExclusive) {
    EXPECT_EQ(execute({.operation = operation,
                       .names = std::move(names),
                       .host_name = "host",
                       .grant_mode = mode}),
              0);
  }

  void grant(const std::string& name, GrantMode mode = GrantMode::kExclusive) {
    change_host(kGrantVolumes, {name}, mode);
  }

  [[nodiscard]] uint32_t get_namespace_id(size_t index = 0) const {
    return get_map().find_host("host")->grants.at(index).namespace_id;
  }
};

TEST_F(NvmeMapTest, KeepsANamespaceIdWhileNoOtherWriterCanHaveFollowed) {
  grant("a");
  grant("b");
  EXPECT_EQ(execute({.operation = kResizeVolume, .name = "a", .size = 2 * kExtentSize}), 0);
  grant("a", GrantMode::kReadOnly);
  grant("a", GrantMode::kReadOnly);
  EXPECT_EQ(get_namespace_id(0), 1U);
  EXPECT_EQ(get_namespace_id(1), 2U);
}

TEST_F(NvmeMapTest, ReplacesANamespaceIdAfterEachLossOfAccessOrData) {
  change_host(kFenceHost);
  change_host(kUnfenceHost);
  EXPECT_EQ(get_namespace_id(), 2U);
  change_host(kRekeyHost);
  EXPECT_EQ(get_namespace_id(), 3U);
  change_host(kRevokeVolumes, {"a"});
  grant("a");
  EXPECT_EQ(get_namespace_id(), 4U);
  grant("a", GrantMode::kReadOnly);
  grant("a");
  EXPECT_EQ(get_namespace_id(), 5U);
  commit([](MapEditor& editor) {
    Volume volume = *editor.get_map().find_volume("a");
    volume.recovery_version = editor.get_map().version;
    editor.put_volume(volume);
    assign_namespace_ids(editor);
  });
  EXPECT_EQ(get_namespace_id(), 6U);
  change_host(kDeleteHost);
  EXPECT_EQ(execute({.operation = kCreateHost, .host_name = "host", .nvme = {"nqn.host"}}), 0);
  grant("a");
  EXPECT_EQ(get_namespace_id(), 7U);
}

TEST_F(NvmeMapTest, RefusesAnInvalidOrRepeatedIdentity) {
  const auto create = [this](const NvmeIdentity& nvme) {
    return execute({.operation = kCreateHost, .host_name = "other", .nvme = nvme});
  };
  EXPECT_EQ(create({"nqn.host"}), EEXIST);
  for (const NvmeIdentity& nvme :
       std::vector<NvmeIdentity>{{"host"},
                                 {"nqn.a b"},
                                 {"nqn." + std::string(kMaxNqnSize, 'x')},
                                 {"", {"10.0.0.1"}},
                                 {"nqn.other", {"localhost"}},
                                 {"nqn.other", {kMaxNvmeAddressCount + 1, "::1"}}}) {
    EXPECT_EQ(create(nvme), EINVAL) << nvme.nqn;
  }
  EXPECT_EQ(create({}), 0);
  EXPECT_EQ(execute({.operation = kRekeyHost, .host_name = "other", .nvme = {"nqn.host"}}), EEXIST);
}

TEST_F(NvmeMapTest, LeasesDisjointControllerIdsUntilANodeIsRemoved) {
  const auto admit = [this](uint32_t number, uint64_t incarnation, uint16_t port) {
    Node node = make_test_node(fmt::format("node-{}", number), NodeRole::kController, 1);
    node.incarnation = incarnation;
    node.nvme_endpoint = {"::1", port};
    commit([&](MapEditor& editor) { EXPECT_TRUE(admit_node(editor, node)); });
    return get_map().find_node(node.name)->nvme_first_controller_id;
  };
  EXPECT_EQ(admit(0, 1, 0), 0);
  std::set<uint16_t> first_ids;
  for (uint32_t number = 1; number <= kNvmeLeaseCount; ++number) {
    const uint16_t first_id = admit(number, 1, 4420);
    EXPECT_EQ(first_id % kNvmeLeaseSize, 1);
    EXPECT_TRUE(first_ids.insert(first_id).second);
    EXPECT_EQ(admit(number, 2, 0), first_id);
  }
  EXPECT_LE(*first_ids.rbegin() + kNvmeLeaseSize, 0xfff0);
  EXPECT_EQ(admit(0, 2, 4420), 0);
}

}  // namespace
}  // namespace symblock
