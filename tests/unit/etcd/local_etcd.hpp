#pragma once

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <string>
#include <thread>
#include <vector>

#include "etcd/etcd_gateway.hpp"
#include "etcd/etcd_map_client.hpp"
#include "etcd/etcd_member.hpp"
#include "support/temporary_directory.hpp"

namespace symblock {

// The tests' deltas are no maps, so this only compares the versions.
inline Result<CommandLine> prepare_test_member(const ClusterConfig& config, size_t index,
                                               bool is_bootstrap = false) {
  const auto check_history = [](EtcdMapClient& stored, EtcdMapClient& quorum) -> Result<void> {
    const auto stored_history = stored.read_history(UINT32_MAX);
    const auto history = quorum.read_history(UINT32_MAX);
    if (!stored_history || !history) return make_error(EAGAIN, "a read has failed");
    SYMBLOCK_CHECK(stored_history->head.version <= history->head.version);
    return {};
  };
  return prepare_etcd_member(config, config.etcd_members[index], is_bootstrap, check_history,
                             [] { return MapVersion{0}; });
}

// Real etcd members, on a loopback address that is derived from the test's process ID.
class LocalEtcd {
 public:
  explicit LocalEtcd(uint16_t member_count) : pids_(member_count) {
    const pid_t pid = getpid();
    const std::string address =
        fmt::format("127.{}.{}.{}", 128 + (pid >> 16), (pid >> 8) % 256, pid % 256);
    config_.cluster_id = 1;
    for (uint16_t index = 0; index < member_count; ++index) {
      const std::string name = fmt::format("etcd-{}", index);
      config_.etcd_members.push_back({name, address, static_cast<uint16_t>(2370 + index),
                                      static_cast<uint16_t>(2390 + index),
                                      directory_.get_path() / name});
    }
    for (size_t index = 0; index < member_count; ++index) start_member(index, true);
    for (size_t index = 0; index < member_count; ++index) wait_for_member(index);
  }

  ~LocalEtcd() {
    for (size_t index = 0; index < pids_.size(); ++index) kill_member(index);
  }

  [[nodiscard]] const ClusterConfig& get_config() const { return config_; }

  void start_member(size_t index, bool is_bootstrap = false) {
    auto command = prepare_test_member(config_, index, is_bootstrap).value();
    command.emplace_back("--log-outputs=/dev/null");
    std::vector<char*> arguments(command.size() + 1);
    std::ranges::transform(command, arguments.begin(), [](auto& text) { return text.data(); });
    pids_[index] = fork();
    SYMBLOCK_CHECK(pids_[index] >= 0);
    if (pids_[index] != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    std::array<char*, 1> empty_environment{};
    execvpe(arguments.front(), arguments.data(), empty_environment.data());
    _exit(127);
  }

  void kill_member(size_t index) {
    if (pids_[index] == 0) return;
    kill(pids_[index], SIGKILL);
    waitpid(std::exchange(pids_[index], 0), nullptr, 0);
  }

  void pause_member(size_t index) {
    kill(pids_[index], SIGSTOP);
    waitpid(pids_[index], nullptr, WUNTRACED);
  }

  Result<Json> post_request(size_t index, std::string_view method, const Json& request) {
    return gateway_.post_request(get_client_url(config_.etcd_members[index]), method, request,
                                 std::chrono::seconds(2));
  }

  // Waits until the member serves linearizable reads, and returns its member ID.
  std::string wait_for_member(size_t index) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
      const auto response = post_request(index, "kv/range", make_linearizable_read());
      if (response) return get_string_field(*response, "/header/member_id");
      SYMBLOCK_CHECK(std::chrono::steady_clock::now() < deadline);
    }
  }

 private:
  TemporaryDirectory directory_;
  ClusterConfig config_;
  std::vector<pid_t> pids_;
  EtcdGateway gateway_{config_.credential};
};

}  // namespace symblock
