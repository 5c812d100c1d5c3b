#include "http/http_message.hpp"

#include "management/description.hpp"

namespace symblock {

HttpResponse make_error_response(unsigned status, std::string_view code, std::string_view message) {
  return {status, format_json({{"error", {{"code", code}, {"message", message}}}})};
}

}  // namespace symblock
