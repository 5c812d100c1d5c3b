#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "base/files.hpp"
#include "config/client_config.hpp"
#include "config/cluster_config.hpp"
#include "config/key_file.hpp"
#include "io/endpoint_text.hpp"
#include "support/temporary_directory.hpp"

namespace symblock {
namespace {

using testing::HasSubstr;

constexpr const char* kClusterFile = R"(cluster_id = "f00dfeedf00dfeed"
failure_timeout = "750ms"

[[etcd]]
name = "etcd-1"
address = "127.0.0.1"
client_port = 2379
peer_port = 2380
data_dir = "etcd-1"

[[controller]]
name = "controller-1"
address = "127.0.0.1"
port = 7000
shards = 4
cache_size = "1.5g"
cache_path = "/dev/shm/cache"
data_dir = "controller-1"
nbd_listen = "[::1]:10809"

[[pool]]
name = "pool-1"
address = "127.0.0.1"
port = 7100
capacity = "10 GiB"
data_dir = "/srv/pool \"é\""

[[pool]]
name = "pool-2"
address = "127.0.0.2"
port = 7100
capacity = 1073741824
data_dir = "/srv/pool"

[[agent]]
name = "agent"
nbd_listen = "unix:nbd.sock"
nbd_threads = 2
)";

class ConfigTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(save_cluster_key(get_path("cluster.key"), 0xf00dfeedf00dfeed, generate_key()));
  }

  Result<ClusterConfig> load_text(std::string_view text) {
    return replace_file(get_path(), text).and_then([&] { return load_cluster_config(get_path()); });
  }

  [[nodiscard]] std::filesystem::path get_path(const char* name = "cluster.toml") const {
    return directory_.get_path() / name;
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(ConfigTest, LoadsAFileWhoseOnlyTwoPoolDomainsShareAnAddress) {
  const auto config = load_text(absl::StrReplaceAll(
      kClusterFile, {{"\"127.0.0.1\"", "'10.0.0.1'"},
                     {"\"127.0.0.2\"", "'::ffff:10.0.0.1'\nfailure_domain = 'rack'"}}));
  ASSERT_TRUE(config) << config.error().message;
  EXPECT_THAT(check_failure_domains(*config).error().message,
              HasSubstr(R"(pool-1 in "10.0.0.1", pool-2 in "rack")"));
}

TEST_F(ConfigTest, ReadsValuesAndDefaults) {
  const ClusterConfig config = load_text(kClusterFile).value();
  EXPECT_EQ(config.cluster_id, 0xf00dfeedf00dfeed);
  EXPECT_EQ(config.slice_count, 4096);
  EXPECT_EQ(config.failure_timeout, std::chrono::milliseconds(750));
  const ControllerConfig& controller = config.controllers.at(0);
  EXPECT_EQ(controller.cache_size, uint64_t{1536} << 20);
  EXPECT_EQ(controller.failure_domain, "127.0.0.1");
  EXPECT_EQ(controller.data_directory, get_path("controller-1"));
  EXPECT_EQ(controller.nbd.value().endpoint, (Endpoint{"::1", 10809}));
  EXPECT_EQ(config.pools.at(1).capacity, uint64_t{1} << 30);
  EXPECT_EQ(config.agents.at(0).nbd, (NbdConfig{{get_path("nbd.sock"), 0}, 2}));
}

TEST_F(ConfigTest, SavedFilesLoadUnchanged) {
  const ClusterConfig config = load_text(kClusterFile).value();
  ASSERT_TRUE(save_cluster_config(config, get_path("saved.toml")));
  EXPECT_EQ(load_cluster_config(get_path("saved.toml")).value(), config);

  ClientConfig client = make_client_file(config, get_path(""));
  ASSERT_TRUE(save_client_config(client, get_path("client.toml")));
  EXPECT_NE(load_client_config(get_path("client.toml")).value().host_name, "");
  client.host_name = "database-7";
  client.credential = derive_administrator_credential(config.credential, 7);
  client.admin_role = AdminRole::kOperator;
  ASSERT_TRUE(save_client_config(client, get_path("client.toml")));
  EXPECT_EQ(load_client_config(get_path("client.toml")).value(), client);
}

TEST_F(ConfigTest, IndexCacheSizeIsOptionalAndSaved) {
  const ClusterConfig config =
      load_text(
          absl::StrReplaceAll(kClusterFile, {{"\"10 GiB\"", "'10G'\nindex_cache_size = '1G'"}}))
          .value();
  EXPECT_EQ(config.pools.at(0).index_cache_size, uint64_t{1} << 30);
  EXPECT_EQ(config.pools.at(1).index_cache_size, uint64_t{256} << 20);
  ASSERT_TRUE(save_cluster_config(config, get_path("saved.toml")));
  EXPECT_EQ(load_cluster_config(get_path("saved.toml")).value(), config);
}

TEST_F(ConfigTest, RefusesAnInvalidHostName) {
  ClientConfig client = make_client_config(load_text(kClusterFile).value());
  client.credential.role = CredentialRole::kHost;
  client.host_name = "database 7";
  ASSERT_TRUE(save_client_config(client, get_path("client.toml")));
  const auto result = load_client_config(get_path("client.toml"));
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr(R"(host name "database 7" is invalid)"));
}

TEST_F(ConfigTest, AcceptsByteOrderMarkAndCarriageReturns) {
  const std::string text = "\xEF\xBB\xBF" + absl::StrReplaceAll(kClusterFile, {{"\n", "\r\n"}});
  EXPECT_EQ(load_text(text).value(), load_text(kClusterFile).value());
}

TEST_F(ConfigTest, RefusesAnImplausibleFailureTimeout) {
  for (const char* timeout : {"500m", "500min", "2h"}) {
    const auto config = load_text(absl::StrReplaceAll(kClusterFile, {{"750ms", timeout}}));
    ASSERT_FALSE(config) << timeout;
    EXPECT_THAT(config.error().message, HasSubstr("failure_timeout"));
  }
}

TEST_F(ConfigTest, SyntaxErrorsNameOnlyTheirOwnCause) {
  for (const char* value :
       {"512GB", "512 GB", "500ms", "10.0.0.1", "/srv/pool", "rack-1", "[10.0.0.1:7200]"}) {
    const std::string message = load_text(fmt::format("\nname = {}\n", value)).error().message;
    EXPECT_THAT(message, testing::ContainsRegex(":2: .*need quotes"));
    EXPECT_THAT(message, testing::Not(HasSubstr("UTF-8")));
  }
  EXPECT_THAT(load_text("name = \"\xE9\"").error().message, HasSubstr("UTF-8"));
  EXPECT_THAT(load_text("a = 1\na = 2").error().message, testing::Not(HasSubstr("need quotes")));
}

TEST_F(ConfigTest, RefusesDeepKeysButNotDotsInStringsAndComments) {
  std::string key = "a";
  while (key.size() < 400000) key += ".a";
  for (const char* text :
       {"KEY = 1", "[KEY]", "[[KEY]]", "a = {KEY = 1}", "# \"\nKEY = 1", "'#'.KEY = 1",
        "'\\'.KEY = 1", R"("\"".KEY = 1)", R"(a = {b = """x"""", KEY = 1})"}) {
    EXPECT_THAT(load_text(absl::StrReplaceAll(text, {{"KEY", key}})).error().message,
                HasSubstr("more than 256 dots"))
        << text;
  }
  EXPECT_TRUE(load_text(
      fmt::format("# {}\n{}", key,
                  absl::StrReplaceAll(kClusterFile, {{"/dev/shm/cache", key.substr(0, 999)}}))));
}

TEST_F(ConfigTest, ErrorsNameTheKeyAndTheValue) {
  struct Case {
    const char* original;
    const char* replacement;
    const char* expected_message;
  };
  const std::vector<Case> cases{
      {"shards = 4", "shard = 4", "cluster.toml:15: controller.shard = 4: unknown key"},
      {"cache_size =", "cachesize =", "controller.cachesize = \"1.5g\": unknown key"},
      {"port = 7000\n", "", "cluster.toml:11: controller.port is missing"},
      {"port = 7000", "port = 70000", "controller.port = 70000: expected an integer from 0 to"},
      {"port = 7000", "port = 65533", "port = 65533: the last shard's port"},
      {"port = 7000", "port = 7097", "port = 7100: 'controller-1' already uses it"},
      {"shards = 4", "shards = 0", "controller 'controller-1': shards = 0: expected 1 to 256"},
      {"shards = 4", "shards = \"4\"", "shards = \"4\": expected an integer"},
      {"1.5g", "1,5g", "controller.cache_size = \"1,5g\": invalid size"},
      {"1.5g", "32M", "cache_size = 32MiB: expected 68MiB to"},
      {"\"750ms\"", "750", "failure_timeout = 750: expected a unit"},
      {"750ms", "1ms", "failure_timeout = 1ms: expected at least 100ms"},
      {"failure_timeout = \"750ms\"", "slices = 1000", "slices = 1000: expected a power of two"},
      {"failure_timeout = \"750ms\"", "destage_threshold = nan", "destage_threshold = nan"},
      {"failure_timeout = \"750ms\"", "format_version = 2", "format_version = 2: this release"},
      {"f00dfeedf00dfeed", "blue", "cluster_id = \"blue\": expected 1 to 16 hexadecimal digits"},
      {"pool-2", "pool-1", "name = pool-1: another entry has this name"},
      {"pool-2", "../pool", "name = ../pool: expected 1 to 63 letters"},
      {"pool-2", "a\\nb", R"(pool 'a\nb': name = a\nb: expected 1 to 63 letters)"},
      {"\"127.0.0.2\"", "\"storage-2\"", "address = storage-2: expected the numeric IP address"},
      {"capacity = 1073741824", "capacity = 1073741824\nfailure_domain = \"127.0.0.1\"",
       "failure domains = 1: expected at least 2"},
      {"capacity =", "failure_domain = ' '\ncapacity =", "failure_domain = '': expected a name"},
      {"data_dir = \"controller-1\"", "data_dir = \"./etcd-1/\"", "'etcd-1' already uses it"},
      {"\"/srv/pool\"", "\"~/pool\"", "pool.data_dir = \"~/pool\": expected an absolute path"},
      {"[[agent]]", "[[nbd_client]]\naddress = 'FD00::1'\nhost = 'db'\n[[agent]]",
       "address = FD00::1: expected a numeric"},
      {"[[agent]]", "[[nbd_client]]\naddress = 'fd00::1'\nhost = ''\n[[agent]]",
       "host = : expected a host's name"},
      {"[[agent]]", "[agent]", "agent = {...}: expected [[agent]] tables"},
      {"[[agent]]", "[[agent", "cluster.toml:35: invalid TOML"},
  };
  for (const auto& [original, replacement, expected_message] : cases) {
    const auto config = load_text(absl::StrReplaceAll(kClusterFile, {{original, replacement}}));
    ASSERT_FALSE(config) << replacement;
    EXPECT_THAT(config.error().message, HasSubstr(expected_message));
  }
}

TEST_F(ConfigTest, InvalidConfigIsNotSaved) {
  ClusterConfig config = load_text(kClusterFile).value();
  config.etcd_members.clear();
  EXPECT_FALSE(save_cluster_config(config, get_path()));
  EXPECT_EQ(read_file(get_path(), 4096).value(), kClusterFile);
}

TEST_F(ConfigTest, ClientLoaderRecognizesWrongFiles) {
  ASSERT_TRUE(load_text(kClusterFile));
  EXPECT_THAT(load_client_config(get_path()).error().message,
              HasSubstr("etcd = [...]: this is a cluster file"));
  EXPECT_EQ(load_client_config(get_path("absent.toml")).error().code, ENOENT);
  EXPECT_EQ(load_client_config(get_path("")).error().code, EISDIR);
  ASSERT_TRUE(replace_file(get_path(), std::string(size_t{5} << 20, '#')));
  EXPECT_EQ(load_client_config(get_path()).error().code, EFBIG);
}

TEST(EndpointText, ParsesOnlyCompleteEndpoints) {
  for (const char* text : {"127.0.0.1:1", "[::1]:65535", "unix:/run/a:b.sock"}) {
    EXPECT_EQ(format_endpoint_text(parse_endpoint(text).value()), text);
  }
  for (const char* text : {"", "7000", "127.0.0.1", "127.0.0.1:0", "127.0.0.1:65536", "::1:80",
                           "127.0.0.1:80x", "localhost:80", "unix:"}) {
    EXPECT_FALSE(parse_endpoint(text)) << text;
  }
}

}  // namespace
}  // namespace symblock
