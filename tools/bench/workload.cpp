#include "bench/workload.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <numeric>
#include <string_view>

#include "base/files.hpp"
#include "base/units.hpp"
#include "config/toml_file.hpp"

namespace symblock::bench {
namespace {

constexpr size_t kMaxFileSize = size_t{1} << 20;
constexpr uint64_t kMinRequestsPerVolume = 4;

struct EmbeddedWorkload {
  std::string_view name;
  std::string_view text;
};

constexpr auto kEmbeddedWorkloads = std::to_array<EmbeddedWorkload>({
#include "embedded_workloads.inc"
});

Result<std::string> read_workload_text(const std::string& source) {
  const auto* embedded = std::ranges::find(kEmbeddedWorkloads, source, &EmbeddedWorkload::name);
  if (embedded != kEmbeddedWorkloads.end()) return std::string(embedded->text);
  auto text = read_file(source, kMaxFileSize);
  if (text || text.error().code != ENOENT) return text;
  return make_error(ENOENT, "workload \"{}\" is neither a file nor one of {}", source,
                    fmt::join(list_workload_names(), ", "));
}

Result<toml::table> parse_workload_text(const std::string& text, const std::string& source) {
  try {
    toml::table table = toml::parse(text);
    if (table.empty()) return make_error(EINVAL, "workload {} has no keys", source);
    return table;
  } catch (const toml::parse_error& error) {
    return make_error(EINVAL, "workload {}, line {}: {}", source, error.source().begin.line,
                      error.description());
  }
}

Result<void> apply_override(toml::table& table, const std::string& assignment) {
  const size_t separator = assignment.find('=');
  if (separator == std::string::npos) {
    return make_error(EINVAL, "--set \"{}\": expected KEY=VALUE", assignment);
  }
  const std::string key = assignment.substr(0, separator);
  const std::string value = assignment.substr(separator + 1);
  try {
    table.insert_or_assign(key, toml::parse("value = " + value).at("value"));
  } catch (const toml::parse_error&) {
    table.insert_or_assign(key, value);
  }
  return {};
}

// Reads keys and checks their ranges. Every default is in range.
class KeyReader {
 public:
  explicit KeyReader(TableReader& reader) : reader_(reader) {}

  void check_key(std::string_view key, bool is_valid, std::string_view reason) {
    if (!is_valid && reader_.has_key(key)) reader_.reject_value(key, reason);
  }

  void read_count(std::string_view key, uint32_t& output) {
    reader_.read_integer(key, output);
    check_key(key, output >= 1 && output <= kMaxWorkloadCount,
              fmt::format("expected 1 to {}", kMaxWorkloadCount));
  }

  void read_number(std::string_view key, double& output, double minimum = 0, double maximum = 1) {
    reader_.read_number(key, output);
    check_key(key, output >= minimum && output <= maximum,
              fmt::format("expected {} to {}", minimum, maximum));
  }

  void read_size(std::string_view key, uint64_t& output, uint64_t maximum) {
    reader_.read_size(key, output);
    check_key(key, std::has_single_bit(output) && output >= kSectorSize && output <= maximum,
              fmt::format("expected a power of two from 512 B to {}", format_size(maximum)));
  }

 private:
  TableReader& reader_;
};

void read_keys(TableReader& reader, Workload& workload) {
  KeyReader keys(reader);
  keys.read_count("hosts", workload.host_count);
  keys.read_count("volumes", workload.volume_count);
  keys.read_number("data_cache_ratio", workload.data_cache_ratio, 0, 1000);
  reader.read_size("data_size", workload.data_size);
  keys.check_key("data_size", workload.data_size <= kMaxVolumeSize,
                 fmt::format("expected at most {}", format_size(kMaxVolumeSize)));
  reader.read_duration("warmup", workload.warmup);
  keys.check_key("warmup", workload.warmup % std::chrono::seconds(1) == Duration{},
                 "expected whole seconds");
  keys.read_number("write_fraction", workload.write_fraction);
  keys.read_size("min_request_size", workload.min_request_size, kMaxRequestSize);
  keys.read_size("max_request_size", workload.max_request_size, kMaxRequestSize);
  keys.read_size("max_alignment", workload.max_alignment, kMaxRequestSize);
  keys.check_key("max_alignment", workload.max_alignment >= kBlockSize, "expected at least 4 KiB");
  keys.read_number("unaligned_fraction", workload.unaligned_fraction);
  keys.read_number("fua_fraction", workload.fua_fraction);
  reader.read_duration("flush_interval", workload.flush_interval);
  keys.read_number("flushed_volume_fraction", workload.flushed_volume_fraction);
  reader.read_integer("commit_logs", workload.commit_log_count);
  keys.check_key("commit_logs", workload.commit_log_count <= kMaxWorkloadCount,
                 fmt::format("expected 0 to {}", kMaxWorkloadCount));
  keys.read_number("volume_zipf_exponent", workload.volume_zipf_exponent, 0, 10);
  keys.read_number("hot_data_fraction", workload.hot_data_fraction);
  keys.read_number("hot_access_fraction", workload.hot_access_fraction);
  keys.read_number("burst_factor", workload.burst_factor, 1, 100);
  keys.read_number("burst_volume_fraction", workload.burst_volume_fraction);
  reader.read_duration("burst_interval", workload.burst_interval);
  keys.check_key("burst_interval", workload.burst_interval > Duration{}, "expected more than 0s");
  keys.read_count("max_host_burst", workload.max_host_burst);
  keys.check_key("commit_logs", workload.commit_log_count == 0 || workload.max_host_burst > 1,
                 "needs max_host_burst above 1, which gives each volume a host");
  keys.read_number("log_fraction", workload.log_fraction);
  keys.read_size("log_size", workload.log_size, uint64_t{1} << 40);
  keys.read_size("log_write_size", workload.log_write_size, kMaxRequestSize);
  keys.read_number("log_fua_fraction", workload.log_fua_fraction);
  reader.read_duration("log_delay", workload.log_delay);
  keys.read_number("hot_spot_fraction", workload.hot_spot_fraction);
  keys.read_size("hot_spot_size", workload.hot_spot_size, kExtentSize);
  reader.read_duration("hot_spot_jump_interval", workload.hot_spot_jump_interval);
}

Result<void> check_key_relations(const Workload& workload) {
  struct Relation {
    std::string_view lower_name;
    double lower = 0;
    std::string_view upper_name;
    double upper = 0;
  };
  const auto to_number = [](uint64_t size) { return static_cast<double>(size); };
  std::vector<Relation> relations{
      {"min_request_size", to_number(workload.min_request_size), "max_request_size",
       to_number(workload.max_request_size)},
      {"log_write_size", to_number(workload.log_write_size), "log_size",
       to_number(workload.log_size)},
      {"log_fraction", workload.log_fraction, "write_fraction", workload.write_fraction},
      {"log_fraction + hot_spot_fraction", workload.log_fraction + workload.hot_spot_fraction,
       "all requests", 1}};
  if (workload.hot_spot_fraction > 0) {
    relations.push_back({"max_request_size", to_number(workload.max_request_size), "hot_spot_size",
                         to_number(workload.hot_spot_size)});
  }
  for (const Relation& relation : relations) {
    if (relation.lower <= relation.upper) continue;
    return make_error(EINVAL, "workload {}: {} ({}) exceeds {} ({})", workload.name,
                      relation.lower_name, relation.lower, relation.upper_name, relation.upper);
  }
  return {};
}

uint64_t get_commit_log_space(const Workload& workload) {
  return workload.commit_log_count == 0 ? 0 : std::max<uint64_t>(workload.log_size, kBlockSize);
}

}  // namespace

Result<Workload> load_workload(const std::string& source,
                               const std::vector<std::string>& overrides) {
  auto table = read_workload_text(source).and_then(
      [&](const std::string& text) { return parse_workload_text(text, source); });
  if (!table) return tl::unexpected(table.error());
  for (const std::string& assignment : overrides) {
    if (auto applied = apply_override(*table, assignment); !applied) {
      return tl::unexpected(applied.error());
    }
  }
  Workload workload{.name = source};
  return TableReader::visit_table(*table, source, "",
                                  [&](TableReader& reader) { read_keys(reader, workload); })
      .and_then([&] { return check_key_relations(workload); })
      .map([&] { return workload; });
}

std::vector<std::string> list_workload_names() {
  std::vector<std::string> names;
  names.reserve(kEmbeddedWorkloads.size());
  for (const EmbeddedWorkload& workload : kEmbeddedWorkloads) names.emplace_back(workload.name);
  return names;
}

Result<Workload> select_part(Workload workload, uint32_t index, uint32_t count, bool shares_log) {
  if (index >= count) {
    return make_error(EINVAL, "the part's index ({}) must be below the count ({})", index, count);
  }
  if (shares_log && workload.log_fraction == 0) {
    return make_error(EINVAL, "workload {} has no log to share", workload.name);
  }
  // The parts of a log must not share a block, or the verifier would see it torn.
  const uint64_t log_unit = std::max<uint64_t>(workload.log_write_size, kBlockSize);
  const uint64_t log_unit_count = workload.log_size / log_unit;
  const uint64_t max_count = std::min<uint64_t>(
      {workload.host_count, workload.volume_count, shares_log ? log_unit_count : UINT64_MAX});
  if (count > max_count) {
    return make_error(EINVAL, "workload {} has hosts, volumes and log blocks for {} parts, not {}",
                      workload.name, max_count, count);
  }
  const auto get_start = [&](uint64_t total) { return total * index / count; };
  const auto get_share = [&](uint64_t total) {
    return (total * (index + 1) / count) - get_start(total);
  };
  workload.host_count = static_cast<uint32_t>(get_share(workload.host_count));
  workload.volume_count = static_cast<uint32_t>(get_share(workload.volume_count));
  workload.commit_log_count = static_cast<uint32_t>(get_share(workload.commit_log_count));
  workload.data_size = (workload.data_size + count - 1) / count;
  workload.data_cache_ratio /= count;
  if (shares_log) {
    workload.log_offset = get_start(log_unit_count) * log_unit;
    workload.log_size = get_share(log_unit_count) * log_unit;
  }
  return workload;
}

uint64_t DataLayout::get_total_size() const {
  return std::accumulate(volume_sizes.begin(), volume_sizes.end(), uint64_t{0});
}

uint64_t get_data_size(const Workload& workload, const DataLayout& layout) {
  return layout.volume_sizes.front() - get_commit_log_space(workload);
}

Result<DataLayout> plan_layout(const Workload& workload, uint64_t cache_capacity) {
  const uint64_t data_size =
      workload.data_size != 0
          ? workload.data_size
          : static_cast<uint64_t>(workload.data_cache_ratio * static_cast<double>(cache_capacity));
  const uint64_t min_volume_size =
      kMinRequestsPerVolume * std::max<uint64_t>(workload.max_request_size, kBlockSize);
  if (data_size < min_volume_size) {
    return make_error(EINVAL, "{} of data is less than the {} that max_request_size = {} needs",
                      format_size(data_size), format_size(min_volume_size),
                      workload.max_request_size);
  }
  DataLayout layout;
  layout.data_volume_count =
      static_cast<uint32_t>(std::min<uint64_t>(workload.volume_count, data_size / min_volume_size));
  // Data that is meant to fit in the cache is rounded down, and other data up.
  const uint64_t unit = uint64_t{layout.data_volume_count} * kBlockSize;
  const uint64_t block_count = (data_size + (data_size > cache_capacity ? unit - 1 : 0)) / unit;
  layout.volume_sizes.assign(layout.data_volume_count, block_count * kBlockSize);

  uint64_t min_size = workload.unaligned_fraction > 0 ? kSectorSize : workload.min_request_size;
  for (uint32_t index = 0; index < std::min(workload.commit_log_count, layout.data_volume_count);
       ++index) {
    layout.volume_sizes[index] += get_commit_log_space(workload);
    min_size = std::min(min_size, workload.log_write_size);
  }
  if (workload.log_fraction > 0) {
    layout.volume_sizes.push_back(workload.log_size);
    layout.log_offset = workload.log_offset;
    min_size = std::min(min_size, workload.log_write_size);
  }
  if (workload.hot_spot_fraction > 0) {
    layout.volume_sizes.push_back(uint64_t{kHotSpotPositionCount} * kExtentSize);
  }
  layout.alignment = static_cast<uint32_t>(std::min<uint64_t>(min_size, kBlockSize));
  return layout;
}

}  // namespace symblock::bench
