// Typed access to TOML files, with errors that name the file, the line, the key and the value.
#pragma once

#include <toml++/toml.h>

#include <concepts>
#include <filesystem>
#include <functional>
#include <limits>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.hpp"
#include "base/types.hpp"
#include "io/reactor.hpp"

namespace symblock {

// Reads the keys of one table. Each method leaves its output unchanged if the key is absent or
// invalid. The first error is kept, so callers check once, through read_toml_file's result.
class TableReader {
 public:
  using Visitor = std::function<void(TableReader&)>;

  // Runs `visitor` on `table`, and then rejects the keys that it did not read.
  static Result<void> visit_table(const toml::table& table, const std::filesystem::path& path,
                                  std::string key_prefix, const Visitor& visitor);

  [[nodiscard]] bool has_key(std::string_view key) const { return table_.contains(key); }
  void require_keys(std::initializer_list<std::string_view> keys);
  // Records an error for the value of `key`, which must be present.
  void reject_value(std::string_view key, std::string_view reason);

  void read_string(std::string_view key, std::string& output);
  void read_boolean(std::string_view key, bool& output);
  void read_number(std::string_view key, double& output);
  // A string for parse_size, or a byte count.
  void read_size(std::string_view key, uint64_t& output);
  void read_duration(std::string_view key, Duration& output);
  // A string of hexadecimal digits, since TOML integers are signed.
  void read_identifier(std::string_view key, uint64_t& output);
  // Resolves a relative path against the file's directory. So do the endpoint methods.
  void read_path(std::string_view key, std::filesystem::path& output);
  void read_endpoint(std::string_view key, Endpoint& output);
  void read_endpoints(std::string_view key, std::vector<Endpoint>& output);
  // Visits each [[key]] table.
  void read_tables(std::string_view key, const Visitor& visitor);

  template <std::unsigned_integral Integer>
  void read_integer(std::string_view key, Integer& output) {
    if (const auto value = read_bounded_integer(key, std::numeric_limits<Integer>::max())) {
      output = static_cast<Integer>(*value);
    }
  }

 private:
  TableReader(const toml::table& table, std::filesystem::path path, std::string key_prefix);

  const toml::node* find_node(std::string_view key);
  std::optional<uint64_t> read_bounded_integer(std::string_view key, uint64_t maximum);
  template <typename Value, typename Parser>
  void parse_string(std::string_view key, Value& output, const Parser& parser);
  [[nodiscard]] std::filesystem::path resolve_path(const std::filesystem::path& path) const;
  [[nodiscard]] Result<Endpoint> resolve_endpoint(std::string_view text) const;
  [[nodiscard]] Error describe_error(const toml::node& node, std::string_view message) const;

  const toml::table& table_;
  std::filesystem::path path_;
  std::string key_prefix_;
  std::set<std::string_view> known_keys_;
  std::optional<Error> value_error_;
  std::optional<Error> missing_key_error_;
};

// Parses the file, checks its format_version key if it has one, and visits the root table.
Result<void> read_toml_file(const std::filesystem::path& path, const TableReader::Visitor& visitor);
// Adds the format_version key.
std::string format_toml_file(toml::table table);
// Adds that key too, and replaces the file atomically.
Result<void> write_toml_file(const std::filesystem::path& path, toml::table table);
// Appends arrays of tables to the text of an existing file, and replaces it atomically.
Result<void> append_toml_tables(const std::filesystem::path& path, const toml::table& tables);

// The inverse of TableReader::read_identifier.
std::string format_identifier(uint64_t identifier);

}  // namespace symblock
