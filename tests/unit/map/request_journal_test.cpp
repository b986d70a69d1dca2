#include "gateway/map/request_journal.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <array>
#include <bit>

#include "io/event_loop.h"
#include "support/instruction_trace.h"

namespace fhv::map {
namespace {

constexpr std::size_t kReplySize = 16;

class RequestJournalTest : public testing::Test {
 protected:
  RequestJournalTest() { EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, sockets_.data()), 0); }
  ~RequestJournalTest() override {
    for (const int socket : sockets_) ::close(socket);
  }

  RequestJournal start_server(bool has_stable_tags = true, Duration reconnect_timeout = 1h,
                              std::uint64_t device_id = 1) const {
    RequestJournal journal =
        RequestJournal::open_journal(fmt::format("/proc/self/fd/{}", file_.get()), device_id).value();
    journal.start_connection(has_stable_tags, reconnect_timeout);
    return journal;
  }

  std::vector<RequestJournal::Part> record_parts(RequestJournal& journal, std::uint32_t tag, std::uint64_t offset,
                                                 std::uint32_t length) {
    const std::uint64_t cookie = ++transmission_counts_.at(tag) << 32 | tag;
    const nbd::Request request{.type = nbd::CommandType::write,
                               .cookie = has_swapped_cookies_ ? std::byteswap(cookie) : cookie,
                               .offset = offset,
                               .length = length};
    return journal.record_request(request).value();
  }

  RequestJournal::Slot record_write(RequestJournal& journal, std::uint32_t tag, std::uint64_t offset = 0) {
    return record_parts(journal, tag, offset, 512).at(0).slot;
  }

  // Returns 0 if the write must fail.
  std::uint64_t get_write_number(RequestJournal& journal, std::uint32_t tag, std::uint64_t offset = 0) {
    const Result<block::ModificationId> id = journal.get_modification_id(record_write(journal, tag, offset));
    return id ? id->first_request.number : 0;
  }

  void send_bytes(RequestJournal& journal, std::size_t size) const {
    std::array<char, 2 * kReplySize> bytes{};
    iovec buffer{bytes.data(), size};
    ASSERT_EQ(journal.send_bytes(sockets_[0], {&buffer, 1}), size);
  }

  EventLoop loop_;
  UniqueDescriptor file_{::memfd_create("journal", MFD_CLOEXEC)};
  std::array<int, 2> sockets_{};
  std::array<std::uint64_t, 8> transmission_counts_{};  // By tag, as in the kernel.
  bool has_swapped_cookies_ = false;
};

TEST_F(RequestJournalTest, OnlyTheResendOfAnUnansweredWriteKeepsItsId) {
  RequestJournal first = start_server();
  const RequestJournal::Slot answered = record_write(first, 1), half_answered = record_write(first, 2);
  const std::uint64_t half_answered_number = first.get_modification_id(half_answered)->first_request.number;
  const std::uint64_t failed_number = get_write_number(first, 3), last_number = get_write_number(first, 4);
  first.record_reply(answered, kReplySize);
  first.record_reply(half_answered, 2 * kReplySize);
  send_bytes(first, 2 * kReplySize - 1);

  RequestJournal second = start_server();
  EXPECT_GT(get_write_number(second, 1), last_number);
  EXPECT_GT(get_write_number(second, 5), last_number);
  EXPECT_EQ(get_write_number(second, 2), half_answered_number);
  EXPECT_GT(get_write_number(second, 3, /*offset=*/512), failed_number);

  RequestJournal third = start_server();
  EXPECT_EQ(get_write_number(third, 4), last_number);
  EXPECT_EQ(get_write_number(third, 2), half_answered_number);
}

TEST_F(RequestJournalTest, ResendIsRecognizedInEitherByteOrder) {
  std::uint64_t device_id = 0;
  for (const bool has_swapped_cookies : {false, true}) {
    for (const std::uint64_t transmission_count : {0, 0xfffe, 0xffff}) {
      has_swapped_cookies_ = has_swapped_cookies;
      transmission_counts_.fill(transmission_count);
      RequestJournal first = start_server(/*has_stable_tags=*/true, 1h, ++device_id);
      const std::uint64_t number = get_write_number(first, 1);
      RequestJournal second = start_server(/*has_stable_tags=*/true, 1h, device_id);
      EXPECT_EQ(get_write_number(second, 1), number);
    }
  }
}

TEST_F(RequestJournalTest, WriteFailsIfTheKernelMayHaveEndedItsPredecessor) {
  RequestJournal first = start_server();
  record_write(first, 1);
  start_server(/*has_stable_tags=*/true, /*reconnect_timeout=*/0s);
  RequestJournal third = start_server();
  EXPECT_EQ(get_write_number(third, 1), 0U);
}

TEST_F(RequestJournalTest, WriteOfTheSameRangeFailsWithoutStableTags) {
  RequestJournal first = start_server();
  record_write(first, 1);
  RequestJournal second = start_server(/*has_stable_tags=*/false);
  EXPECT_NE(get_write_number(second, 1, /*offset=*/512), 0U);
  EXPECT_EQ(get_write_number(second, 2), 0U);
}

TEST_F(RequestJournalTest, MergedResendKeepsTheIdOfEachEarlierPart) {
  using Description = std::array<std::uint64_t, 3>;  // The offset, the length and the request number.
  const auto resend_write = [&](std::uint64_t offset, std::uint32_t length) {
    RequestJournal journal = start_server();
    std::vector<Description> parts;
    for (const RequestJournal::Part& part : record_parts(journal, 1, offset, length))
      parts.push_back({part.offset, part.length, journal.get_modification_id(part.slot).value().first_request.number});
    return parts;
  };
  constexpr std::uint64_t kStep = block::ModificationId::kNumberCount;
  const Description first{1024, 512, kStep}, front{512, 512, 2 * kStep}, back{1536, 1024, 3 * kStep};
  EXPECT_EQ(resend_write(1024, 512), (std::vector<Description>{first}));
  EXPECT_EQ(resend_write(512, 2048), (std::vector{front, first, back}));
  EXPECT_EQ(resend_write(512, 2560), (std::vector{front, first, back, Description{2560, 512, 4 * kStep}}));
}

TEST_F(RequestJournalTest, MergedResendFailsWithoutStableTags) {
  RequestJournal first = start_server();
  record_write(first, 1);
  RequestJournal second = start_server(/*has_stable_tags=*/false);
  EXPECT_FALSE(second.get_modification_id(record_parts(second, 2, 0, 1024).at(0).slot));
}

TEST_F(RequestJournalTest, WriteFailsIfAServerWithoutTheJournalMayHaveAnsweredItsPredecessor) {
  RequestJournal first = start_server();
  record_write(first, 1);
  ++transmission_counts_[1];  // The resend to that server.
  RequestJournal third = start_server();
  EXPECT_EQ(get_write_number(third, 1), 0U);
}

TEST_F(RequestJournalTest, WriteIsVerifiedIfNoServerHasRecordedOneOfItsTransmissions) {
  RequestJournal first = start_server();
  record_write(first, 1);
  record_write(first, 2);
  start_server();
  ++transmission_counts_[1];  // To that server, or to a later one without the journal, which has answered it.
  for (int resend_index = 0; resend_index < 2; ++resend_index) {
    RequestJournal next = start_server();
    EXPECT_EQ(record_parts(next, 1, 0, 512).at(0).repetition, nbd::Repetition::possible);
    EXPECT_EQ(record_parts(next, 2, 0, 512).at(0).repetition, nbd::Repetition::none);
  }
}

TEST_F(RequestJournalTest, AnotherDeviceInheritsNothing) {
  RequestJournal first = start_server();
  const ClientId client = first.get_modification_id(record_write(first, 1))->first_request.client;
  RequestJournal second = start_server(/*has_stable_tags=*/false, 1h, /*device_id=*/2);
  EXPECT_NE(second.get_modification_id(record_write(second, 1)).value().first_request.client, client);
}

// After each instruction of a server that sends a reply, a successor starts on a copy of the file.
TEST_F(RequestJournalTest, WriteCountsAsAnsweredExactlyIfTheSocketHasItsReply) {
  RequestJournal journal = start_server();
  const RequestJournal::Slot slot = record_write(journal, 1);
  const std::uint64_t number = journal.get_modification_id(slot)->first_request.number;
  const auto send_reply = [&] {
    journal.record_reply(slot, kReplySize);
    send_bytes(journal, kReplySize / 2);
    send_bytes(journal, kReplySize / 2);
  };
  const UniqueDescriptor original = std::exchange(file_, UniqueDescriptor(::memfd_create("copy", MFD_CLOEXEC)));
  std::string content(::lseek(original.get(), 0, SEEK_END), '\0');
  bool has_reply = false;
  trace_instructions(send_reply, [&] {
    EXPECT_EQ(::pread(original.get(), content.data(), content.size(), 0), std::ssize(content));
    EXPECT_EQ(::pwrite(file_.get(), content.data(), content.size(), 0), std::ssize(content));
    std::array<char, kReplySize> reply{};
    has_reply = ::recv(sockets_[1], reply.data(), reply.size(), MSG_PEEK | MSG_DONTWAIT) == std::ssize(reply);
    RequestJournal successor = start_server();
    transmission_counts_[1] = 1;
    EXPECT_EQ(get_write_number(successor, 1) != number, has_reply);
  });
  EXPECT_TRUE(has_reply);
}

}  // namespace
}  // namespace fhv::map
