// A gateway gives no answer from an unconfirmed map, and revives no old device.
#include <gtest/gtest.h>

#include "map/catalog_transitions.hpp"
#include "unit/nvme/fake_gateway.hpp"
#include "unit/nvme/raw_host.hpp"

namespace symblock::nvme {
namespace {

using namespace std::chrono_literals;

class NvmeStaleMap : public testing::Test {
 protected:
  HostPath& connect_path() {
    return paths.emplace_back(fixture.world, fixture.host_reactor, fixture.endpoint,
                              fake::kClusterId, ConnectParameters{.host_nqn = "nqn.host"});
  }

  MapConfirmation confirmation;
  FakeGateway fixture{1 << 20, &confirmation};
  std::deque<HostPath> paths;
};

TEST_F(NvmeStaleMap, ScanWaitsForAConfirmationThatFollowsIt) {
  HostQueue& admin = connect_path().admin;
  confirmation.record_confirmation(confirmation.request_confirmation());
  admin.submit(make_identify(NVME_IDENTIFY_CNS_NS_ACTIVE_LIST));
  fixture.world.run_for(1s);
  EXPECT_TRUE(admin.pdus.empty());
  EXPECT_EQ(admin.execute({.opcode = nvme_admin_keep_alive}).status, 0);
  confirmation.record_confirmation(confirmation.get_requested_number());
  fixture.world.run_for(1s);
  const Response response = admin.receive_response().value();
  ASSERT_EQ(response.status, 0);
  EXPECT_EQ(load_value<uint32_t>(response.data.data()), FakeGateway::kFirstId);
}

TEST_F(NvmeStaleMap, IsolationEndsThePathsAndTheyReturnWithoutEtcd) {
  const HostPath& path = connect_path();
  fixture.cluster.ignored_operations = {AdminOperation::kOpenSessions};
  confirmation.set_isolated(true);
  fixture.world.run_for(1s);
  EXPECT_TRUE(path.admin.is_closed && path.io.is_closed);
  HostQueue queue(fixture.world, fixture.host_reactor, fixture.endpoint, fake::kClusterId);
  queue.initialize();
  EXPECT_EQ(queue.connect({.host_nqn = "nqn.host"}).status,
            kCommandSpecificStatus | NVME_SC_CONNECT_CTRL_BUSY);
  confirmation.set_isolated(false);
  fixture.world.run_for(1s);
  const Command read = make_transfer(nvme_cmd_read, FakeGateway::kFirstId, 0, kBlockSize);
  EXPECT_EQ(connect_path().io.execute(read).status, 0);
}

TEST_F(NvmeStaleMap, DamageReportLeavesTheDeviceOlderThanARollback) {
  HostQueue& queue = connect_path().io;
  MapVersion rollback_version = 0;
  fixture.edit_map([&](MapEditor& editor) {
    Volume volume = *editor.get_map().find_volume(FakeGateway::kFirstId);
    rollback_version = volume.rollback_version = volume.recovery_version = editor.get_map().version;
    editor.put_volume(volume);
  });
  fixture.edit_map([](MapEditor& editor) {
    Host host = *editor.get_map().find_host("host");
    host.grants.front().reported_damage_version = editor.get_map().version;
    editor.put_host(host);
  });
  queue.execute(make_transfer(nvme_cmd_read, FakeGateway::kFirstId, 0, kBlockSize));
  ASSERT_FALSE(fixture.cluster.requests.empty());
  EXPECT_LT(fixture.cluster.requests.back().header.open_version, rollback_version);
}

}  // namespace
}  // namespace symblock::nvme
