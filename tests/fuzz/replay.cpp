// Runs a fuzz target without libFuzzer: on its seeds, and on the files in the given directories.
#include <spdlog/spdlog.h>

#include "base/byte_string.hpp"
#include "base/files.hpp"
#include "fuzz/fuzz_target.hpp"

int main(int argc, char** argv) {
  constexpr size_t kMaxInputSize = size_t{1} << 20;
  spdlog::set_level(spdlog::level::off);
  int status = 0;
  const std::vector<symblock::ByteVector> seeds = symblock::fuzz::generate_seeds();
  for (size_t index = 0; index < seeds.size(); ++index) {
    if (symblock::fuzz::run_input(seeds[index])) continue;
    fmt::print(stderr, "seed {} does not get past the parsers\n", index);
    status = 1;
  }
  for (const char* directory : std::span(argv, argc).subspan(1)) {
    if (!std::filesystem::exists(directory)) continue;
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      fmt::print(stderr, "replaying {}\n", entry.path().string());
      symblock::fuzz::run_input(
          symblock::as_byte_span(symblock::read_file(entry.path(), kMaxInputSize).value()));
    }
  }
  return status;
}
