#include "management/command_error.hpp"

#include <system_error>

#include "base/resource_shortage.hpp"

namespace symblock {

// Scripts depend on these names.
std::string_view get_error_code(int error_number) {
  switch (error_number) {
    case EINVAL:
    case EMSGSIZE:
    case ENAMETOOLONG:
    case ERANGE:
      return "invalid_argument";
    case ENOENT:
      return "not_found";
    case EEXIST:
      return "already_exists";
    case EACCES:
    case EKEYREJECTED:
    case EKEYREVOKED:
    case EPERM:
      return "permission_denied";
    case EADDRINUSE:
    case EBUSY:
    case ETXTBSY:
      return "in_use";
    case ECANCELED:
    case ERESTART:
    case ESTALE:
      return "conflict";
    case EDQUOT:
    case ENOSPC:
      return "no_space";
    case EAGAIN:
    case ECONNREFUSED:
    case EHOSTUNREACH:
      return "unavailable";
    case ETIMEDOUT:
      return "timeout";
    case EIO:
      return "io_error";
    default:
      return "failed";
  }
}

Json describe_error(const std::exception& error) {
  Json description = {{"code", "failed"}, {"message", describe_exception(error)}};
  if (const auto* guard = dynamic_cast<const GuardError*>(&error)) {
    description["code"] = "confirmation_required";
    description["options"] = guard->get_options();
  } else if (dynamic_cast<const UsageError*>(&error) != nullptr) {
    description["code"] = "usage";
  } else if (const auto* failure = dynamic_cast<const CommandError*>(&error)) {
    description["code"] = get_error_code(failure->get_error_number());
  } else if (const auto* system_error = dynamic_cast<const std::system_error*>(&error)) {
    description["code"] = get_error_code(system_error->code().value());
  }
  return description;
}

}  // namespace symblock
