#include "base/result.hpp"

#include <cstdio>
#include <cstdlib>

namespace symblock {

void fail_check(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", file, line, condition);
  std::abort();
}

}  // namespace symblock
