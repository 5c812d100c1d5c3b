// Runs two NVMe targets of one subsystem on loopback, for a guest that reaches it at 10.0.2.2.
//
// Usage: nvme_target HOST_NQN PORT PORT
// Prints the subsystem's NQN. Each input line "ID VOLUME_ID SIZE IS_WRITABLE" then sets a
// namespace, or removes it if SIZE is 0.
#include <iostream>
#include <thread>

#include "io/uring_reactor.hpp"
#include "nvme/target.hpp"

int main(int argc, char** argv) {
  using namespace symblock;  // NOLINT(google-build-using-namespace)
  constexpr uint64_t kClusterId = 0x0123456789abcdef;
  SYMBLOCK_CHECK(argc == 4);
  const auto reactor = UringReactor::create(kControlReactorOptions).value();
  nvme::HostView view;
  std::list<nvme::Target> targets;
  std::vector<std::unique_ptr<Registration>> listeners;
  for (const uint16_t id : {1, 2}) {
    const auto port = static_cast<uint16_t>(std::stoi(argv[1 + id]));
    view.ports.push_back({id, {"10.0.2.2", port}});
    const auto find_host = [&](const std::string& host_nqn, const std::string& /*address*/) {
      return host_nqn == argv[1] ? std::optional(view) : std::nullopt;
    };
    nvme::Target& target = targets.emplace_back(
        *reactor, nvme::TargetOptions{.cluster_id = kClusterId,
                                      .first_controller_id = static_cast<uint16_t>(256 * id),
                                      .find_host = find_host});
    listeners.push_back(reactor
                            ->listen({"127.0.0.1", port},
                                     std::bind_front(&nvme::Target::accept_connection, &target))
                            .value());
  }
  std::cout << get_subsystem_nqn(kClusterId) << '\n' << std::flush;

  const std::jthread input_thread([&] {
    uint32_t id = 0;
    for (nvme::Namespace entry;
         std::cin >> id >> entry.volume_id >> entry.size >> entry.is_writable;) {
      reactor->post([&, id, entry] {
        view.namespaces[id] = entry;
        if (entry.size == 0) view.namespaces.erase(id);
        for (nvme::Target& target : targets) target.refresh_views();
      });
    }
    reactor->stop();
  });
  reactor->run_until_stopped();
}
