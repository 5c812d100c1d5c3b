#include "vhost/socket_directory.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cerrno>

#include "base/files.hpp"
#include "base/machine_resources.hpp"
#include "base/resource_shortage.hpp"
#include "io/sockets.hpp"
#include "map/pinned_name.hpp"
#include "map/volume_replication.hpp"

namespace symblock::vhost {
namespace {

constexpr size_t kMaxSocketCount = 4096;
constexpr Duration kSocketRetryInterval = std::chrono::seconds(1);

// The path of a socket has at most 107 bytes, and this one does not depend on the directory's.
std::string make_short_path(const FileDescriptor& directory, std::string_view file_name) {
  return fmt::format("/proc/self/fd/{}/{}", directory.get(), file_name);
}

std::string make_socket_path(const FileDescriptor& directory, const std::string& export_name) {
  return make_short_path(directory, export_name).append(kSocketSuffix);
}

// A guest must be able to reconnect by the name that it has opened, even after a rename.
std::map<std::string_view, VolumeId> list_export_names(const VolumeView& view) {
  std::map<std::string_view, VolumeId> names;
  for (const Volume* volume : view.list_volumes()) names.emplace(volume->name, volume->id);
  for (const auto& [id, attachment] : *view.get_map().attachments) {
    const Volume* volume = view.get_map().find_volume(attachment.volume_id);
    if (attachment.host_id == view.get_host_id() && attachment.cut_version == 0 &&
        !is_pinned_name(attachment.export_name) && volume != nullptr) {
      const auto named = names.find(volume->name);
      if (named != names.end() && named->second == volume->id) {
        names.emplace(attachment.export_name, volume->id);
      }
    }
  }
  return names;
}

}  // namespace

Result<FileDescriptor> SocketDirectory::lock_directory(const std::filesystem::path& path) {
  if (auto created = create_private_directory(path); !created) {
    return tl::unexpected(created.error());
  }
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open() || faccessat(directory.get(), ".", W_OK, AT_EACCESS) != 0) {
    return make_file_error("use --vhost-user-dir", path);
  }
  // The crash guard of a killed agent holds the lock for a moment longer.
  for (int attempt_count = 0; flock(directory.get(), LOCK_EX | LOCK_NB) != 0; ++attempt_count) {
    if (errno != EWOULDBLOCK) return make_file_error("lock --vhost-user-dir", path);
    if (attempt_count == 100) {
      return make_error(EBUSY, "another agent uses --vhost-user-dir {}", path.string());
    }
    usleep(20'000);
  }
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(path, error)) {
    const std::string file_name = entry.path().filename();
    if (file_name.ends_with(kSocketSuffix) && entry.is_socket(error) &&
        probe_connection({make_short_path(directory, file_name)}) == ECONNREFUSED) {
      unlinkat(directory.get(), file_name.c_str(), 0);
    }
  }
  return directory;
}

SocketDirectory::SocketDirectory(Reactor& reactor, DescriptorWatcher watcher,
                                 const FileDescriptor& directory, MapStore& store,
                                 std::string host_name, AcceptCallback accept_connection)
    : watcher_(std::move(watcher)),
      directory_(directory),
      store_(store),
      host_name_(std::move(host_name)),
      accept_connection_(std::move(accept_connection)),
      max_socket_count_(std::min(kMaxSocketCount, raise_open_file_limit() / 4)),
      map_subscription_(store.subscribe(reactor, [this] { update_sockets(); })),
      retry_timer_(reactor.add_timer(kSocketRetryInterval, [this] { repeat_failed_calls(); })) {
  update_sockets();
}

SocketDirectory::~SocketDirectory() {
  for (const auto& [name, listener] : listeners_) remove_socket(name, listener);
}

void SocketDirectory::update_sockets() {
  const MapPointer previous_map = std::exchange(map_, store_.get_map());
  if (map_ == nullptr || (previous_map != nullptr && &*map_->volumes == &*previous_map->volumes &&
                          &*map_->hosts == &*previous_map->hosts &&
                          &*map_->attachments == &*previous_map->attachments)) {
    return;
  }
  const auto names = list_export_names({*map_, host_name_});
  std::erase_if(listeners_, [&](const auto& entry) {
    const auto position = names.find(entry.first);
    if (position != names.end() && position->second == entry.second.volume_id) return false;
    remove_socket(entry.first, entry.second);
    return true;
  });
  const auto add_listener = [&](std::string_view name, VolumeId volume_id) {
    if (listeners_.size() >= max_socket_count_) return;
    const auto [entry, is_new] = listeners_.try_emplace(std::string(name), Listener{volume_id});
    if (is_new) open_listener(entry->first, entry->second);
  };
  // At the limit, the sockets of running guests come first.
  for (const auto& [id, attachment] : *map_->attachments) {
    const auto position = names.find(attachment.export_name);
    if (position != names.end()) add_listener(position->first, position->second);
  }
  for (const auto& [name, volume_id] : names) add_listener(name, volume_id);
  if (names.size() > max_socket_count_ && !std::exchange(has_logged_limit_, true)) {
    spdlog::warn(
        "only {} of {} volumes have a vhost-user socket: the limit is {}, or a quarter of "
        "the open-file limit",
        max_socket_count_, names.size(), kMaxSocketCount);
  }
}

// A socket is private, unless the directory's set-group-ID bit gives it that directory's group.
void SocketDirectory::open_listener(const std::string& name, Listener& listener) {
  const std::string path = make_socket_path(directory_, name);
  Result<FileDescriptor> socket = create_listening_socket({path}, 0);
  if (!socket) {
    if (std::exchange(listener.logged_failure, socket.error().message) != socket.error().message) {
      spdlog::warn("volume {:?} has no vhost-user socket: {}", name, socket.error().message);
    }
    return;
  }
  struct stat status{};
  if (fstat(directory_.get(), &status) == 0 && (status.st_mode & S_ISGID) != 0) {
    fchmodat(AT_FDCWD, path.c_str(), 0660, AT_SYMLINK_NOFOLLOW);
  }
  SYMBLOCK_CHECK(fcntl(socket->get(), F_SETFL, O_NONBLOCK) == 0);
  listener.socket = std::move(*socket);
  listener.watch = watcher_(listener.socket.get(), [&] { accept_connections(name, listener); });
}

void SocketDirectory::remove_socket(const std::string& name, const Listener& listener) const {
  if (listener.socket.is_open()) unlink(make_socket_path(directory_, name).c_str());
}

void SocketDirectory::accept_connections(const std::string& name, Listener& listener) {
  const VolumeLineage lineage{map_->settings.history_id,
                              get_volume_origin(*map_, *map_->find_volume(listener.volume_id))};
  // A flood on one socket must not stop the others.
  for (int count = 0; count < SOMAXCONN; ++count) {
    FileDescriptor socket(accept4(listener.socket.get(), nullptr, nullptr, SOCK_CLOEXEC));
    listener.has_backlog = socket.is_open() || errno != EAGAIN;
    if (!socket.is_open()) return report_resource_shortage(errno, "accept a vhost-user connection");
    accept_connection_(std::move(socket), {name, listener.volume_id, lineage});
  }
}

void SocketDirectory::repeat_failed_calls() {
  for (auto& [name, listener] : listeners_) {
    if (!listener.socket.is_open()) open_listener(name, listener);
    if (listener.has_backlog) accept_connections(name, listener);
  }
}

}  // namespace symblock::vhost
