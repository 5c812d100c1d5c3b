#include "config/key_file.hpp"

#include <sys/stat.h>

#include <cerrno>

#include "base/files.hpp"
#include "config/toml_file.hpp"

namespace symblock {

Result<Secret> read_private_file(const std::filesystem::path& path,
                                 const TableReader::Visitor& visitor) {
  std::string text;
  const auto result = read_toml_file(path, [&](TableReader& reader) {
    visitor(reader);
    reader.require_keys({"key"});
    reader.read_string("key", text);
  });
  if (!result) return tl::unexpected(result.error());
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return make_file_error("get the mode of", path);
  if ((status.st_mode & (S_IRWXO | S_IWGRP)) != 0) {
    return make_error(EACCES,
                      "{0} holds a key but has mode {1:04o}, which gives other users access; run "
                      "'chmod 600 {0}'",
                      path.string(), status.st_mode & ALLPERMS);
  }
  if (const std::optional<Secret> key = parse_key(text)) return *key;
  return make_error(EINVAL, "{}: key has {} characters; expected 64 hexadecimal digits, not all 0",
                    path.string(), text.size());
}

Result<Secret> load_cluster_key(const std::filesystem::path& path, uint64_t cluster_id) {
  return read_private_file(path, [cluster_id](TableReader& reader) {
    uint64_t file_cluster_id = cluster_id;
    reader.require_keys({"cluster_id"});
    reader.read_identifier("cluster_id", file_cluster_id);
    if (file_cluster_id == cluster_id) return;
    reader.reject_value("cluster_id", fmt::format("the cluster file is of another cluster, {}",
                                                  format_identifier(cluster_id)));
  });
}

Result<void> save_cluster_key(const std::filesystem::path& path, uint64_t cluster_id,
                              const Secret& key) {
  return write_toml_file(
      path, toml::table{{"cluster_id", format_identifier(cluster_id)}, {"key", format_key(key)}});
}

}  // namespace symblock
