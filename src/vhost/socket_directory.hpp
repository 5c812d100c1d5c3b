// A directory with a listening socket NAME.sock for each volume that a host may open.
#pragma once

#include <filesystem>
#include <map>

#include "vhost/device.hpp"
#include "vhost/volume_opener.hpp"

namespace symblock::vhost {

// It makes blocking calls, so its reactor should serve no requests.
class SocketDirectory {
 public:
  using AcceptCallback = std::function<void(FileDescriptor socket, SocketTarget target)>;

  // Creates the directory if it is missing, and removes the sockets of a crashed agent. Fails while
  // another agent has the result open, even a paused one, which could still change its guests'
  // memory.
  static Result<FileDescriptor> lock_directory(const std::filesystem::path& path);

  // `directory` is from lock_directory, and outlives this object and the connections. An empty
  // `host_name` stands for an administrator.
  SocketDirectory(Reactor& reactor, DescriptorWatcher watcher, const FileDescriptor& directory,
                  MapStore& store, std::string host_name, AcceptCallback accept_connection);
  // Removes the sockets.
  ~SocketDirectory();

 private:
  struct Listener {
    VolumeId volume_id = 0;
    FileDescriptor socket;  // Not open if that has failed.
    std::unique_ptr<Registration> watch;
    bool has_backlog = false;  // An accept has failed, and no event will follow.
    std::string logged_failure;
  };

  void update_sockets();
  void open_listener(const std::string& name, Listener& listener);
  void remove_socket(const std::string& name, const Listener& listener) const;
  void accept_connections(const std::string& name, Listener& listener);
  void repeat_failed_calls();

  const DescriptorWatcher watcher_;
  const FileDescriptor& directory_;
  MapStore& store_;
  const std::string host_name_;
  const AcceptCallback accept_connection_;
  const size_t max_socket_count_;
  MapPointer map_;  // Of the last update.
  bool has_logged_limit_ = false;
  std::map<std::string, Listener> listeners_;  // By export name.
  std::unique_ptr<Registration> map_subscription_;
  std::unique_ptr<Registration> retry_timer_;
};

}  // namespace symblock::vhost
