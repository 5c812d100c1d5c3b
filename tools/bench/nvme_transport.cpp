#include <cerrno>
#include <map>

#include "bench/nvme_path.hpp"
#include "bench/transport.hpp"
#include "io/endpoint_text.hpp"
#include "io/uring_reactor.hpp"
#include "map/nvme_transitions.hpp"

namespace symblock::bench {
namespace {

class NvmeTransport final : public Transport {
 public:
  NvmeTransport(std::unique_ptr<UringReactor> reactor, const ClusterMap& map, const Host& host)
      : reactor_(std::move(reactor)),
        parameters_{get_subsystem_nqn(map.settings.cluster_id), host.nvme.nqn},
        timer_(reactor_->add_timer(std::chrono::seconds(1), [this] { check_paths(); })) {
    for (const Grant& grant : host.grants) namespace_ids_[grant.volume_id] = grant.namespace_id;
    for (const Node* node : map.list_up_nodes(NodeRole::kController)) {
      if (node->nvme_endpoint.port != 0) paths_.push_back(create_path(node->nvme_endpoint));
    }
  }

  [[nodiscard]] bool has_paths() const { return !paths_.empty(); }

  Result<SessionId> submit(BlockRequest& request, const RequestPlan& /*plan*/) override {
    if (request.length > nvme::kMaxTransferSize) {
      return make_error(EINVAL, "an NVMe request has at most {} bytes", nvme::kMaxTransferSize);
    }
    waiting_requests_.push_back(&request);
    return 0;
  }

  void poll(Duration timeout) override {
    send_requests();
    reactor_->run_once(timeout);
    for (const auto& [request, error] : std::exchange(completions_, {})) {
      request->handler->handle_completion(*request, error);
    }
  }

 private:
  std::unique_ptr<NvmePath> create_path(const Endpoint& endpoint) {
    return std::make_unique<NvmePath>(*reactor_, endpoint, parameters_, completions_);
  }

  void send_requests() {
    for (size_t skipped_count = 0; !waiting_requests_.empty() && skipped_count < paths_.size();) {
      NvmePath& path = *paths_[next_path_index_++ % paths_.size()];
      skipped_count = path.has_capacity() ? 0 : skipped_count + 1;
      if (skipped_count != 0) continue;
      BlockRequest& request = *waiting_requests_.front();
      waiting_requests_.pop_front();
      path.submit(request, namespace_ids_.at(request.volume.id));
    }
  }

  void check_paths() {
    for (std::unique_ptr<NvmePath>& path : paths_) {
      if (!path->has_failed()) {
        path->check_liveness();
        continue;
      }
      if (std::ranges::none_of(paths_, &NvmePath::is_live)) {
        fmt::print(stderr, "No NVMe path is live. {}: {}\n",
                   format_endpoint_text(path->get_endpoint()), path->get_failure());
      }
      path = create_path(path->get_endpoint());
    }
  }

  std::unique_ptr<UringReactor> reactor_;
  const nvme::ConnectParameters parameters_;
  std::map<VolumeId, uint32_t> namespace_ids_;
  NvmePath::Completions completions_;
  std::vector<std::unique_ptr<NvmePath>> paths_;
  size_t next_path_index_ = 0;
  std::deque<BlockRequest*> waiting_requests_;
  std::unique_ptr<Registration> timer_;
};

}  // namespace

Result<std::unique_ptr<Transport>> create_nvme_transport(const ClusterMap& map, const Host& host) {
  auto reactor = UringReactor::create();
  if (!reactor) return tl::unexpected(reactor.error());
  auto transport = std::make_unique<NvmeTransport>(std::move(*reactor), map, host);
  if (!transport->has_paths())
    return make_error(ENOENT, "no controller that is up has nvme_listen");
  return transport;
}

}  // namespace symblock::bench
