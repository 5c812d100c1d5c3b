#include "config/toml_file.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <sstream>

#include "base/files.hpp"
#include "base/units.hpp"
#include "config/toml_parser.hpp"
#include "io/endpoint_text.hpp"

namespace symblock {
namespace {

constexpr int64_t kFormatVersion = 1;
constexpr size_t kMaxFileSize = size_t{4} << 20;
constexpr size_t kMaxQuotedValueLength = 200;
constexpr size_t kMinSecretLength = 32;

std::string format_value(const toml::node& node) {
  if (node.is_table()) return "{...}";
  if (node.is_array_of_tables()) return "[...]";
  std::ostringstream stream;
  stream << toml::toml_formatter(node, toml::format_flags::none);
  const std::string text = stream.str();
  // The key of a credential, under a misspelled name or inside another value.
  const auto is_digit = [](char character, bool) { return absl::ascii_isxdigit(character); };
  if (!std::ranges::search_n(text, kMinSecretLength, true, is_digit).empty()) {
    return node.is_array() ? "[...]" : "\"...\"";
  }
  return text.substr(0, kMaxQuotedValueLength);
}

std::string format_table(const toml::table& table) {
  std::ostringstream stream;
  stream << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings |
                                            toml::format_flags::relaxed_float_precision)
         << '\n';
  return stream.str();
}

Result<uint64_t> parse_identifier(std::string_view text) {
  uint64_t identifier = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), identifier, 16);
  if (error != std::errc{} || end != text.end() || identifier == 0) {
    return make_error(EINVAL, "expected 1 to 16 hexadecimal digits, not all 0");
  }
  return identifier;
}

}  // namespace

TableReader::TableReader(const toml::table& table, std::filesystem::path path,
                         std::string key_prefix)
    : table_(table), path_(std::move(path)), key_prefix_(std::move(key_prefix)) {}

Result<void> TableReader::visit_table(const toml::table& table, const std::filesystem::path& path,
                                      std::string key_prefix, const Visitor& visitor) {
  TableReader reader(table, path, std::move(key_prefix));
  visitor(reader);
  // A misspelled key is also a missing one, and its spelling is the more useful error.
  for (const auto& [key, node] : table) {
    if (reader.known_keys_.contains(key.str())) continue;
    reader.reject_value(key.str(), fmt::format("unknown key; expected one of {}",
                                               fmt::join(reader.known_keys_, ", ")));
  }
  if (reader.value_error_) return tl::unexpected(*reader.value_error_);
  if (reader.missing_key_error_) return tl::unexpected(*reader.missing_key_error_);
  return {};
}

Error TableReader::describe_error(const toml::node& node, std::string_view message) const {
  return {EINVAL, fmt::format("{}:{}: {}{}", path_.string(), node.source().begin.line, key_prefix_,
                              message)};
}

void TableReader::require_keys(std::initializer_list<std::string_view> keys) {
  for (const std::string_view key : keys) {
    if (has_key(key) || missing_key_error_) continue;
    missing_key_error_ = describe_error(table_, fmt::format("{} is missing", key));
  }
}

void TableReader::reject_value(std::string_view key, std::string_view reason) {
  if (value_error_) return;
  const toml::node& node = table_.at(key);
  value_error_ = describe_error(node, fmt::format("{} = {}: {}", key, format_value(node), reason));
}

const toml::node* TableReader::find_node(std::string_view key) {
  known_keys_.insert(key);
  return table_.get(key);
}

template <typename Value, typename Parser>
void TableReader::parse_string(std::string_view key, Value& output, const Parser& parser) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  if (!node->is_string()) {
    reject_value(key, "expected a string in quotes");
  } else if (Result<Value> value = parser(node->as_string()->get())) {
    output = std::move(*value);
  } else {
    reject_value(key, value.error().message);
  }
}

void TableReader::read_string(std::string_view key, std::string& output) {
  parse_string(key, output, [](const std::string& text) { return text; });
}

void TableReader::read_boolean(std::string_view key, bool& output) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  if (!node->is_boolean()) reject_value(key, "expected true or false without quotes");
  output = node->value_or(output);
}

void TableReader::read_number(std::string_view key, double& output) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  if (!node->is_number()) reject_value(key, "expected a number without quotes");
  output = node->value_or(output);
}

std::optional<uint64_t> TableReader::read_bounded_integer(std::string_view key, uint64_t maximum) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return std::nullopt;
  const int64_t value = node->value_exact<int64_t>().value_or(-1);
  if (value >= 0 && static_cast<uint64_t>(value) <= maximum) return value;
  reject_value(key, fmt::format("expected an integer from 0 to {}, without quotes", maximum));
  return std::nullopt;
}

void TableReader::read_size(std::string_view key, uint64_t& output) {
  if (table_[key].is_integer()) {
    read_integer(key, output);
  } else {
    parse_string(key, output, parse_size);
  }
}

void TableReader::read_duration(std::string_view key, Duration& output) {
  if (table_[key].is_number()) reject_value(key, R"(expected a unit, as in "500ms" or "30s")");
  parse_string(key, output, parse_duration);
}

void TableReader::read_identifier(std::string_view key, uint64_t& output) {
  parse_string(key, output, parse_identifier);
}

std::filesystem::path TableReader::resolve_path(const std::filesystem::path& path) const {
  return (std::filesystem::absolute(path_).parent_path() / path).lexically_normal();
}

void TableReader::read_path(std::string_view key, std::filesystem::path& output) {
  parse_string(key, output, [this](const std::string& text) -> Result<std::filesystem::path> {
    if (text.empty() || text.starts_with('~') || text.find('\0') != std::string::npos) {
      return make_error(EINVAL, "expected an absolute path, or one relative to this file");
    }
    return resolve_path(text);
  });
}

Result<Endpoint> TableReader::resolve_endpoint(std::string_view text) const {
  auto endpoint = parse_endpoint(text);
  if (endpoint && endpoint->port == 0) endpoint->host = resolve_path(endpoint->host);
  return endpoint;
}

void TableReader::read_endpoint(std::string_view key, Endpoint& output) {
  parse_string(key, output, [this](const std::string& text) { return resolve_endpoint(text); });
}

void TableReader::read_endpoints(std::string_view key, std::vector<Endpoint>& output) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  if (!node->is_array() || !node->is_homogeneous(toml::node_type::string)) {
    reject_value(key, "expected an array of one or more strings");
    return;
  }
  for (const toml::node& element : *node->as_array()) {
    if (auto endpoint = resolve_endpoint(element.as_string()->get())) {
      output.push_back(std::move(*endpoint));
    } else {
      reject_value(key, endpoint.error().message);
    }
  }
}

void TableReader::read_tables(std::string_view key, const Visitor& visitor) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  if (!node->is_array_of_tables()) {
    reject_value(key, fmt::format("expected [[{}]] tables", key));
    return;
  }
  for (const toml::node& element : *node->as_array()) {
    const auto result = visit_table(*element.as_table(), path_, fmt::format("{}.", key), visitor);
    if (!result && !value_error_) value_error_ = result.error();
  }
}

Result<void> read_toml_file(const std::filesystem::path& path,
                            const TableReader::Visitor& visitor) {
  const auto text = read_file(path, kMaxFileSize);
  if (!text) return tl::unexpected(text.error());
  const auto table = parse_toml(*text, path);
  if (!table) return tl::unexpected(table.error());
  return TableReader::visit_table(*table, path, "", [&visitor](TableReader& reader) {
    uint32_t format_version = kFormatVersion;
    reader.read_integer("format_version", format_version);
    if (format_version != kFormatVersion) {
      reader.reject_value("format_version",
                          fmt::format("this release reads only version {}", kFormatVersion));
    }
    visitor(reader);
  });
}

std::string format_toml_file(toml::table table) {
  table.insert("format_version", kFormatVersion);
  return format_table(table);
}

Result<void> write_toml_file(const std::filesystem::path& path, toml::table table) {
  return replace_file(path, format_toml_file(std::move(table)));
}

Result<void> append_toml_tables(const std::filesystem::path& path, const toml::table& tables) {
  auto text = read_file(path, kMaxFileSize);
  if (!text) return tl::unexpected(text.error());
  *text += "\n" + format_table(tables);
  // An inline array cannot be extended.
  if (const auto table = parse_toml(*text, path); !table) {
    return make_error(EINVAL, "cannot append to {}", table.error().message);
  }
  return replace_file(path, *text);
}

std::string format_identifier(uint64_t identifier) { return fmt::format("{:016x}", identifier); }

}  // namespace symblock
