// An NVMe host abandons a write on one path, repeats it on another, and then writes newer data.
// The first path's gateway never sees the close, and is never evicted.
#include <gtest/gtest.h>

#include "base/test_hooks.hpp"
#include "simulation/cluster/front_end_servers.hpp"
#include "simulation/scenarios/delayed_write.hpp"
#include "unit/nvme/raw_host.hpp"

namespace symblock::simulation {
namespace {

class MultipathHost {
 public:
  static constexpr const char* kAddress = "10.0.0.1";

  explicit MultipathHost(Scenario& scenario) : scenario_(scenario) {
    const NodeId owner_id = scenario.get_slice().home->shard.node;
    scenario.propose([owner_id](MapEditor& editor) {
      Node node = *editor.get_map().find_node(owner_id);
      node.nvme_first_controller_id = 1;
      editor.put_node(node);
      return Result<void>();
    });
    scenario.wait_until("the lease is in the map", [&] {
      return scenario.get_map()->find_node(owner_id)->nvme_first_controller_id != 0;
    });
    scenario.run_admin_request({.operation = AdminOperation::kCreateHost,
                                .host_name = "database",
                                .nvme = {"nqn.host", {kAddress}}});
    change_grant(AdminOperation::kGrantVolumes);
    const Node owner = *scenario.get_map()->find_node(owner_id);
    for (const uint16_t index : {0, 1}) {
      const MapStore& store = gateways.emplace_back(scenario.get_environment(), owner, index).store;
      scenario.wait_until("the gateway has a map", [&] { return store.get_map() != nullptr; });
    }
  }

  void change_grant(AdminOperation operation) {
    scenario_.run_admin_request(
        {.operation = operation, .names = {scenario_.volume.name}, .host_name = "database"});
  }

  nvme::HostPath& connect_path(size_t gateway_index) {
    return paths_.emplace_back(scenario_.get_world(), reactor_, gateways[gateway_index].endpoint,
                               kClusterId, nvme::ConnectParameters{.host_nqn = "nqn.host"});
  }

  // A `value` of 0 sends Write Zeroes.
  static void send_write(nvme::HostPath& path, uint8_t value, uint32_t block_count = 1) {
    const uint32_t size = block_count * kBlockSize;
    if (value == 0)
      return path.io.submit(nvme::make_transfer(nvme_cmd_write_zeroes, 1, kOffset, size));
    path.io.submit(nvme::make_capsule_write(1, kOffset, size), ByteVector(size, std::byte{value}));
  }

  ByteVector wait_for_response(nvme::HostPath& path) {
    scenario_.wait_until("an NVMe response arrives", [&] { return !path.io.pdus.empty(); });
    const nvme::Response response = path.io.receive_response().value();
    Scenario::require(response.status == 0, "the NVMe command succeeds");
    return response.data;
  }

  void write(nvme::HostPath& path, uint8_t value, uint32_t block_count = 1) {
    send_write(path, value, block_count);
    wait_for_response(path);
  }

  void check_block(nvme::HostPath& path, uint8_t expected_value) {
    path.io.submit(nvme::make_transfer(nvme_cmd_read, 1, kOffset, kBlockSize));
    const ByteVector data = wait_for_response(path);
    if (data == ByteVector(kBlockSize, std::byte{expected_value})) return;
    throw SimulationFailure(fmt::format("the block has the value {}, expected {}",
                                        std::to_integer<int>(data.front()), expected_value));
  }

  std::deque<SimulatedGateway> gateways;

 private:
  static constexpr uint64_t kOffset = kBlock * kBlockSize;

  Scenario& scenario_;
  Process process_{scenario_.get_world(), kAddress};
  SimulatedReactor& reactor_ = process_.add_reactor();
  std::deque<nvme::HostPath> paths_;
};

struct AbandonedWrite {
  uint8_t value = 0;
  uint32_t block_count = 1;  // Two blocks span slices.
};

constexpr std::array<AbandonedWrite, 3> kAbandonedWrites{{{1, 1}, {1, 2}, {0, 1}}};
constexpr Duration kNvmeSettlingTime = 1s;

// The host stops answering probes before it repeats a command, and its close never arrives.
void fail_over(MultipathHost& host, nvme::HostPath& old_path, nvme::HostPath& new_path,
               AbandonedWrite write, uint8_t newer_value) {
  old_path.admin.answers_notices = false;
  host.write(new_path, write.value, write.block_count);
  host.write(new_path, newer_value);
}

// `delay` sends the write, and returns the function that ends its delay.
using NvmeDelay = std::function<std::function<void()>(Scenario&, MultipathHost&,
                                                      const std::function<void()>& send_write)>;

void run_failovers(std::string_view rule, size_t new_gateway_index, const NvmeDelay& delay) {
  for (const AbandonedWrite write : kAbandonedWrites) {
    SCOPED_TRACE(fmt::format("value {}, {} blocks", write.value, write.block_count));
    const auto script = [&](Scenario& scenario) {
      MultipathHost host(scenario);
      nvme::HostPath& old_path = host.connect_path(0);
      nvme::HostPath& new_path = host.connect_path(new_gateway_index);
      host.write(old_path, 9, 2);
      const auto end_delay = delay(scenario, host, [&] {
        MultipathHost::send_write(old_path, write.value, write.block_count);
      });
      scenario.run_for(kShortDelay);
      fail_over(host, old_path, new_path, write, 2);
      end_delay();
      scenario.run_for(kNvmeSettlingTime);
      host.check_block(new_path, 2);
    };
    run_scenario(rule, script, make_slow_write_options());
  }
}

TEST(NvmeFailover, WriteInAPausedGatewayReplacesNoLaterWrite) {
  run_failovers("nvme.probe_host", 1, [](Scenario&, MultipathHost& host, const auto& send_write) {
    host.gateways[0].process.set_paused(true);
    send_write();
    return [&host] { host.gateways[0].process.set_paused(false); };
  });
}

// Both associations have one session, whose own evidence is always fresh.
TEST(NvmeFailover, WriteInTheNetworkReplacesNoLaterWriteThroughTheSameGateway) {
  run_failovers("nvme.writer_per_association", 0,
                [](Scenario& scenario, MultipathHost&, const auto& send_write) {
                  Network& network = scenario.get_network();
                  std::vector<StreamId> ids;
                  for (const StreamInfo& stream : network.list_streams()) {
                    if (stream.source->get_host() == MultipathHost::kAddress)
                      ids.push_back(stream.id);
                  }
                  std::ranges::sort(ids);
                  network.set_held(ids.at(1), true);  // The old path's I/O queue.
                  send_write();
                  return [&network] { network.heal(); };
                });
}

// Each round pauses the old gateway at a random step of a write, and fails over at a random later
// moment. Earlier writes through the other path make the write's first challenge a genuine one.
TEST(NvmeFailover, HostThatFailsOverAtAnyMomentLosesNoWrite) {
  run_scenario("nvme.probe_host", [](Scenario& scenario) {
    MultipathHost host(scenario);
    Random& random = scenario.get_world().get_random();
    const auto run_briefly = [&] { scenario.run_for(random.draw_bits() % 600 * 1us); };
    nvme::HostPath& new_path = host.connect_path(1);
    for (uint8_t round = 0; round < 24; ++round) {
      nvme::HostPath& old_path = host.connect_path(0);
      host.write(round % 2 == 0 ? old_path : new_path, 9, 2);
      const AbandonedWrite write = kAbandonedWrites[round % kAbandonedWrites.size()];
      MultipathHost::send_write(old_path, write.value, write.block_count);
      run_briefly();
      host.gateways[0].process.set_paused(true);
      run_briefly();
      fail_over(host, old_path, new_path, write, 10 + round);
      host.gateways[0].process.set_paused(false);
      scenario.run_for(kShortDelay);
      host.check_block(new_path, 10 + round);
      old_path.close();
    }
  });
}

TEST(NvmeFailover, WriteFromBeforeARevocationReplacesNoLaterWrite) {
  run_scenario("", [](Scenario& scenario) {
    MultipathHost host(scenario);
    nvme::HostPath& path = host.connect_path(0);
    host.write(path, 1);
    host.gateways[0].process.set_paused(true);
    MultipathHost::send_write(path, 2);
    host.change_grant(AdminOperation::kRevokeVolumes);
    host.change_grant(AdminOperation::kGrantVolumes);
    host.gateways[0].process.set_paused(false);
    Scenario::require(
        path.io.receive_response().value().status == (NVME_SC_DNR | NVME_SC_INVALID_NS),
        "the write fails");
    scenario.run_for(kShortDelay);
    const nvme::Command read =
        nvme::make_transfer(nvme_cmd_read, 2, kBlock * kBlockSize, kBlockSize);
    Scenario::require(path.io.execute(read).data == ByteVector(kBlockSize, std::byte{1}),
                      "the new namespace has the old data");
  });
}

}  // namespace
}  // namespace symblock::simulation
