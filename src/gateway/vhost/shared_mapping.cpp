#include "gateway/vhost/shared_mapping.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <mutex>

namespace fhv::vhost {
namespace {

constinit thread_local SharedMapping::State* first_mapping = nullptr;
struct sigaction previous_action;

// A seal cannot prevent the truncation, since only a memfd can have one. The failed access is repeated on return.
void handle_bus_error(int signal_number, siginfo_t* information, void* /*context*/) {
  const auto address = reinterpret_cast<std::uintptr_t>(information->si_addr);
  for (SharedMapping::State* mapping = first_mapping; mapping != nullptr; mapping = mapping->next) {
    if (address - reinterpret_cast<std::uintptr_t>(mapping->pages.data()) >= mapping->pages.size()) continue;
    mapping->is_lost = true;
    if (::mmap(mapping->pages.data(), mapping->pages.size(), PROT_READ | PROT_WRITE,
               MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) != MAP_FAILED)
      return;
  }
  ::sigaction(signal_number, &previous_action, nullptr);
  ::raise(signal_number);
}

void install_bus_error_handler() {
  struct sigaction action{};
  action.sa_sigaction = handle_bus_error;
  action.sa_flags = SA_SIGINFO;
  ::sigaction(SIGBUS, &action, &previous_action);
}

}  // namespace

Result<SharedMapping> SharedMapping::map_file(int descriptor, std::uint64_t offset, std::uint64_t size) {
  struct stat status{};
  if (::fstat(descriptor, &status) != 0) return make_system_error(errno, "examine shared memory");
  const auto file_size = static_cast<std::uint64_t>(status.st_size);
  if (size == 0 || offset > file_size || size > file_size - offset) {
    return make_error(ErrorCode::invalid_argument, "shared memory of {} bytes lacks {} bytes at offset {}", file_size,
                      size, offset);
  }
  // On hugetlbfs, the block size is the page size, of which a mapping's offset and length must be multiples.
  const std::uint64_t page_size = std::max<std::uint64_t>(status.st_blksize, ::getpagesize());
  const std::uint64_t page_offset = offset % page_size;
  const std::uint64_t length = (page_offset + size + page_size - 1) / page_size * page_size;
  void* const data = ::mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, descriptor,
                            static_cast<off_t>(offset - page_offset));
  if (data == MAP_FAILED) return make_system_error(errno, "map shared memory");
  ::madvise(data, length, MADV_DONTDUMP);
  static std::once_flag handler_flag;
  std::call_once(handler_flag, install_bus_error_handler);
  const std::span pages(static_cast<char*>(data), length);
  SharedMapping result;
  result.state_.reset(new State{pages, pages.subspan(page_offset, size), status.st_ino, false, first_mapping});
  first_mapping = result.state_.get();
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return result;
}

void SharedMapping::exclude_from_children() const {
  ::madvise(state_->pages.data(), state_->pages.size(), MADV_DONTFORK);
}

SharedMapping::State::~State() {
  State** link = &first_mapping;
  while (*link != this) link = &(*link)->next;
  *link = next;
  ::munmap(pages.data(), pages.size());
}

}  // namespace fhv::vhost
