#include "node/ecc_memory.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "management/status_description.hpp"
#include "map/map_format.hpp"
#include "map/map_store.hpp"

namespace symblock {
namespace {

TEST(EccMemory, IsUnknownOnlyInAVirtualMachineWithoutAMemoryController) {
  const std::filesystem::path root = testing::TempDir() + "ecc-" + std::to_string(getpid());
  create_directories(root / "proc");
  create_directories(root / "sys/devices/system/edac/mc");
  std::ofstream(root / "proc/cpuinfo") << "flags\t: fpu vme\n";
  EXPECT_EQ(detect_ecc_memory(root), false);
  std::ofstream(root / "proc/cpuinfo") << "flags\t: fpu hypervisor vme\n";
  EXPECT_EQ(detect_ecc_memory(root), std::nullopt);
  create_directory(root / "sys/devices/system/edac/mc/mc0");
  EXPECT_EQ(detect_ecc_memory(root), true);
  remove_all(root);
}

TEST(EccMemory, StatusWarnsOnlyAboutItsAbsenceAndKeepsTheHealth) {
  MapStore store;
  ASSERT_TRUE(store.apply_update(encode_genesis_map(1, 2).value()));
  auto map = std::make_shared<ClusterMap>(*store.get_map());
  auto nodes = std::make_shared<PersistentMap<NodeId, Node>>();
  nodes->insert_or_assign(1, Node{.id = 1, .name = "controller-1", .is_up = true});
  map->nodes = nodes;
  const auto describe_node_status = [&](std::optional<bool> has_ecc_memory) {
    return describe_status({.map = map, .metrics = {{.node = 1, .has_ecc_memory = has_ecc_memory}}},
                           false);
  };
  const Json unknown = describe_node_status(std::nullopt);
  EXPECT_TRUE(unknown["warnings"].empty());
  EXPECT_TRUE(describe_node_status(true)["warnings"].empty());
  const Json absent = describe_node_status(false);
  EXPECT_THAT(absent["warnings"].at(0).get<std::string>(),
              testing::ContainsRegex("no ECC memory.*controller-1"));
  EXPECT_EQ(absent["health"], "ok");
  EXPECT_EQ(absent["risks"], unknown["risks"]);
}

}  // namespace
}  // namespace symblock
