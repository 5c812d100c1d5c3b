#include "node/api_process.hpp"

#include "base/files.hpp"
#include "http/api_service.hpp"
#include "node/process.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxPemFileSize = size_t{1} << 20;

Result<void> serve_api(const ClientConfig& config, const ApiOptions& options,
                       const TlsIdentity& identity) {
  if (auto initialized = initialize_process(options.name, options.endpoint.port); !initialized) {
    return initialized;
  }
  ApiService service(config.cluster_id, config.controller_endpoints);
  const auto server = start_https_server(options.endpoint, identity, service);
  if (!server) return tl::unexpected(server.error());
  notify_ready();
  return wait_for_termination();
}

}  // namespace

Result<void> run_api(const ClusterConfig& config, const ApiOptions& options) {
  if (!options.certificate_path.empty()) return run_api(make_client_config(config), options);
  std::set<std::string> addresses{"127.0.0.1", "::1", options.endpoint.host};
  for (const NodeConfig& node : list_storage_nodes(config)) {
    addresses.insert(node.control_endpoint.host);
  }
  for (const EtcdConfig& member : config.etcd_members) addresses.insert(member.address);
  // A certificate cannot name the interface of a link-local address.
  std::erase_if(addresses, [](const auto& text) { return text.find('%') != std::string::npos; });
  return serve_api(make_client_config(config), options,
                   issue_api_identity(config.credential, addresses));
}

Result<void> run_api(const ClientConfig& config, const ApiOptions& options) {
  const auto certificate = read_file(options.certificate_path, kMaxPemFileSize);
  if (!certificate) return tl::unexpected(certificate.error());
  const auto private_key = read_file(options.private_key_path, kMaxPemFileSize);
  if (!private_key) return tl::unexpected(private_key.error());
  return serve_api(config, options, {.certificate = *certificate, .private_key = *private_key});
}

Result<void> save_api_authority(const ClusterConfig& config,
                                const std::filesystem::path& directory) {
  return replace_file(get_api_authority_path(directory),
                      issue_api_identity(config.credential, {}).authority_certificate);
}

}  // namespace symblock
