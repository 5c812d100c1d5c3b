// Writes the samples, in this release's formats, to a new directory.
#include "base/byte_string.hpp"
#include "base/files.hpp"
#include "config/key_file.hpp"
#include "etcd/compression.hpp"
#include "formats/samples.hpp"
#include "node/pool_layout.hpp"
#include "node/stored_map.hpp"

namespace symblock::formats {
namespace {

Result<void> write_config_files(const std::filesystem::path& directory) {
  const ClusterConfig config = make_sample_cluster_config();
  return save_cluster_config(config, directory / "cluster.toml")
      .and_then([&] {
        return save_cluster_key(directory / config.key_path, kSampleClusterId,
                                config.credential.key);
      })
      .and_then([&] {
        return save_client_config(make_sample_administrator_config(), directory / "client.toml");
      })
      .and_then(
          [&] { return save_client_config(make_sample_host_config(), directory / "host.toml"); });
}

Result<void> write_fixture(const std::filesystem::path& directory) {
  ClusterMap map = make_sample_map();
  map.format_version = kMaxClusterVersion;
  const ByteVector delta = encode_map_delta(map.get_head(), make_sample_map_change());
  return create_private_directory(directory)
      .and_then([&] {
        MapWriter(directory).submit_map(std::make_shared<const ClusterMap>(map));
        for (const char* name : {".map-log.reserve-0", ".map-log.reserve-1"}) {
          std::filesystem::remove(directory / name);
        }
        return check_pool_layout(kSampleClusterId, make_sample_pool_config(directory));
      })
      .and_then([&] { return write_config_files(directory); })
      .and_then([&] { return replace_file(directory / "etcd-delta", compress_value(delta)); })
      .and_then([&] {
        return replace_file(directory / "shard-0.pool", as_string_view(write_pool_sample()));
      })
      .and_then([&] {
        return replace_file(directory / "history.pool", as_string_view(write_history_sample()));
      })
      .and_then(
          [&] { return replace_file(directory / "cache", as_string_view(write_cache_sample())); });
}

}  // namespace
}  // namespace symblock::formats

int main(int argc, char** argv) {
  const auto result = argc == 2 ? symblock::formats::write_fixture(argv[1])
                                : symblock::make_error(EINVAL, "usage: write_fixture DIRECTORY");
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
