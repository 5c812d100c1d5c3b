#include "etcd/member_data_reader.hpp"

#include <unistd.h>

#include <cerrno>
#include <thread>

#include "etcd/etcd_gateway.hpp"
#include "etcd/member_data.hpp"

namespace symblock {
namespace {

constexpr Duration kStartTimeout = std::chrono::minutes(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(20);

}  // namespace

Result<std::unique_ptr<MemberDataReader>> MemberDataReader::start(
    const ClusterConfig& config, const EtcdConfig& member, const MemberCommandBuilder& builder) {
  std::unique_ptr<MemberDataReader> reader(new MemberDataReader(member.data_directory / "copy"));
  if (auto copied = copy_member_data(member, reader->directory_); !copied) {
    return tl::unexpected(copied.error());
  }
  reader->process_.emplace(builder.make_reader_command(reader->directory_), STDERR_FILENO);
  EtcdGateway gateway(config.credential);
  const auto deadline = std::chrono::steady_clock::now() + kStartTimeout;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const auto response = gateway.probe_quorum(get_peer_url(member), kStartTimeout);
    if (response) return reader;
    if (reader->process_->has_exited() || std::chrono::steady_clock::now() > deadline) {
      return make_error(EIO, "etcd cannot read the data of {} ({})", member.name,
                        response.error().message);
    }
  }
}

MemberDataReader::~MemberDataReader() {
  process_.reset();
  std::error_code error;  // The next reader removes what is left.
  std::filesystem::remove_all(directory_, error);
}

}  // namespace symblock
