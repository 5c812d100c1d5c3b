#include "cli/output.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iostream>
#include <utility>

#include "base/result.hpp"
#include "base/units.hpp"

namespace symblock {
namespace {

bool is_json_printed = false;

using Cells = std::vector<std::string>;

std::string format_cell(std::string_view key, const Json& value) {
  if (value.empty()) return "-";
  if (value.is_string()) return value.get<std::string>();
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (value.is_number_float()) return fmt::format("{:.1f}", value.get<double>());
  if (key.ends_with("_bytes")) return format_size(value.get<uint64_t>());
  if (!value.is_array()) return value.dump();
  Cells elements;
  for (const Json& element : value) elements.push_back(format_cell(key, element));
  return fmt::format("{}", fmt::join(elements, ","));
}

// All lines have the same number of cells.
void print_aligned(const std::vector<Cells>& lines) {
  std::vector<size_t> widths(lines.front().size());
  for (const Cells& cells : lines) {
    for (size_t index = 0; index < cells.size(); ++index) {
      widths[index] = std::max(widths[index], cells[index].size());
    }
  }
  for (const Cells& cells : lines) {
    for (size_t index = 0; index + 1 < cells.size(); ++index) {
      fmt::print("{:<{}}  ", cells[index], widths[index]);
    }
    fmt::print("{}\n", cells.back());
  }
}

}  // namespace

bool has_printed_json() { return is_json_printed; }

void print_json(const Json& value) {
  SYMBLOCK_CHECK(!std::exchange(is_json_printed, true));
  fmt::print("{}", format_json(value));
}

void print_table(const Json& rows, const std::vector<Column>& columns) {
  std::vector<Cells> lines(rows.size() + 1);
  for (const auto& [title, key] : columns) {
    lines.front().emplace_back(title);
    for (size_t index = 0; index < rows.size(); ++index) {
      lines[index + 1].push_back(format_cell(key, rows[index].at(std::string(key))));
    }
  }
  print_aligned(lines);
}

void print_rows(const Json& rows, const std::vector<Column>& columns, bool is_json) {
  is_json ? print_json(rows) : print_table(rows, columns);
}

void print_object(const Json& object, bool is_json) {
  if (is_json) return print_json(object);
  std::vector<Cells> lines;
  for (const auto& [key, value] : object.items()) {
    std::string label = key.substr(0, key.rfind("_bytes"));
    std::ranges::replace(label, '_', ' ');
    lines.push_back({label, format_cell(key, value)});
  }
  print_aligned(lines);
}

void print_message(std::string_view text) { std::cerr << fmt::format("{}\n", text); }

void print_warning(std::string_view text) {
  print_message(fmt::format("symblock: warning: {}", text));
}

void ProgressPrinter::report_progress(std::string_view text) {
  const auto now = std::chrono::steady_clock::now();
  if (now - print_time_ < std::chrono::seconds(1)) return;
  print_time_ = now;
  print_message(text);
}

NoticeHandler make_notice_printer() {
  return [progress = ProgressPrinter()](NoticeKind kind, std::string_view text) mutable {
    kind == NoticeKind::kProgress ? progress.report_progress(text) : print_warning(text);
  };
}

}  // namespace symblock
