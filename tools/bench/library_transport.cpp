#include <deque>
#include <random>

#include "bench/transport.hpp"
#include "client/client.hpp"
#include "io/uring_reactor.hpp"

namespace symblock::bench {
namespace {

class LibraryTransport final : public Transport {
 public:
  LibraryTransport(std::unique_ptr<UringReactor> reactor, MapStore& store, const Identity& identity,
                   std::span<const SessionId> session_ids)
      : reactor_(std::move(reactor)), random_(session_ids.front()) {
    for (const SessionId session_id : session_ids) {
      clients_.emplace_back(*reactor_, store, identity, session_id).connect_all();
    }
  }

  Result<SessionId> submit(BlockRequest& request, const RequestPlan& plan) override {
    Client& client = clients_.at(plan.host_index.value_or(random_() % clients_.size()));
    return client.submit(request).map([&] { return client.get_session_id(); });
  }

  void poll(Duration timeout) override { reactor_->run_once(timeout); }

  [[nodiscard]] uint64_t count_retries() const override {
    uint64_t count = 0;
    for (const Client& client : clients_) count += client.get_metrics().retry_count;
    return count;
  }

 private:
  std::unique_ptr<UringReactor> reactor_;
  std::deque<Client> clients_;
  std::minstd_rand random_;
};

}  // namespace

Result<std::unique_ptr<Transport>> create_library_transport(
    MapStore& store, const Identity& identity, std::span<const SessionId> session_ids) {
  auto reactor = UringReactor::create();
  if (!reactor) return tl::unexpected(reactor.error());
  return std::make_unique<LibraryTransport>(std::move(*reactor), store, identity, session_ids);
}

}  // namespace symblock::bench
