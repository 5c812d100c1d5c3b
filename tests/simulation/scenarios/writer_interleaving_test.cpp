// Two or three overlapping writes, in random interleavings with their writers' ends, delayed
// messages, early timeouts and moves.
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "simulation/cluster/slice_moves.hpp"
#include "simulation/scenarios/delayed_write.hpp"
#include "simulation/scenarios/hot_range.hpp"
#include "simulation/scenarios/scripted_writer.hpp"

namespace symblock::simulation {
namespace {

enum class WriteKind : uint8_t { kPlain, kFua, kLongTrim };

struct PlannedWrite {
  size_t writer_index = 0;
  uint64_t first_block = 0;
  uint64_t block_count = 1;
  WriteKind kind = WriteKind::kPlain;
};

struct InterleavingCase {
  std::string name;
  std::vector<PlannedWrite> writes;
  uint32_t move_count = 0;
  size_t host_count = 3;  // The writers share these sessions.
  bool is_range_hot = false;
};

// NOLINTNEXTLINE(readability-identifier-naming)
void PrintTo(const InterleavingCase& value, std::ostream* output) { *output << value.name; }

constexpr size_t kWriterCount = 3;
constexpr Duration kRoundDuration = 20ms;

class InterleavingRound {
 public:
  // The events may run after the round, so it must last as long as `scenario` runs.
  InterleavingRound(Scenario& scenario, const InterleavingCase& parameters, std::mt19937_64& random)
      : scenario_(scenario), random_(random) {
    if (parameters.is_range_hot) make_range_hot(scenario, RequestType::kWrite);
    for (size_t index = 0; index < kWriterCount; ++index) {
      add_writer(index % parameters.host_count);
    }
    for (size_t index = 0; index < kWriterCount; ++index) schedule_end(index);
    for (const PlannedWrite& write : parameters.writes) schedule_write(write);
    for (size_t index = 0; index < parameters.host_count; ++index) delay_host(index);
    for (uint32_t count = 0; count < parameters.move_count; ++count) {
      scenario.run_for(draw_delay(kRoundDuration));
      scenario.propose(make_forced_swap(scenario.get_key(kBlock + random() % 2)));
    }
    scenario.run_for(3 * kRoundDuration);
    scenario.wait_for_requests();
    for (uint64_t block = kBlock - 2; block <= kNextBlock + 1; ++block) check_block(block);
  }

 private:
  struct SentWrite {
    RequestPointer request;
    size_t writer_index = 0;
    Timestamp submission_time;  // By the front end's client.
  };

  Duration draw_delay(Duration limit) {
    return limit * static_cast<int64_t>(random_() % 100) / 100;
  }

  void add_writer(size_t host_index) {
    ScriptedWriter& writer = writers_.emplace_back(scenario_, host_index);
    if (random_() % 4 != 0) writer.renew_evidence();
    writer.answer_probes([this] { return draw_delay(random_() % 16 == 0 ? 600ms : 10ms); });
  }

  void schedule_end(size_t writer_index) {
    end_times_.push_back(Timestamp::max());
    if (random_() % 2 == 0) return;
    const Duration delay = draw_delay(kRoundDuration);
    end_times_.back() = scenario_.get_world().get_time() + delay;
    scenario_.get_world().schedule(delay, [&writer = writers_[writer_index]] { writer.end(); });
  }

  // The front end reads the write some time after its client has submitted it.
  void schedule_write(const PlannedWrite& write) {
    const Timestamp now = scenario_.get_world().get_time();
    const Duration delay =
        draw_delay(std::min(kRoundDuration, end_times_[write.writer_index] - now));
    ScriptedWriter& writer = writers_[write.writer_index];
    const RequestPointer request =
        write.kind == WriteKind::kLongTrim
            ? writer.make_write(0, kMaxRequestSize / kBlockSize + 1, RequestType::kTrim)
            : writer.make_write(write.first_block, write.block_count);
    request->is_fua = write.kind == WriteKind::kFua;
    writes_.push_back({request, write.writer_index, now + delay});
    scenario_.get_world().schedule(delay + draw_delay(kRoundDuration),
                                   [&writer, request] { writer.submit(request); });
  }

  void delay_host(size_t host_index) {
    const MessageType type =
        random_() % 2 == 0 ? MessageType::kIoRequest : MessageType::kWriteConfirmation;
    FrameTrap& trap =
        scenario_.add_trap(match_frames(type, scenario_.get_host(host_index).get_name()));
    scenario_.get_world().schedule(draw_delay(3 * kRoundDuration),
                                   [this, &trap] { scenario_.release_trap(trap); });
  }

  void check_block(uint64_t block) {
    const RequestPointer read = scenario_.submit(1, RequestType::kRead, block);
    scenario_.wait_for(read);
    for (const SentWrite& newest : writes_) {
      if (!has_data_of(*read, *newest.request)) continue;
      for (const SentWrite& other : writes_) {
        const HostRequest& request = *other.request;
        if (request.error == 0 && read->offset - request.offset < request.length &&
            other.submission_time > end_times_[newest.writer_index]) {
          throw SimulationFailure(fmt::format("an ended writer has replaced block {}", block));
        }
      }
    }
  }

  Scenario& scenario_;
  std::mt19937_64& random_;
  std::deque<ScriptedWriter> writers_;
  std::vector<Timestamp> end_times_;  // By writer.
  std::vector<SentWrite> writes_;
};

class WriterInterleaving : public testing::TestWithParam<InterleavingCase> {};

TEST_P(WriterInterleaving, NoWriteReplacesOneThatWasSubmittedAfterItsWritersEnd) {
  ClusterOptions options =
      GetParam().is_range_hot ? make_hot_range_options(2) : make_scenario_options();
  options.host_count = kWriterCount;
  const auto script = [](Scenario& scenario) {
    std::mt19937_64 random(scenario.get_environment().options.seed);
    std::deque<InterleavingRound> rounds;
    while (rounds.size() < 40) rounds.emplace_back(scenario, GetParam(), random);
    scenario.finish_scenario();
  };
  run_scenario("confirm_senders", script, options);
}

constexpr uint64_t kFirst = kBlock - 2;

INSTANTIATE_TEST_SUITE_P(
    Cases, WriterInterleaving,
    testing::ValuesIn(std::vector<InterleavingCase>{
        {"Overlap", {{0, kFirst, 2}, {1, kFirst + 1}, {2, kFirst + 1, 2}}},
        {"OneBlock", {{0, kBlock}, {0, kBlock}, {1, kBlock}}},
        {"Fua", {{0, kFirst, 1, WriteKind::kFua}, {1, kFirst, 2}, {2, kFirst, 1, WriteKind::kFua}}},
        {"Move", {{0, kFirst, 2}, {1, kFirst + 1}}, 2},
        {"MoveWithThreeWriters", {{0, kFirst, 2}, {1, kFirst + 1}, {2, kFirst + 1}}, 1},
        {"SharedSession", {{0, kFirst}, {2, kFirst, 2}, {1, kFirst}}, 0, 2},
        {"Combined", {{0, kBlock}, {1, kBlock}, {2, kBlock}}, 0, 3, true},
        {"LongTrim", {{0, kFirst}, {1, 0, 0, WriteKind::kLongTrim}, {2, kFirst, 2}}},
        {"Spanning", {{0, kBlock, 2}, {1, kNextBlock}, {2, kNextBlock, 2}}},
        {"SpanningMove", {{0, kBlock, 2}, {1, kNextBlock}}, 2},
        {"SeveralSpanning", {{0, kBlock, 2}, {1, kFirst, 3}, {2, kBlock - 1, 4}}},
    }),
    [](const auto& parameter) { return parameter.param.name; });

}  // namespace
}  // namespace symblock::simulation
