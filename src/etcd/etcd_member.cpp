#include "etcd/etcd_member.hpp"

#include <spdlog/spdlog.h>

#include <cerrno>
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
constexpr Duration kWarningInterval = std::chrono::seconds(30);

class MemberStarter {
 public:
  MemberStarter(const ClusterConfig& config, const EtcdConfig& member,
                const MemberCommandBuilder& builder, const HistoryRestorer& restore_history)
      : config_(config),
        member_(member),
        builder_(builder),
        restore_history_(restore_history),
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
    if (data_.is_modified) {
      const auto checked = start_reader().and_then([&] { return membership_.check_start_order(); });
      if (!checked) {
        return make_error(EAGAIN, "data_dir {} was copied or restored, and {}",
                          member_.data_directory.string(), checked.error().message);
      }
    }
    spdlog::info("starting from the stored data: {}", quorum_error.message);
    return builder_.make_member_command("existing", get_names_by_peer_url(config_));
  }

  // The quorum may consist of members that were rolled back without evidence.
  Result<void> restore_stored_history(const Quorum& quorum) {
    if (auto started = start_reader(); !started) return started;
    ClusterConfig config = config_;
    config.etcd_members = {{.address = member_.address, .client_port = member_.peer_port}};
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
  MembershipClient membership_;
  MemberDataState data_;
  Result<std::unique_ptr<MemberDataReader>> reader_;  // Null while it is not needed.
};

}  // namespace

Result<CommandLine> prepare_etcd_member(const ClusterConfig& config, const EtcdConfig& member,
                                        bool is_bootstrap, const HistoryRestorer& restore_history) {
  const auto builder = MemberCommandBuilder::create(config, member);
  if (!builder) return tl::unexpected(builder.error());
  auto command =
      MemberStarter(config, member, *builder, restore_history).prepare_command(is_bootstrap);
  if (!command) return command;
  return record_member_start(member).map([&command] { return std::move(*command); });
}

}  // namespace symblock
