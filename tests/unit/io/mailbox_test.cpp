#include "io/mailbox.h"

#include <gtest/gtest.h>

#include "io/background_threads.h"

namespace fhv {
namespace {

struct Message {
  std::size_t sender_index = 0;
  int number = 0;
};

// The pauses let the reader empty the mailbox and sleep, which is when a wake-up could be lost.
Task<> send_messages(std::shared_ptr<Mailbox<Message>> mailbox, std::size_t sender_index, int message_count) {
  for (int number = 0; number < message_count; ++number) {
    mailbox->push({sender_index, number});
    if (draw_random() % 16 == 0) co_await sleep_for(1us);
  }
}

// Each round starts while the threads of the previous one may be ending.
TEST(Mailbox, DeliversTheMessagesOfEachBackgroundTaskInOrder) {
  constexpr std::size_t kSenderCount = 6;
  EventLoop loop;
  const auto mailbox = std::make_shared<Mailbox<Message>>();
  MailboxReader reader(*mailbox);
  for (int round = 0; round < 50; ++round) {
    const int message_count = 1 + round * 10;
    for (std::size_t index = 0; index < kSenderCount; ++index) {
      start_background_task([=] { return send_messages(mailbox, index, message_count); }, 0);
    }
    std::array<int, kSenderCount> expected_numbers{};
    for (std::size_t count = 0; count < kSenderCount * message_count; ++count) {
      const std::optional<Message> message = loop.run(await_with_timeout(reader.receive(), 60s));
      ASSERT_TRUE(message);
      ASSERT_EQ(message->number, expected_numbers.at(message->sender_index)++);
    }
  }
}

TEST(Mailbox, DestroysTheValuesThatWereNotReceived) {
  EventLoop loop;
  const auto value = std::make_shared<int>();
  {
    Mailbox<std::shared_ptr<int>> mailbox;
    MailboxReader reader(mailbox);
    for (int index = 0; index < 3; ++index) mailbox.push(value);
    loop.run(reader.receive());
    mailbox.push(value);
    EXPECT_EQ(value.use_count(), 4);
  }
  EXPECT_EQ(value.use_count(), 1);
}

}  // namespace
}  // namespace fhv
