#include "simulation/cluster/seed_runner.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <map>
#include <ranges>
#include <vector>

#include "base/file_descriptor.hpp"
#include "base/serialization.hpp"

namespace symblock::simulation {
namespace {

// A process runs this many seeds at most. Later ones reuse the memory that the first has touched.
constexpr uint64_t kMaxSeedsPerJob = 32;

struct SeedRange {
  uint64_t first_seed = 0;
  uint64_t end_seed = 0;
};

struct Job {
  SeedRange seeds;
  FileDescriptor result_file{memfd_create("result", 0)};  // A size and a result for each seed.
  FileDescriptor error_file{memfd_create("stderr", 0)};
};

std::string read_contents(const FileDescriptor& file) {
  std::string contents(static_cast<size_t>(lseek(file.get(), 0, SEEK_END)), '\0');
  SYMBLOCK_CHECK(pread(file.get(), contents.data(), contents.size(), 0) == std::ssize(contents));
  return contents;
}

[[noreturn]] void run_child(const RunnerOptions& options, const Job& job) {
  SYMBLOCK_CHECK(dup2(job.error_file.get(), STDERR_FILENO) == STDERR_FILENO);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  for (SeedOptions seed_options = options.first;
       const uint64_t seed : std::views::iota(job.seeds.first_seed, job.seeds.end_seed)) {
    const itimerval cpu_limit{.it_value = {.tv_sec = options.cpu_time_limit.count()}};
    SYMBLOCK_CHECK(setitimer(ITIMER_PROF, &cpu_limit, nullptr) == 0);
    seed_options.seed = seed;
    const ByteVector result = encode_value(run_seed(seed_options));
    const size_t size = result.size();
    SYMBLOCK_CHECK(write(job.result_file.get(), &size, sizeof size) == sizeof size);
    SYMBLOCK_CHECK(write(job.result_file.get(), result.data(), size) == std::ssize(result));
  }
  _exit(0);
}

// After a crash, the last result is that of the seed that crashed.
std::vector<SeedResult> collect_results(const Job& job, int wait_status) {
  std::vector<SeedResult> results;
  const std::string contents = read_contents(job.result_file);
  ByteSpan input = std::as_bytes(std::span(contents));
  while (const auto size = consume_value<size_t>(input)) {
    results.push_back(decode_value<SeedResult>(input.first(*size), "seed result").value());
    input = input.subspan(*size);
  }
  if (wait_status != 0) {
    const std::string cause = WIFSIGNALED(wait_status) ? strsignal(WTERMSIG(wait_status)) : "exit";
    results.push_back(
        {.failure = fmt::format("crash: {}: {}", cause, read_contents(job.error_file))});
  }
  return results;
}

}  // namespace

void run_seeds(const RunnerOptions& options, const SeedCallback& callback) {
  std::map<pid_t, Job> jobs;
  std::vector<SeedRange> unstarted{{options.first.seed, options.first.seed + options.seed_count}};
  bool is_stopped = false;
  for (;;) {
    std::erase_if(unstarted, [&](SeedRange range) {
      return is_stopped || range.first_seed >= range.end_seed;
    });
    if (!unstarted.empty() && jobs.size() < options.job_count) {
      SeedRange& range = unstarted.back();
      const uint64_t count = std::clamp<uint64_t>(
          (range.end_seed - range.first_seed) / options.job_count / 2, 1, kMaxSeedsPerJob);
      Job job{{range.first_seed, range.first_seed + count}};
      range.first_seed += count;
      std::fflush(stdout);
      const pid_t child = fork();
      SYMBLOCK_CHECK(child >= 0);
      if (child == 0) run_child(options, job);
      jobs.emplace(child, std::move(job));
      continue;
    }
    if (jobs.empty()) return;
    int wait_status = 0;
    const auto finished = jobs.extract(wait(&wait_status));
    SYMBLOCK_CHECK(!finished.empty());
    SeedRange seeds = finished.mapped().seeds;
    for (const SeedResult& result : collect_results(finished.mapped(), wait_status)) {
      if (!callback(seeds.first_seed++, result)) is_stopped = true;
    }
    unstarted.push_back(seeds);
  }
}

}  // namespace symblock::simulation
