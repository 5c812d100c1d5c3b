// Results go to stdout, as a table or as JSON. Messages and progress go to stderr.
#pragma once

#include <chrono>
#include <string>
#include <string_view>
#include <vector>

#include "management/description.hpp"
#include "management/notice.hpp"

namespace symblock {

struct Column {
  std::string_view title;
  std::string_view key;  // In each row. A key that ends in "_bytes" is shown as a size.
};

// Prints one line, at most once per process.
void print_json(const Json& value);
[[nodiscard]] bool has_printed_json();
// `rows` is an array of objects.
void print_table(const Json& rows, const std::vector<Column>& columns);
void print_rows(const Json& rows, const std::vector<Column>& columns, bool is_json);
// Prints `object` as JSON, or as one line per key.
void print_object(const Json& object, bool is_json);

// Ignores write errors, so that a closed stderr cannot interrupt an operation.
void print_message(std::string_view text);
void print_warning(std::string_view text);

// Prints at most one message per second, and none in the first second.
class ProgressPrinter {
 public:
  void report_progress(std::string_view text);

 private:
  std::chrono::steady_clock::time_point print_time_ = std::chrono::steady_clock::now();
};

// Returns a handler that prints warnings, and progress as a ProgressPrinter does.
NoticeHandler make_notice_printer();

}  // namespace symblock
