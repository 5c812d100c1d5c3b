// Turns a list of machines into the entries of a cluster file, laid out for the Debian package.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "config/cluster_config.hpp"

namespace symblock {

struct Machine {
  std::string name;
  std::string address;
  std::string failure_domain;
};

// Parses NAME=ADDRESS[@FAILURE_DOMAIN]. The default failure domain is the name.
Result<Machine> parse_machine(std::string_view text);

// A further disk of a machine that has a pool node.
struct PoolDisk {
  std::string machine_name;
  uint64_t capacity = 0;
};

// Parses NAME=SIZE.
Result<PoolDisk> parse_pool_disk(std::string_view text);

// The arguments of `symblock init`. A setting without a value is taken from the last existing node
// of its role.
struct DeploymentRequest : SizeSettings {
  std::vector<Machine> controller_machines;
  std::vector<Machine> pool_machines;
  std::vector<Machine> etcd_machines;
  std::vector<PoolDisk> pool_disks;
  bool serves_nvme = false;  // Otherwise a controller does so only if the last one does.
};

// Appends the requested entries to `config` and validates it. If `config` has no etcd members, it
// is a new cluster, which also gets its members and its slice count.
Result<void> add_machines(const DeploymentRequest& request, ClusterConfig& config);

// Sets the replica count of the new cluster `config`, whose pool nodes must have as many domains.
Result<void> set_initial_replica_count(uint32_t count, ClusterConfig& config);

// Refuses an edit that the members could not follow without losing their quorum.
Result<void> check_etcd_change(const std::vector<EtcdConfig>& previous_members,
                               const std::vector<EtcdConfig>& members);

// The systemd unit of the node INSTANCE-ROLE.
struct ServiceUnit {
  std::string_view role;
  std::string instance;  // MACHINE, or MACHINE-diskN for a further disk.
};

std::map<std::string, std::vector<ServiceUnit>> list_machine_units(const ClusterConfig& config);

}  // namespace symblock
