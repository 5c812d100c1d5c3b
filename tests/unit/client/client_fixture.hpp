#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <optional>

#include "client/client.hpp"
#include "unit/client/fake_cluster.hpp"

namespace symblock {

struct TestRequest : BlockRequest {
  ByteVector data;
  std::optional<int> error;  // Set at completion.
};

// One client and one volume on a fake cluster.
class ClientFixture : public testing::Test, private CompletionHandler {
 protected:
  static constexpr uint64_t kVolumeSize = uint64_t{1} << 30;

  void start_client(const ClientOptions& options = {}) {
    session_id = cluster.open_session();
    cluster.copy_map(store);
    client.emplace(reactor, store, Identity{.cluster_id = fake::kClusterId, .name = "host"},
                   session_id, options);
  }

  TestRequest& make_request(RequestType type, uint64_t offset, uint64_t length) {
    TestRequest& request = requests.emplace_back();
    const bool has_data = type == RequestType::kRead || type == RequestType::kWrite;
    request.data = fake::make_pattern(has_data ? length : length / kBlockSize / 8 + 2,
                                      static_cast<uint32_t>(requests.size()));
    static_cast<BlockRequest&>(request) = {.type = type,
                                           .volume = volume,
                                           .offset = offset,
                                           .length = length,
                                           .buffer = request.data.data(),
                                           .handler = this};
    return request;
  }

  TestRequest& submit(RequestType type, uint64_t offset, uint64_t length) {
    if (!client) start_client();
    TestRequest& request = make_request(type, offset, length);
    EXPECT_TRUE(client->submit(request));
    return request;
  }

  // Returns the request's error, or -1 if it does not complete.
  int wait_for_completion(const TestRequest& request, Duration timeout = std::chrono::seconds(60)) {
    world.run_until([&] { return request.error.has_value(); }, timeout);
    return request.error.value_or(-1);
  }

  bool wait_for_request_count(size_t count) {
    return world.run_until([&] { return cluster.requests.size() >= count; });
  }

  simulation::World world;
  fake::Cluster cluster{world};
  VolumeHandle volume{cluster.create_volume("volume", kVolumeSize), kVolumeSize};
  simulation::Process process{world, "host"};
  Reactor& reactor = process.add_reactor();
  MapStore store;
  SessionId session_id = 0;
  std::deque<TestRequest> requests;
  std::optional<Client> client;

 private:
  void handle_completion(BlockRequest& block_request, int error) override {
    auto& request = static_cast<TestRequest&>(block_request);
    EXPECT_FALSE(request.error.has_value()) << "completed twice";
    request.error = error;
  }
};

}  // namespace symblock
