#include "formats/samples.hpp"

namespace symblock::formats {
namespace {

NodeConfig make_node_config(const std::string& name, const std::string& address) {
  return {.name = name,
          .control_endpoint = {address, 7000},
          .failure_domain = "rack-" + name,
          .shard_count = 2,
          .data_directory = "/var/lib/symblock/" + name,
          .metrics_endpoint = Endpoint{address, 7600}};
}

ClientConfig make_client_sample(const std::string& host_name, const Credential& credential) {
  return {.cluster_id = kSampleClusterId,
          .host_name = host_name,
          .controller_endpoints = {{"192.0.2.1", 7000}, {"2001:db8::1", 7001}},
          .credential = credential};
}

}  // namespace

ClusterConfig make_sample_cluster_config() {
  ClusterConfig config{.cluster_id = kSampleClusterId,
                       .slice_count = 64,
                       .failure_timeout = std::chrono::milliseconds(1500),
                       .is_timeout_adaptive = false,
                       .max_dirty_age = std::chrono::seconds(90),
                       .destage_threshold = 0.25,
                       .key_path = "sample.key",
                       .nbd_hosts = {{"192.0.2.9", "host"}},
                       .trusts_loopback_nbd = true};
  config.credential.key.fill(std::byte{0x5a});
  config.etcd_members.push_back({"etcd-1", "192.0.2.1", 2379, 2380, "/var/lib/symblock/etcd-1"});
  config.controllers.push_back({make_node_config("controller-1", "192.0.2.1"), uint64_t{3} << 29,
                                "/dev/shm/sample", NbdConfig{{"192.0.2.1", 10809}, 3}});
  config.pools.push_back({make_node_config("pool-1", "192.0.2.2"), uint64_t{1} << 40});
  config.pools.push_back({make_node_config("pool-2", "2001:db8::2"), uint64_t{5} << 30});
  config.agents.push_back({"agent", {{"/run/nbd.sock", 0}, 4}, Endpoint{"192.0.2.3", 7690}});
  return config;
}

ClientConfig make_sample_administrator_config() {
  return make_client_sample(
      "console", derive_administrator_credential(make_sample_cluster_config().credential));
}

ClientConfig make_sample_host_config() {
  return make_client_sample(
      "host", derive_host_credential(make_sample_cluster_config().credential, "host", 13));
}

}  // namespace symblock::formats
