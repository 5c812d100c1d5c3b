#include "etcd/etcd_member.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <optional>
#include <thread>

#include "etcd/etcd_map_client.hpp"
#include "etcd/member_data.hpp"
#include "etcd/member_data_reader.hpp"
#include "etcd/membership_client.hpp"

namespace symblock {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(100);
// How long a member with data waits for running members to elect a leader without it.
constexpr Duration kQuorumTimeout = std::chrono::seconds(5);
constexpr Duration kVersionTimeout = std::chrono::seconds(1);
constexpr Duration kStartOrderRecheckDelay = std::chrono::seconds(1);
constexpr Duration kWarningInterval = std::chrono::seconds(30);

class MemberStarter {
 public:
  MemberStarter(const ClusterConfig& config, const EtcdConfig& member,
                const MemberCommandBuilder& builder, const HistoryRestorer& restore_history,
                const NodeVersionFetcher& fetch_node_version)
      : config_(config),
        member_(member),
        builder_(builder),
        restore_history_(restore_history),
        fetch_node_version_(fetch_node_version),
        membership_(config, member),
        data_(inspect_member_data(member)) {}

  Result<CommandLine> prepare_command(bool is_bootstrap) {
    if (config_.etcd_members.size() == 1 || (is_bootstrap && !data_.has_data)) {
      return builder_.make_member_command("new", get_names_by_peer_url(config_));
    }
    const auto deadline = std::chrono::steady_clock::now() + kQuorumTimeout;
    auto warning_time = deadline;
    for (;; std::this_thread::sleep_for(kRetryInterval)) {
      const auto quorum = membership_.find_quorum();
      const auto now = std::chrono::steady_clock::now();
      if (!quorum && quorum.error().code == EAGAIN && now < deadline) continue;
      if (!quorum && data_.has_data && !node_version_) {
        compare_with_nodes();
        continue;  // The other members may have formed a quorum meanwhile.
      }
      auto command = quorum ? join_quorum(*quorum) : start_from_data(quorum.error());
      if (command || command.error().code != EAGAIN) return command;
      if (now >= deadline && (quorum || quorum.error().code == EAGAIN)) {
        membership_.lengthen_timeout();
      }
      if (now < warning_time) continue;
      spdlog::warn("{} waits: {}", member_.name, command.error().message);
      warning_time = now + kWarningInterval;
    }
  }

 private:
  // A failure is final.
  Result<void> start_reader() {
    if (reader_ && !*reader_) reader_ = MemberDataReader::start(config_, member_, builder_);
    return reader_.map([](const auto& /*reader*/) {});
  }

  [[nodiscard]] EtcdConfig get_reader_config() const {
    return {.address = member_.address, .client_port = member_.peer_port};
  }

  // A running member answers only if it has had a quorum since its start.
  [[nodiscard]] auto read_applied_version(const EtcdConfig& member) const {
    ClusterConfig config = config_;
    config.etcd_members = {member};
    EtcdCluster cluster(config);
    cluster.request_timeout = kVersionTimeout;
    return EtcdMapClient(cluster).read_applied_version();
  }

  // A member records a commit only with its next write, so it may not show the last version of its
  // log. One that does not answer has passed this check at its start.
  [[nodiscard]] bool is_behind_nodes(const EtcdConfig& member) const {
    const auto version = read_applied_version(member);
    return version && *version + 1 < node_version_;
  }

  // IDs have no order, and a reverted peer lists this member's predecessor. So the peers' list
  // counts only if each has had a quorum since its start, and has no older map than this member.
  bool has_successor_id() {
    if (!membership_.is_member_id_replaced() || !start_reader()) return false;
    const auto own_version = read_applied_version(get_reader_config());
    const auto peers = membership_.list_running_peers();
    return own_version && !peers.empty() && std::ranges::all_of(peers, [&](const EtcdConfig& peer) {
             const auto version = read_applied_version(peer);
             return version && *version >= *own_version;
           });
  }

  // A reverted snapshot of a block device leaves no evidence in the files.
  void compare_with_nodes() {
    node_version_ = fetch_node_version_();
    if (node_version_ == 0 && !data_.is_modified) return;
    is_behind_ = start_reader() && is_behind_nodes(get_reader_config());
  }

  // Returns the evidence that the data may lack a committed version, or "".
  [[nodiscard]] std::string_view get_rollback_evidence(bool is_id_replaced) const {
    if (data_.is_modified) return "was copied or restored";
    if (is_id_replaced) return "is older than the member's last start";
    return is_behind_ ? "has an older map than the nodes" : "";
  }

  // A member that only lags needs one running member that does not.
  Result<void> check_start_order(bool is_id_replaced) {
    const auto is_peer_behind = [this](const EtcdConfig& peer) { return is_behind_nodes(peer); };
    if (data_.is_modified || is_id_replaced ||
        std::ranges::all_of(membership_.list_running_peers(), is_peer_behind)) {
      return membership_.check_start_order(/*needs_all_members=*/true);
    }
    // Another lagging member seems down between the exit of its reader and the start of its etcd.
    return membership_.check_start_order(/*needs_all_members=*/false).and_then([this] {
      std::this_thread::sleep_for(kStartOrderRecheckDelay);
      return membership_.check_start_order(/*needs_all_members=*/false);
    });
  }

  Result<CommandLine> start_from_data(const Error& quorum_error) {
    if (!data_.has_data) {
      return make_error(
          EAGAIN,
          "it has no data and waits for the other members: {}. If a majority has lost "
          "its data, see \"After a rollback or a total loss\" in etcd.md",
          quorum_error.message);
    }
    if (!data_.previous_peer_url.empty()) {
      return make_error(EAGAIN,
                        "its URL has changed from {} to {}, but {}. Start them, or restore the "
                        "address; only one member can change at a time",
                        data_.previous_peer_url, get_peer_url(member_), quorum_error.message);
    }
    const bool is_id_replaced = has_successor_id();
    if (const auto evidence = get_rollback_evidence(is_id_replaced); !evidence.empty()) {
      const auto checked =
          start_reader().and_then([&] { return check_start_order(is_id_replaced); });
      if (!checked) {
        return make_error(EAGAIN, "data_dir {} {}, and {}", member_.data_directory.string(),
                          evidence, checked.error().message);
      }
    }
    if (is_id_replaced) {
      // Without data, etcd takes the listed ID. The running members have newer logs than all
      // waiting ones, so this member's vote goes to the newest data that is left.
      const auto detached = detach_data(make_error(ESTALE, "its member ID has been replaced"));
      if (!detached) return tl::unexpected(detached.error());
    } else {
      spdlog::info("starting from the stored data: {}", quorum_error.message);
    }
    return builder_.make_member_command("existing", get_names_by_peer_url(config_));
  }

  // The quorum may consist of members that were rolled back without evidence.
  Result<void> restore_stored_history(const Quorum& quorum) {
    if (auto started = start_reader(); !started) return started;
    ClusterConfig config = config_;
    config.etcd_members = {get_reader_config()};
    EtcdCluster stored_cluster(config);
    config.etcd_members = {quorum.peer};
    EtcdCluster quorum_cluster(config);
    stored_cluster.request_timeout = quorum_cluster.request_timeout = kQuorumTimeout;
    EtcdMapClient stored_client(stored_cluster);
    EtcdMapClient quorum_client(quorum_cluster);
    auto restored = restore_history_(stored_client, quorum_client);
    reader_->reset();
    return restored;
  }

  // Each step can be repeated, and the data stays usable until the removal has committed.
  Result<CommandLine> join_quorum(const Quorum& quorum) {
    const auto predecessor_id = membership_.find_predecessor(quorum);
    if (!predecessor_id) return tl::unexpected(predecessor_id.error());
    if (auto locked = membership_.acquire_join_lock(quorum); !locked) {
      return tl::unexpected(locked.error());
    }
    const auto restored = data_.has_data ? restore_stored_history(quorum) : Result<void>();
    if (!restored && restored.error().code == EAGAIN) return tl::unexpected(restored.error());
    auto removed = predecessor_id->empty() ? Result<void>()
                                           : membership_.remove_member(quorum, *predecessor_id);
    return removed.and_then([&] { return detach_data(restored); })
        .and_then([&] { return membership_.add_member(quorum); })
        .map([this](const auto& names) { return builder_.make_member_command("existing", names); });
  }

  // The next join overwrites the data only if the quorum has its map.
  Result<void> detach_data(const Result<void>& restored) {
    if (!data_.has_data) return {};
    return detach_member_data(member_).and_then([&](const auto& directory) -> Result<void> {
      data_ = {};
      if (restored) return replace_previous_data(member_, directory);
      spdlog::warn("the previous data of {} is kept in {}: {}", member_.name, directory.string(),
                   restored.error().message);
      return {};
    });
  }

  const ClusterConfig& config_;
  const EtcdConfig& member_;
  const MemberCommandBuilder& builder_;
  const HistoryRestorer& restore_history_;
  const NodeVersionFetcher& fetch_node_version_;
  MembershipClient membership_;
  MemberDataState data_;
  std::optional<MapVersion> node_version_;
  bool is_behind_ = false;  // The data lacks a map version that a node has.
  Result<std::unique_ptr<MemberDataReader>> reader_;  // Null while it is not needed.
};

}  // namespace

Result<CommandLine> prepare_etcd_member(const ClusterConfig& config, const EtcdConfig& member,
                                        bool is_bootstrap, const HistoryRestorer& restore_history,
                                        const NodeVersionFetcher& fetch_node_version) {
  const auto builder = MemberCommandBuilder::create(config, member);
  if (!builder) return tl::unexpected(builder.error());
  auto command = MemberStarter(config, member, *builder, restore_history, fetch_node_version)
                     .prepare_command(is_bootstrap);
  if (!command) return command;
  return record_member_start(member).map([&command] { return std::move(*command); });
}

}  // namespace symblock
