#include <cerrno>
#include <thread>

#include "bench/transport.hpp"
#include "bench/vhost_disk.hpp"

namespace symblock::bench {
namespace {

constexpr Duration kDiskRetryInterval = std::chrono::milliseconds(100);
// The agent creates a socket shortly after its volume.
constexpr int kMaxSocketWaitCount = 100;

class VhostTransport final : public Transport {
 public:
  explicit VhostTransport(std::unique_ptr<UringReactor> reactor)
      : reactor_(std::move(reactor)),
        timer_(reactor_->add_timer(kDiskRetryInterval, [this] { reconnect_disks(); })) {}

  Result<void> add_disk(const std::filesystem::path& socket_path) {
    auto disk = VhostDisk::create(*reactor_, socket_path, completions_);
    if (!disk) return tl::unexpected(disk.error());
    disks_.push_back(std::move(*disk));
    for (int count = 0;; ++count) {
      Result<void> result = disks_.back()->connect();
      if (result || result.error().code != ENOENT || count == kMaxSocketWaitCount) return result;
      std::this_thread::sleep_for(kDiskRetryInterval);
    }
  }

  Result<SessionId> submit(BlockRequest& request, const RequestPlan& plan) override {
    VhostDisk& disk = *disks_.at(plan.volume_index);
    if (disk.add_request(request)) busy_disks_.push_back(&disk);
    return 0;
  }

  void poll(Duration timeout) override {
    for (VhostDisk* disk : busy_disks_) disk->send_requests();
    busy_disks_.clear();
    reactor_->run_once(timeout);
    for (const auto& [request, error] : completions_) {
      request->handler->handle_completion(*request, error);
    }
    completions_.clear();
  }

 private:
  void reconnect_disks() {
    for (const auto& disk : disks_) {
      if (!disk->is_connected() && !disk->connect()) return;
    }
  }

  std::unique_ptr<UringReactor> reactor_;
  VhostDisk::Completions completions_;
  std::vector<std::unique_ptr<VhostDisk>> disks_;  // By volume index.
  std::vector<VhostDisk*> busy_disks_;
  std::unique_ptr<Registration> timer_;
};

}  // namespace

Result<std::unique_ptr<Transport>> create_vhost_transport(
    const std::string& directory, std::span<const std::string> volume_names) {
  auto reactor = UringReactor::create(kControlReactorOptions);
  if (!reactor) return tl::unexpected(reactor.error());
  auto transport = std::make_unique<VhostTransport>(std::move(*reactor));
  for (std::string name : volume_names) {
    const auto added =
        transport->add_disk(std::filesystem::path(directory) / name.append(vhost::kSocketSuffix));
    if (!added) return tl::unexpected(added.error());
  }
  return transport;
}

}  // namespace symblock::bench
