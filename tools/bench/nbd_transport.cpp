#include <libnbd.h>
#include <sys/epoll.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <deque>
#include <utility>

#include "base/file_descriptor.hpp"
#include "bench/transport.hpp"

namespace symblock::bench {
namespace {

// Inserts the export name before the query of a URI such as nbd+unix:///?socket=PATH.
std::string make_export_uri(const std::string& server_uri, const std::string& volume_name) {
  const size_t query_start = std::min(server_uri.find('?'), server_uri.size());
  std::string prefix = server_uri.substr(0, query_start);
  if (!prefix.ends_with('/') || prefix.ends_with("://")) prefix += '/';
  return prefix + volume_name + server_uri.substr(query_start);
}

class NbdTransport final : public Transport {
 public:
  NbdTransport(FileDescriptor epoll, std::vector<std::string> server_uris)
      : epoll_(std::move(epoll)), server_uris_(std::move(server_uris)) {}

  // Without NBD_CMD_DISC, the names of the exports would stay reserved.
  ~NbdTransport() override {
    for (const Export& target : exports_) {
      if (target.handle) nbd_aio_disconnect(target.handle.get(), 0);
    }
  }

  // Blocks until the export is open.
  Result<void> add_export(const std::string& volume_name, size_t server_index) {
    Export& target = exports_.emplace_back();
    target.volume_name = volume_name;
    target.server_index = server_index;
    const std::string uri = reset_handle(target);
    if (nbd_connect_uri(target.handle.get(), uri.c_str()) != 0) {
      return make_error(EIO, "cannot open {}: {}", uri, nbd_get_error());
    }
    service_export(target);
    return {};
  }

  Result<SessionId> submit(BlockRequest& request, const RequestPlan& plan) override {
    Export& target = exports_[plan.volume_index];
    target.waiting_requests.push_back(&request);
    if (!target.handle) {
      const std::string uri = reset_handle(target);
      if (nbd_aio_connect_uri(target.handle.get(), uri.c_str()) != 0) {
        close_export(target);
        return 0;
      }
    }
    service_export(target);
    return 0;
  }

  void poll(Duration timeout) override {
    std::array<epoll_event, 256> events;
    const timespec limit{0, completions_.empty() ? timeout.count() : 0};
    const int count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &limit, nullptr);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      Export& target = *static_cast<Export*>(event.data.ptr);
      if ((event.events & ~EPOLLOUT) != 0 && (target.watched_events & EPOLLIN) != 0) {
        nbd_aio_notify_read(target.handle.get());
      } else {
        nbd_aio_notify_write(target.handle.get());
      }
      service_export(target);
    }
    for (Command* command : completions_) {
      command->request->handler->handle_completion(*command->request, command->error);
      free_commands_.push_back(command);
    }
    completions_.clear();
  }

 private:
  struct Export {
    std::string volume_name;
    size_t server_index = 0;
    std::unique_ptr<nbd_handle, decltype(&nbd_close)> handle{nullptr, nbd_close};
    uint32_t watched_events = 0;
    std::vector<BlockRequest*> waiting_requests;  // Until the handshake is complete.
  };

  struct Command {
    NbdTransport* transport = nullptr;
    BlockRequest* request = nullptr;
    int error = 0;
  };

  // Returns the URI to connect to.
  std::string reset_handle(Export& target) {
    target.handle.reset(nbd_create());
    SYMBLOCK_CHECK(target.handle != nullptr);
    nbd_set_pread_initialize(target.handle.get(), false);
    return make_export_uri(server_uris_[target.server_index++ % server_uris_.size()],
                           target.volume_name);
  }

  // The command fails unless libnbd reports its success.
  Command& allocate_command(BlockRequest& request) {
    if (free_commands_.empty()) free_commands_.push_back(&commands_.emplace_back());
    Command& command = *free_commands_.back();
    free_commands_.pop_back();
    command = {this, &request, ENOTCONN};
    return command;
  }

  void send_request(nbd_handle* handle, BlockRequest& request) {
    // libnbd calls `free` exactly once, also for a command that it refuses or abandons.
    const nbd_completion_callback callback{
        .callback =
            [](void* command, int* error) {
              static_cast<Command*>(command)->error = *error;
              return 1;
            },
        .user_data = &allocate_command(request),
        .free =
            [](void* user_data) {
              auto* command = static_cast<Command*>(user_data);
              command->transport->completions_.push_back(command);
            }};
    if (request.type == RequestType::kRead) {
      nbd_aio_pread(handle, request.buffer, request.length, request.offset, callback, 0);
    } else if (request.type == RequestType::kFlush) {
      nbd_aio_flush(handle, callback, 0);
    } else {
      nbd_aio_pwrite(handle, request.buffer, request.length, request.offset, callback,
                     request.is_fua ? LIBNBD_CMD_FLAG_FUA : 0);
    }
  }

  void close_export(Export& target) {
    target.handle.reset();
    target.watched_events = 0;
    for (BlockRequest* request : target.waiting_requests) {
      completions_.push_back(&allocate_command(*request));
    }
    target.waiting_requests.clear();
  }

  void service_export(Export& target) {
    nbd_handle* handle = target.handle.get();
    if (nbd_aio_is_connecting(handle) == 0) {
      for (BlockRequest* request : target.waiting_requests) send_request(handle, *request);
      target.waiting_requests.clear();
    }
    if (nbd_aio_is_dead(handle) != 0 || nbd_aio_is_closed(handle) != 0) {
      close_export(target);
      return;
    }
    const unsigned direction = nbd_aio_get_direction(handle);
    epoll_event event{.data = {.ptr = &target}};
    if ((direction & LIBNBD_AIO_DIRECTION_READ) != 0) event.events |= EPOLLIN;
    if ((direction & LIBNBD_AIO_DIRECTION_WRITE) != 0) event.events |= EPOLLOUT;
    // While connecting, libnbd replaces its socket for each address that it tries.
    if (event.events == target.watched_events && nbd_aio_is_connecting(handle) == 0) return;
    target.watched_events = event.events;
    const int descriptor = nbd_aio_get_fd(handle);
    if (epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, descriptor, &event) != 0 &&
        epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
      close_export(target);
    }
  }

  FileDescriptor epoll_;
  std::vector<std::string> server_uris_;
  std::deque<Command> commands_;
  std::vector<Command*> free_commands_;
  std::vector<Command*> completions_;
  std::deque<Export> exports_;  // Last, since closing a handle completes its commands.
};

}  // namespace

Result<std::unique_ptr<Transport>> create_nbd_transport(std::vector<std::string> server_uris,
                                                        std::span<const std::string> volume_names,
                                                        size_t first_server_index) {
  FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll.is_open()) return make_error(errno, "epoll_create1: {}", std::strerror(errno));
  auto transport = std::make_unique<NbdTransport>(std::move(epoll), std::move(server_uris));
  for (size_t index = 0; index < volume_names.size(); ++index) {
    if (auto added = transport->add_export(volume_names[index], first_server_index + index);
        !added) {
      return tl::unexpected(added.error());
    }
  }
  return transport;
}

}  // namespace symblock::bench
