#include "io/message_assembler.hpp"

#include <gmock/gmock.h>

#include <memory>
#include <string>
#include <vector>

namespace symblock {
namespace {

// A message is two decimal digits, which give its total size, and a payload.
size_t get_message_size(ByteSpan prefix) {
  if (prefix.size() < 2) return 2;
  return std::stoul(std::string(reinterpret_cast<const char*>(prefix.data()), 2));
}

ByteSpan get_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

TEST(MessageAssemblerTest, FindsTheSameMessagesForEveryPairOfCuts) {
  const std::string_view stream = "05abc0203x10abcdefgh02";
  for (size_t first_cut = 0; first_cut <= stream.size(); ++first_cut) {
    for (size_t second_cut = first_cut; second_cut <= stream.size(); ++second_cut) {
      MessageAssembler assembler;
      std::vector<std::string> messages;
      for (const std::string_view input :
           {stream.substr(0, first_cut), stream.substr(first_cut, second_cut - first_cut),
            stream.substr(second_cut)}) {
        assembler.consume_input(get_bytes(input), get_message_size, [&](ByteSpan message) {
          messages.emplace_back(reinterpret_cast<const char*>(message.data()), message.size());
          return true;
        });
      }
      ASSERT_THAT(messages, testing::ElementsAre("05abc", "02", "03x", "10abcdefgh", "02"));
    }
  }
}

TEST(MessageAssemblerTest, CopiesOnlyTheStraddlingMessage) {
  MessageAssembler assembler;
  std::vector<const std::byte*> addresses;
  const auto record_address = [&](ByteSpan message) {
    addresses.push_back(message.data());
    return true;
  };
  const ByteSpan first_input = get_bytes("03a04b");
  const ByteSpan second_input = get_bytes("c03d");
  assembler.consume_input(first_input, get_message_size, record_address);
  assembler.consume_input(second_input, get_message_size, record_address);
  EXPECT_THAT(addresses, testing::ElementsAre(first_input.data(), testing::Ne(&first_input[3]),
                                              &second_input[1]));
}

TEST(MessageAssemblerTest, StopsAtARejectedMessageOrItsOwnDestruction) {
  auto assembler = std::make_unique<MessageAssembler>();
  const auto destroy_assembler = [&](ByteSpan /*message*/) {
    assembler.reset();
    return false;
  };
  EXPECT_FALSE(
      MessageAssembler().consume_input(get_bytes("0002"), get_message_size, destroy_assembler));
  ASSERT_TRUE(assembler->consume_input(get_bytes("0"), get_message_size, destroy_assembler));
  EXPECT_FALSE(assembler->consume_input(get_bytes("202"), get_message_size, destroy_assembler));
}

}  // namespace
}  // namespace symblock
