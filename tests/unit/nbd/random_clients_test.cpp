// Connections that send random commands and close at random, against tight memory limits.
#include <random>

#include "unit/nbd/nbd_fixture.hpp"

namespace symblock::nbd {
namespace {

using namespace std::chrono_literals;

class RandomClientsTest : public NbdFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  uint32_t draw_below(uint32_t limit) { return generator() % limit; }

  void send_random_command(RawClient& client) {
    const bool is_valid = draw_below(8) != 0;
    const std::array valid_commands{kCommandRead, kCommandWrite, kCommandTrim, kCommandBlockStatus};
    const uint16_t command = is_valid ? valid_commands[draw_below(4)] : draw_below(9);
    const uint32_t length = is_valid ? kSectorSize << draw_below(10) : draw_below(2048);
    client.send_command(command, uint64_t{draw_below(4096)} * kSectorSize, length,
                        std::string(command == kCommandWrite ? length : 0, 'x'),
                        is_valid ? 0 : draw_below(4));
  }

  void answer_random_requests() {
    for (fake::ReceivedRequest& request : cluster.requests) {
      if (request.is_answered || request.is_challenged || draw_below(4) != 0) continue;
      const uint32_t choice = draw_below(8);
      if (choice == 1 && symblock::is_mutation(request.header.operation)) {
        cluster.challenge(request);
      } else {
        cluster.answer(request, choice == 0 ? IoStatus::kRetry : IoStatus::kOk);
      }
    }
  }

  std::minstd_rand generator{GetParam()};
};

TEST_P(RandomClientsTest, ServerReleasesAllMemory) {
  options.max_connection_bytes = 384 << 10;
  options.max_thread_bytes = 512 << 10;
  options.stall_timeout = 1h;
  cluster.choose_status = fake::hold_request;
  std::array<RawClient*, 6> slots{};
  for (int step = 0; step < 600; ++step) {
    RawClient*& client = slots[draw_below(slots.size())];
    const uint32_t action = draw_below(20);
    if (client == nullptr) {
      client = action < 10 ? &open_structured_export() : &open_export(2);
    } else if (action == 0) {
      std::exchange(client, nullptr)->close();
    } else if (action < 3) {
      client->set_input_paused(action == 1);
    } else if (action < 6) {
      answer_random_requests();
    } else {
      send_random_command(*client);
    }
    world.run_for(std::chrono::microseconds(draw_below(2000)));
  }
  for (RawClient& client : clients) client.close();
  cluster.answer_all();

  // A request above the thread's limit is admitted only if no other memory is in use.
  for (uint16_t port = 1; port <= 2; ++port) {
    RawClient& client = open_export(port);
    client.send_command(kCommandWrite, 0, kExtentSize, std::string(kExtentSize, 'z'));
    EXPECT_EQ(client.receive_simple_error(), 0U);
  }
  world.run_for(1s);
  EXPECT_TRUE(cluster.read_bytes(volume_id, 0, kExtentSize) ==
              ByteVector(kExtentSize, std::byte{'z'}));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomClientsTest, testing::Range(1U, 201U));

}  // namespace
}  // namespace symblock::nbd
