// A gateway can be killed after any instruction, and its successor has only the guest's memory.

#include "gateway/vhost/virtqueue.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <csignal>
#include <functional>
#include <set>

namespace fhv::vhost {
namespace {

constexpr std::size_t kMemorySize = 256;
constexpr QueueLayout kLayout{.size = 4, .descriptor_address = 0, .available_address = 64, .used_address = 128};
constexpr std::uint16_t kFirstIndex = 0xfffe;  // The indexes wrap.

class Guest {
 public:
  explicit Guest(const std::string& image) {
    const UniqueDescriptor file(::memfd_create("guest", MFD_CLOEXEC));
    EXPECT_EQ(::write(file.get(), image.data(), image.size()), static_cast<ssize_t>(kMemorySize));
    std::vector<MemoryRegion> regions;
    regions.push_back({0, 0, SharedMapping::map_file(file.get(), 0, kMemorySize).value()});
    bytes_ = regions.front().mapping.get_bytes();
    memory_.set_regions(std::move(regions));
  }

  std::string get_image() const { return {bytes_.begin(), bytes_.end()}; }
  Virtqueue create_queue(bool uses_event_index) { return {memory_, kLayout, uses_event_index}; }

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
    if ((taken_mask >> head & 1) != 0) queue.complete_chain(head, 1);
  }
}

// Runs `function` in a child process, and returns each content that the guest's memory has between two instructions.
std::set<std::string> list_intermediate_images(const Guest& guest, const std::function<void()>& function) {
  const pid_t child = ::fork();
  if (child == 0) {
    if (::ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) != 0 || ::raise(SIGSTOP) != 0) ::_exit(1);
    function();
    ::_exit(0);
  }
  std::set<std::string> images;
  int status = 0;
  while (::waitpid(child, &status, 0) == child && WIFSTOPPED(status)) {
    images.insert(guest.get_image());
    const bool has_crashed = WSTOPSIG(status) != SIGSTOP && WSTOPSIG(status) != SIGTRAP;
    if (has_crashed || ::ptrace(PTRACE_SINGLESTEP, child, nullptr, nullptr) != 0) ::kill(child, SIGKILL);
  }
  EXPECT_EQ(status, 0) << "the traced process has failed";
  return images;
}

void expect_single_completions(const std::set<std::string>& images, bool uses_event_index) {
  for (const std::string& image : images) {
    Guest guest(image);
    serve_requests(guest, uses_event_index, {1, 3, 0, 2});
    EXPECT_EQ(guest.list_completed_heads(), (std::multiset<std::uint16_t>{0, 1, 2, 3}));
  }
}

class VirtqueueCrash : public testing::TestWithParam<bool> {
 protected:
  std::set<std::string> trace_gateway(const std::string& image, const std::vector<std::uint16_t>& order) const {
    Guest guest(image);
    return list_intermediate_images(guest, [&] { serve_requests(guest, GetParam(), order); });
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

INSTANTIATE_TEST_SUITE_P(EventIndex, VirtqueueCrash, testing::Bool());

}  // namespace
}  // namespace fhv::vhost
