// Names the local resource that an error shows to be exhausted, and the setting that limits it.
#pragma once

#include <exception>
#include <string>
#include <string_view>

namespace symblock {

// Whether the errno value `code` means that this process or its machine has run out of a resource.
bool is_resource_shortage(int code);

// Each returns the error's text, followed by the resource and its limit if it is a shortage.
std::string describe_system_error(int code);
// For the creation of a thread or a process, where EAGAIN is a shortage too.
std::string describe_spawn_error(int code);
std::string describe_exception(const std::exception& exception);

// For an `operation`, such as "connect to 10.0.0.1:7200", that has failed with `code` and will be
// retried. Does nothing unless that is a shortage. Logs each resource at most once per 10 s and
// process. Thread-safe, like the functions below.
void report_resource_shortage(int code, std::string_view operation);
// Returns the resource of a shortage that was reported in the last 5 s, or "".
std::string get_recent_resource_shortage();
// Without a logger, as in an application that uses the library, the lines go to stderr.
void set_resource_shortage_logger(void (*logger)(std::string_view line));

}  // namespace symblock
