#include "etcd/member_watchdog.hpp"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <thread>

#include "base/resource_shortage.hpp"
#include "etcd/etcd_gateway.hpp"
#include "io/sockets.hpp"

namespace symblock {
namespace {

constexpr Duration kWatchdogProbeInterval = std::chrono::milliseconds(500);
constexpr int kStalledProbeCount = 2;
// In election timeouts. An election starts after 1 to 2, and a split vote repeats it.
constexpr int kCommitTimeout = 3;
constexpr int kPauseDuration = 4;
constexpr int kExitTimeout = 10;

class MemberWatchdog {
 public:
  MemberWatchdog(const ClusterConfig& config, const EtcdConfig& member, pid_t member_pid)
      : members_(config.etcd_members),
        member_(member),
        member_pid_(member_pid),
        url_(get_client_url(member)),
        election_timeout_(get_election_timeout(config)),
        gateway_(config.credential) {}

  // Returns once it has killed the member.
  void monitor_member() {
    while (!read_status()) std::this_thread::sleep_for(kWatchdogProbeInterval);
    for (int stalled_count = 0; !is_client_port_closed();) {
      stalled_count = is_stalled_leader() ? stalled_count + 1 : 0;
      if (stalled_count == 0) std::this_thread::sleep_for(kWatchdogProbeInterval);
      if (stalled_count < kStalledProbeCount) continue;
      if (can_others_elect_leader()) force_election();
      stalled_count = 0;
    }
    std::this_thread::sleep_for(kExitTimeout * election_timeout_);
    spdlog::warn("killing {}, which has closed its client port but does not exit", member_.name);
    kill(member_pid_, SIGKILL);
  }

 private:
  Result<Json> read_status() {
    return gateway_.post_request(url_, "maintenance/status", Json::object(),
                                 kCommitTimeout * election_timeout_);
  }

  // That is the first step of etcd's exit. Unlike a connection attempt, a bind is not affected by a
  // firewall or a missing route.
  [[nodiscard]] bool is_client_port_closed() const {
    const auto address = make_socket_address({member_.address, member_.client_port});
    if (!address) return false;
    const auto socket = create_socket(*address, 0);
    return socket && bind(socket->get(), address->get(), address->size) == 0;
  }

  // Whether the member is the leader, and has committed nothing since the previous call.
  bool is_leader_without_commits() {
    const Json status = read_status().value_or(Json::object());
    const std::string index = get_string_field(status, "/raftIndex");
    return std::exchange(commit_index_, index) == index && !index.empty() &&
           get_field(status, "/leader") == get_field(status, "/header/member_id");
  }

  // Deleting a missing key needs a commit, but adds no revision. A read needs only heartbeats, so
  // its success rules out a lost quorum and a starved or paused process.
  bool is_stalled_leader() {
    if (!is_leader_without_commits()) return false;
    const auto deleted = gateway_.post_request(url_, "kv/deleterange", make_linearizable_read(),
                                               kCommitTimeout * election_timeout_);
    return !deleted && deleted.error().code == ETIMEDOUT &&
           gateway_.probe_quorum(url_, election_timeout_) && is_leader_without_commits();
  }

  // Otherwise a pause only interrupts the catch-up of a member that the quorum needs. Unlike a TLS
  // handshake, a connection attempt has no large packets.
  [[nodiscard]] bool can_others_elect_leader() const {
    const size_t running_count = std::ranges::count_if(members_, [this](const EtcdConfig& other) {
      return other.name != member_.name && probe_connection({other.address, other.peer_port}) == 0;
    });
    return running_count > members_.size() / 2;
  }

  // etcd transfers the leadership only to a member that has the whole log.
  void force_election() const {
    spdlog::warn(
        "{} leads, but its log entries do not reach the other members; pausing it so that they "
        "elect another leader. Check the MTU of its network",
        member_.name);
    kill(member_pid_, SIGSTOP);
    std::this_thread::sleep_for(kPauseDuration * election_timeout_);
    kill(member_pid_, SIGCONT);
  }

  const std::vector<EtcdConfig>& members_;
  const EtcdConfig& member_;
  const pid_t member_pid_;
  const std::string url_;
  const Duration election_timeout_;
  EtcdGateway gateway_;
  std::string commit_index_;
};

}  // namespace

Result<void> start_member_watchdog(const ClusterConfig& config, const EtcdConfig& member) {
  if (config.etcd_members.size() == 1) return {};
  const pid_t member_pid = getpid();
  const pid_t pid = fork();
  if (pid > 0) return {};
  if (pid < 0) {
    const int code = errno;
    return make_error(code, "cannot start the watchdog process: {}", describe_spawn_error(code));
  }
  // A signal to the process group is for the member.
  for (const int number : {SIGINT, SIGTERM, SIGPIPE}) std::signal(number, SIG_IGN);
  // The next start must not find the lock of data_dir held.
  close_range(STDERR_FILENO + 1, ~0U, 0);
  prctl(PR_SET_NAME, "etcd-watchdog");
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == member_pid) {
    MemberWatchdog(config, member, member_pid).monitor_member();
  }
  _exit(0);
}

}  // namespace symblock
