#include "io/output_queue.hpp"

#include "unit/io/reactor_fixture.hpp"

namespace symblock {
namespace {

// Moves up to `max_size` bytes from the queue to `output`, as a short sendmsg would.
void send_prefix(OutputQueue& queue, size_t max_size, ByteVector& output) {
  const msghdr& message = queue.prepare_message();
  EXPECT_EQ(message.msg_iov[0].iov_base, queue.get_first_bytes().data());
  size_t sent_size = 0;
  for (const iovec& segment : std::span(message.msg_iov, message.msg_iovlen)) {
    const size_t size = std::min(segment.iov_len, max_size - sent_size);
    const auto* data = static_cast<const std::byte*>(segment.iov_base);
    output.insert(output.end(), data, data + size);
    sent_size += size;
  }
  queue.consume(sent_size);
}

TEST(OutputQueueTest, KeepsTheStreamIntactAcrossAllChunkSizesAndShortSends) {
  const ByteVector input = make_random_bytes(size_t{40} << 20, 1);
  ChunkPool pool;
  OutputQueue queue(pool);
  std::minstd_rand random;
  ByteVector output;
  for (size_t offset = 0; offset < input.size();) {
    const size_t size = std::min(random() % (size_t{1} << (random() % 23)), input.size() - offset);
    store_bytes(queue.append(size), ByteSpan(input).subspan(offset, size));
    offset += size;
    if (random() % 2 == 0) send_prefix(queue, random() % (size_t{1} << (random() % 26)), output);
    ASSERT_EQ(queue.size(), offset - output.size());
  }
  while (!queue.empty()) send_prefix(queue, SIZE_MAX, output);
  EXPECT_TRUE(output == input);
}

TEST(OutputQueueTest, DrainedQueuePassesItsMemoryToTheNextOne) {
  ChunkPool pool;
  OutputQueue first_queue(pool);
  OutputQueue second_queue(pool);
  const std::byte* address = first_queue.append(100);
  first_queue.consume(100);
  EXPECT_EQ(second_queue.append(1), address);
}

}  // namespace
}  // namespace symblock
