// The functions that libFuzzer calls.
#include <spdlog/spdlog.h>

#include "base/byte_string.hpp"
#include "base/files.hpp"
#include "fuzz/fuzz_target.hpp"

// Adds the seeds to the corpus, if the last argument is a directory.
extern "C" int LLVMFuzzerInitialize(const int* argc, char*** argv) {
  spdlog::set_level(spdlog::level::off);
  const std::filesystem::path corpus = (*argv)[*argc - 1];
  if (!std::filesystem::is_directory(corpus)) return 0;
  size_t index = 0;
  for (const symblock::ByteVector& seed : symblock::fuzz::generate_seeds()) {
    SYMBLOCK_CHECK(symblock::replace_file(corpus / fmt::format("seed-{}", index++),
                                          symblock::as_string_view(seed)));
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  symblock::fuzz::run_input(std::as_bytes(std::span(data, size)));
  return 0;
}
