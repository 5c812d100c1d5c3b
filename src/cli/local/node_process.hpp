// The process of one node of a local cluster.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace symblock {

// A node holds a POSIX lock on its pid file for as long as it runs, and the kernel reports the
// holder. So any command can tell whether the node runs, and never signals a reused pid.
// Methods throw CommandError.
class NodeProcess {
 public:
  // `directory` is the cluster's, and becomes the working directory of the process.
  NodeProcess(const std::filesystem::path& directory, const std::string& name);

  // Runs this program with `arguments` in a new session, with its output appended to the log and
  // with none of the caller's descriptors.
  void spawn(std::vector<std::string> arguments);

  // Also true while the process is paused or exiting.
  [[nodiscard]] bool is_running() const { return find_lock_holder().has_value(); }
  // Whether the process has received SIGKILL but still holds its resources.
  [[nodiscard]] bool is_exiting() const;
  // Does nothing unless the node is running.
  void send_signal(int signal_number) const;

  // Returns the pid of the newest process, which may have exited.
  [[nodiscard]] std::optional<pid_t> read_last_pid() const;
  [[nodiscard]] const std::filesystem::path& get_log_path() const { return log_path_; }
  // Returns the last lines that the process logged, each indented and after a newline.
  [[nodiscard]] std::string read_log_tail() const;

 private:
  [[nodiscard]] std::optional<pid_t> find_lock_holder() const;

  std::filesystem::path directory_;
  std::filesystem::path pid_path_;
  std::filesystem::path log_path_;
  off_t log_offset_ = 0;  // The log's size at the last spawn.
};

}  // namespace symblock
