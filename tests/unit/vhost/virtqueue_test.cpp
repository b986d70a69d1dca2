// A gateway can be killed after any instruction, and its successor has only the guest's memory.

#include "gateway/vhost/virtqueue.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <set>

#include "support/instruction_trace.h"

namespace fhv::vhost {
namespace {

constexpr std::size_t kPageSize = 4096;
// The used ring has its index in page 0 and its entries in page 1. Page 2 has a reply of one byte for each head.
constexpr QueueLayout kLayout{
    .size = 4, .descriptor_address = 0, .available_address = 64, .used_address = kPageSize - 4};
constexpr std::size_t kUsedSize = 4 + 8 * kLayout.size + 2;
constexpr std::size_t kReplyAddress = 2 * kPageSize;
constexpr std::size_t kMemorySize = kReplyAddress + kLayout.size;
constexpr std::uint16_t kFirstIndex = 0xfffe;  // The indexes wrap.

SharedMapping create_mapping(const std::string& content) {
  const UniqueDescriptor file(::memfd_create("guest", MFD_CLOEXEC));
  EXPECT_EQ(::write(file.get(), content.data(), content.size()), static_cast<ssize_t>(content.size()));
  return SharedMapping::map_file(file.get(), 0, content.size()).value();
}

class Guest {
 public:
  explicit Guest(const std::string& image) {
    std::vector<MemoryRegion> regions;
    regions.push_back({0, 0, create_mapping(image)});
    bytes_ = regions.front().mapping.get_bytes();
    memory_.set_regions(std::move(regions));
  }

  std::string get_image() const { return {bytes_.begin(), bytes_.end()}; }
  Virtqueue create_queue(bool uses_event_index) { return {memory_, kLayout, uses_event_index}; }
  bool write_reply(std::uint16_t head) { return memory_.write_bytes(kReplyAddress + head, std::string_view("r")); }

  void start_logging() {
    SharedMapping log = create_mapping(std::string(1, '\0'));
    dirty_mask_ = log.get_bytes().data();
    memory_.set_dirty_log(std::move(log));
    memory_.set_logging(true);
  }
  // One pass of a migration. Requires start_logging.
  void copy_dirty_pages(std::string& destination_image) {
    const char dirty_mask = std::exchange(*dirty_mask_, 0);
    for (std::size_t address = 0; address < kMemorySize; address += kPageSize) {
      if ((dirty_mask >> address / kPageSize & 1) != 0)
        destination_image.replace(address, kPageSize, get_image(), address, kPageSize);
    }
  }

  std::uint16_t& get_field(std::size_t address) { return *reinterpret_cast<std::uint16_t*>(&bytes_[address]); }
  std::multiset<std::uint16_t> list_completed_heads() {
    std::multiset<std::uint16_t> heads;
    for (std::uint16_t index = kFirstIndex; index != get_field(kLayout.used_address + 2); ++index)
      heads.insert(get_field(kLayout.used_address + 4 + std::size_t{8} * (index % kLayout.size)));
    return heads;
  }

 private:
  GuestMemory memory_;
  std::span<char> bytes_;
  char* dirty_mask_ = nullptr;
};

// Returns the memory of a guest that has submitted the heads 0 to 3.
std::string create_full_queue() {
  Guest guest(std::string(kMemorySize, '\0'));
  for (std::uint32_t head = 0; head < kLayout.size; ++head)
    guest.get_field(kLayout.available_address + 4 + std::size_t{2} * ((kFirstIndex + head) % kLayout.size)) = head;
  guest.get_field(kLayout.available_address + 2) = static_cast<std::uint16_t>(kFirstIndex + kLayout.size);
  guest.get_field(kLayout.used_address + 2) = kFirstIndex;
  guest.get_field(kLayout.used_address + 4 + std::size_t{8} * kLayout.size) = kFirstIndex;
  return guest.get_image();
}

// Takes every request, and completes them in the order in which `order` lists their heads.
void serve_requests(Guest& guest, bool uses_event_index, const std::vector<std::uint16_t>& order) {
  Virtqueue queue = guest.create_queue(uses_event_index);
  if (!queue.start_queue()) return;
  std::uint32_t taken_mask = 0;
  while (const auto chain = queue.take_chain().value_or(std::nullopt)) taken_mask |= 1U << chain->head;
  for (const std::uint16_t head : order) {
    if ((taken_mask >> head & 1) != 0 && guest.write_reply(head)) queue.complete_chain(head, 1);
  }
}

void expect_single_completions(const std::set<std::string>& images, bool uses_event_index) {
  for (const std::string& image : images) {
    Guest guest(image);
    serve_requests(guest, uses_event_index, {1, 3, 0, 2});
    EXPECT_EQ(guest.list_completed_heads(), (std::multiset<std::uint16_t>{0, 1, 2, 3}));
    EXPECT_EQ(guest.get_image().substr(kReplyAddress), "rrrr");
  }
}

class VirtqueueCrash : public testing::TestWithParam<bool> {
 protected:
  // Returns each content that the guest's memory has between two instructions.
  std::set<std::string> trace_gateway(const std::string& image, const std::vector<std::uint16_t>& order) const {
    Guest guest(image);
    std::set<std::string> images;
    trace_instructions([&] { serve_requests(guest, GetParam(), order); }, [&] { images.insert(guest.get_image()); });
    return images;
  }

  // Returns the pairs of the source's and the destination's memory, if a migration makes a pass after each instruction.
  std::set<std::pair<std::string, std::string>> trace_migration() const {
    std::string destination_image = create_full_queue();
    Guest guest(destination_image);
    guest.start_logging();
    std::set<std::pair<std::string, std::string>> image_pairs;
    trace_instructions([&] { serve_requests(guest, GetParam(), {2, 3, 1, 0}); },
                       [&] {
                         guest.copy_dirty_pages(destination_image);
                         image_pairs.emplace(guest.get_image(), destination_image);
                       });
    EXPECT_TRUE(std::ranges::any_of(image_pairs, [](const auto& pair) { return pair.first != pair.second; }));
    return image_pairs;
  }
};

TEST_P(VirtqueueCrash, SuccessorCompletesEachRequestOnce) {
  const std::set<std::string> images = trace_gateway(create_full_queue(), {2, 3, 1, 0});
  EXPECT_GT(images.size(), 3 * kLayout.size);
  expect_single_completions(images, GetParam());
}

TEST_P(VirtqueueCrash, SuccessorCanCrashToo) {
  for (const std::string& image : trace_gateway(create_full_queue(), {2}))
    expect_single_completions(trace_gateway(image, {3}), GetParam());
}

TEST_P(VirtqueueCrash, SuccessorLogsEachUnloggedStore) {
  for (auto [source_image, destination_image] : trace_migration()) {
    Guest guest(source_image);
    guest.start_logging();
    serve_requests(guest, GetParam(), {1, 3, 0, 2});
    guest.copy_dirty_pages(destination_image);
    EXPECT_TRUE(destination_image == guest.get_image());
  }
}

// QEMU marks the whole used ring when it stops a queue, also one whose gateway has crashed.
TEST_P(VirtqueueCrash, MigrationCanEndWithoutSuccessorOnSource) {
  for (auto [source_image, destination_image] : trace_migration()) {
    destination_image.replace(kLayout.used_address, kUsedSize, source_image, kLayout.used_address, kUsedSize);
    expect_single_completions({destination_image}, GetParam());
  }
}

INSTANTIATE_TEST_SUITE_P(EventIndex, VirtqueueCrash, testing::Bool());

}  // namespace
}  // namespace fhv::vhost
