#include "block/completion_table.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <utility>

namespace symblock {
namespace {

using RecordKeys = std::map<std::pair<SessionId, uint64_t>, RoutingKey>;

TEST(CompletionTable, WatermarkCoversOnlyItsWindow) {
  CompletionTable table;
  const uint64_t high_id = get_first_request_id(3);
  table.add({.session_id = 1, .request_id = 2, .watermark = 1});
  table.add({.session_id = 1, .request_id = high_id, .watermark = high_id});
  table.add({.session_id = 1, .request_id = high_id + 6, .watermark = high_id + 5});
  CompletionTable copy;
  size_t record_count = 0;
  table.for_each_watermark([&](const RecordHeader& header) { copy.add(header); });
  table.for_each_record(0, UINT64_MAX, [&](const RecordHeader& header) {
    copy.add(header);
    ++record_count;
  });
  EXPECT_EQ(record_count, 2);
  EXPECT_FALSE(copy.contains(1, 1));
  EXPECT_TRUE(copy.contains(1, 2));
  EXPECT_TRUE(copy.contains(1, high_id + 4));
  EXPECT_FALSE(copy.contains(1, high_id + 5));
  EXPECT_TRUE(copy.contains(1, high_id + 6));
  copy.erase_sessions([](SessionId id) { return id == 1; });
  EXPECT_FALSE(copy.contains(1, 2));
  EXPECT_FALSE(copy.contains(1, high_id));
}

TEST(CompletionTable, RangeQueriesMatchAModelThroughRandomChanges) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  CompletionTable table;
  RecordKeys model;
  std::map<SessionId, uint64_t> watermarks;
  size_t listed_count = 0;
  for (int step = 0; step < 20000; ++step) {
    const SessionId session_id = 1 + random() % 20;
    const auto [first_key, last_key] = std::minmax({random(), random()});
    const auto is_in_range = [&](const auto& entry) {
      return entry.second >= first_key && entry.second <= last_key;
    };
    const uint64_t action = random() % 100;
    if (action < 88) {
      const uint64_t watermark = watermarks[session_id] += random() % 2;
      const RecordHeader header{.volume_id = 1 + random() % 3,
                                .first_block = random() % 100000,
                                .session_id = session_id,
                                .request_id = watermark + 1 + random() % 8,
                                .watermark = watermark};
      table.add(header);
      model.erase(model.lower_bound({session_id, 0}), model.lower_bound({session_id, watermark}));
      model.try_emplace({session_id, header.request_id},
                        get_routing_key(header.volume_id, header.first_block));
    } else if (action == 88) {
      table.erase_sessions([&](SessionId id) { return id == session_id; });
      model.erase(model.lower_bound({session_id, 0}), model.lower_bound({session_id + 1, 0}));
      watermarks.erase(session_id);
    } else if (action == 89) {
      table.erase_completions(first_key, last_key);
      std::erase_if(model, is_in_range);
    } else {
      RecordKeys listed;
      table.for_each_record(first_key, last_key, [&](const RecordHeader& header) {
        EXPECT_EQ(header.watermark, watermarks[header.session_id]);
        listed[{header.session_id, header.request_id}] =
            get_routing_key(header.volume_id, header.first_block);
      });
      RecordKeys expected = model;
      std::erase_if(expected, std::not_fn(is_in_range));
      ASSERT_EQ(listed, expected) << "step " << step;
      listed_count += listed.size();
    }
  }
  EXPECT_GT(listed_count, 10000);
}

}  // namespace
}  // namespace symblock
