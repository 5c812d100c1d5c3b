#include "simulation/cluster/seed_runner.hpp"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <map>

#include "base/file_descriptor.hpp"
#include "base/serialization.hpp"

namespace symblock::simulation {
namespace {

struct Job {
  uint64_t seed = 0;
  FileDescriptor result_file{memfd_create("result", 0)};
  FileDescriptor error_file{memfd_create("stderr", 0)};
};

std::string read_contents(const FileDescriptor& file) {
  std::string contents(static_cast<size_t>(lseek(file.get(), 0, SEEK_END)), '\0');
  SYMBLOCK_CHECK(pread(file.get(), contents.data(), contents.size(), 0) == std::ssize(contents));
  return contents;
}

[[noreturn]] void run_child(const RunnerOptions& options, const Job& job) {
  const auto seconds = static_cast<rlim_t>(options.cpu_time_limit.count());
  const rlimit cpu_limit{seconds, seconds + 1};
  SYMBLOCK_CHECK(setrlimit(RLIMIT_CPU, &cpu_limit) == 0);
  SYMBLOCK_CHECK(dup2(job.error_file.get(), STDERR_FILENO) == STDERR_FILENO);
  SeedOptions seed_options = options.first;
  seed_options.seed = job.seed;
  const ByteVector result = encode_value(run_seed(seed_options));
  _exit(write(job.result_file.get(), result.data(), result.size()) == std::ssize(result) ? 0 : 1);
}

SeedResult collect_result(const Job& job, int wait_status) {
  if (wait_status == 0) {
    const std::string encoded = read_contents(job.result_file);
    return decode_value<SeedResult>(std::as_bytes(std::span(encoded)), "seed result").value();
  }
  const std::string cause = WIFSIGNALED(wait_status) ? strsignal(WTERMSIG(wait_status)) : "exit";
  return {.failure = fmt::format("crash: {}: {}", cause, read_contents(job.error_file))};
}

}  // namespace

void run_seeds(const RunnerOptions& options, const SeedCallback& callback) {
  std::map<pid_t, Job> jobs;
  uint64_t next_seed = options.first.seed;
  uint64_t end_seed = next_seed + options.seed_count;
  while (next_seed < end_seed || !jobs.empty()) {
    if (next_seed < end_seed && jobs.size() < options.job_count) {
      Job job{next_seed++};
      std::fflush(stdout);
      const pid_t child = fork();
      SYMBLOCK_CHECK(child >= 0);
      if (child == 0) run_child(options, job);
      jobs.emplace(child, std::move(job));
      continue;
    }
    int wait_status = 0;
    const auto finished = jobs.extract(wait(&wait_status));
    SYMBLOCK_CHECK(!finished.empty());
    const Job& job = finished.mapped();
    if (!callback(job.seed, collect_result(job, wait_status))) end_seed = next_seed;
  }
}

}  // namespace symblock::simulation
