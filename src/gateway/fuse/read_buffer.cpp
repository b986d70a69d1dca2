#include "gateway/fuse/read_buffer.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <charconv>
#include <climits>
#include <ranges>

#include "gateway/fuse/cached_inode.h"
#include "gateway/fuse/probe.h"
#include "io/file.h"

namespace fhv::file {
namespace {

constexpr std::uint64_t kCurrentOffset = UINT64_MAX;  // As in preadv2.
// Only a program that stores into the buffer during its read can use all of them. Either value is then valid.
constexpr int kMaxStoreAttemptCount = 1000;

// The start of struct procmap_query, of Linux 6.11.
struct AreaQuery {
  static constexpr unsigned long kRequest = _IOC(_IOC_READ | _IOC_WRITE, 'f', 17, 104);  // PROCMAP_QUERY.
  static constexpr std::uint64_t kSharedFlag = 8;

  std::uint64_t size = sizeof(AreaQuery);
  std::uint64_t query_flags = 0;
  std::uint64_t address = 0;
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  std::uint64_t flags = 0;
  std::uint64_t page_size = 0;
  std::uint64_t offset = 0;
  std::uint64_t inode = 0;
  std::uint32_t device_major = 0;
  std::uint32_t device_minor = 0;
};

UniqueDescriptor open_thread_file(pid_t thread, std::string_view name) {
  return UniqueDescriptor(::open(fmt::format("/proc/{}/{}", thread, name).c_str(), O_RDONLY | O_CLOEXEC));
}

// Returns no value after an error.
template <typename T>
std::vector<T> read_values(int memory, std::uint64_t address, std::size_t count) {
  std::vector<T> values(count);
  const ssize_t size = ::pread(memory, values.data(), count * sizeof(T), static_cast<off_t>(address));
  return std::cmp_equal(size, count * sizeof(T)) ? values : std::vector<T>{};
}

std::vector<ReadArguments> list_submitted_reads(const DirectRead& read) {
  constexpr std::uint64_t kMaxOperationCount = 65536;
  const UniqueDescriptor memory = open_thread_file(read.thread, "mem");
  const std::uint64_t count = std::min(read.call.arguments[1], kMaxOperationCount);
  std::vector<ReadArguments> reads;
  for (const std::uint64_t address : read_values<std::uint64_t>(memory.get(), read.call.arguments[2], count)) {
    for (const iocb& block : read_values<iocb>(memory.get(), address, 1)) {
      const bool is_vectored = block.aio_lio_opcode == IOCB_CMD_PREADV;
      if (!is_vectored && block.aio_lio_opcode != IOCB_CMD_PREAD) continue;
      reads.push_back({block.aio_fildes, block.aio_buf, block.aio_nbytes, static_cast<std::uint64_t>(block.aio_offset),
                       is_vectored});
    }
  }
  return reads;
}

std::vector<ReadArguments> list_reads(const DirectRead& read) {
  const SystemCall& call = read.call;
  if (call.number == SYS_io_submit) return list_submitted_reads(read);
  const bool is_vectored = call.number == SYS_readv || call.number == SYS_preadv || call.number == SYS_preadv2;
  if (!is_vectored && call.number != SYS_read && call.number != SYS_pread64) return {};
  const bool has_offset = call.number != SYS_read && call.number != SYS_readv;
  const std::uint64_t offset = call.arguments[3] | (call.is_32_bit ? call.arguments[4] << 32 : 0);
  return {{static_cast<std::uint32_t>(call.arguments[0]), call.arguments[1], call.arguments[2],
           has_offset ? offset : kCurrentOffset, is_vectored}};
}

// The kernel advances it only at the end of the call. Returns kCurrentOffset after an error.
std::uint64_t read_file_offset(pid_t thread, std::uint32_t descriptor) {
  constexpr std::string_view kField = "pos:\t";
  const std::string text = read_small_file(fmt::format("/proc/{}/fdinfo/{}", thread, descriptor), kMiB).value_or("");
  std::uint64_t offset = kCurrentOffset;
  if (text.starts_with(kField)) std::from_chars(&text[kField.size()], text.data() + text.size(), offset);
  return offset;
}

// Returns each buffer's address, followed by its size.
std::vector<std::uint64_t> read_buffer_list(const DirectRead& read, const ReadArguments& arguments) {
  if (!arguments.is_vectored) return {arguments.address, arguments.count};
  const UniqueDescriptor memory = open_thread_file(read.thread, "mem");
  const std::size_t count = 2 * std::min<std::uint64_t>(arguments.count, IOV_MAX);
  if (!read.call.is_32_bit) return read_values<std::uint64_t>(memory.get(), arguments.address, count);
  const std::vector<std::uint32_t> values = read_values<std::uint32_t>(memory.get(), arguments.address, count);
  return {values.begin(), values.end()};
}

struct BufferMatch {
  std::vector<BufferPart> parts;
  bool is_last_request = false;
};

// Returns no part unless `read` can be a request of the operation with `arguments`.
BufferMatch match_buffer(const DirectRead& read, const ReadArguments& arguments) {
  std::uint64_t offset =
      arguments.offset == kCurrentOffset ? read_file_offset(read.thread, arguments.descriptor) : arguments.offset;
  if (offset > read.offset) return {};
  const std::vector<std::uint64_t> buffers = read_buffer_list(read, arguments);
  std::vector<BufferPart> parts;
  for (std::size_t index = 0; index < buffers.size(); offset += buffers[index + 1], index += 2) {
    const std::uint64_t start = std::max(offset, read.offset);
    const std::uint64_t end = std::min(offset + buffers[index + 1], read.offset + read.length);
    if (start < end) parts.push_back({buffers[index] + start - offset, end - start, start - read.offset});
  }
  if (offset < read.offset + read.length) return {};
  // A stacked file system can transform the data on its way to that buffer.
  const std::string path = fmt::format("/proc/{}/fd/{}", read.thread, arguments.descriptor);
  if (!refers_to_inode(AT_FDCWD, path, read.file_system, read.inode)) return {};
  return {std::move(parts), offset == read.offset + read.length};
}

// Returns the buffer of the first of `reads` that matches, and moves `cursor` there.
std::vector<BufferPart> match_first_read(const DirectRead& read, std::span<const ReadArguments> reads,
                                         SubmissionCursor& cursor) {
  for (auto arguments = reads.begin(); arguments != reads.end(); ++arguments) {
    BufferMatch match = match_buffer(read, *arguments);
    if (match.parts.empty()) continue;
    cursor = {*arguments, match.is_last_request ? 0 : read.offset + read.length, {arguments + 1, reads.end()}};
    return std::move(match.parts);
  }
  return {};
}

std::vector<BufferPart> find_buffer(const DirectRead& read, SubmissionCursor& cursor) {
  const std::vector<ReadArguments> reads = list_reads(read);
  const SubmissionCursor previous = std::exchange(cursor, {});
  // A program can change only the operations that have finished.
  std::span<const ReadArguments> rest = std::span(reads).last(std::min(reads.size(), previous.later_reads.size()));
  if (!std::ranges::equal(rest, previous.later_reads)) return match_first_read(read, reads, cursor);
  if (read.offset != 0 && read.offset == previous.next_offset && rest.size() < reads.size() &&
      reads[reads.size() - rest.size() - 1] == previous.current_read) {
    rest = std::span(reads).last(rest.size() + 1);
  }
  std::vector<BufferPart> parts = match_first_read(read, rest, cursor);
  return parts.empty() ? match_first_read(read, reads, cursor) : parts;  // The thread has repeated its call.
}

class MemoryMap {
 public:
  explicit MemoryMap(pid_t thread) : thread_(thread) {}

  std::optional<MemoryArea> find_area(std::uint64_t address) {
    if (AreaQuery query{.address = address}; ::ioctl(file_.get(), AreaQuery::kRequest, &query) == 0) {
      return MemoryArea{query.end, (query.flags & AreaQuery::kSharedFlag) != 0,
                        makedev(query.device_major, query.device_minor)};
    }
    if (text_.empty()) text_ = read_small_file(fmt::format("/proc/{}/maps", thread_), kGiB).value_or("");
    return parse_memory_area(text_, address);
  }

 private:
  const pid_t thread_;
  const UniqueDescriptor file_ = open_thread_file(thread_, "maps");
  std::string text_;
};

// A store pins its page too. One that a later load shows is in a page of the file, which the kernel writes back.
bool store_page(int memory, std::uint64_t address, std::string_view data) {
  for (int count = 0; count < kMaxStoreAttemptCount; ++count) {
    if (::pwrite(memory, data.data(), data.size(), static_cast<off_t>(address)) <= 0) return false;
    if (std::ranges::equal(read_values<char>(memory, address, data.size()), data)) break;
  }
  return true;
}

}  // namespace

std::optional<MemoryArea> parse_memory_area(std::string_view text, std::uint64_t address) {
  constexpr std::size_t kModeSize = 5;
  for (const auto& characters : std::views::split(text, '\n')) {
    std::string_view line(characters.begin(), characters.end());  // START-END MODE OFFSET MAJOR:MINOR ...
    const auto take_number = [&line] {
      std::uint64_t number = 0;
      const std::size_t size = std::from_chars(line.begin(), line.end(), number, 16).ptr - line.begin();
      line.remove_prefix(std::min(size + 1, line.size()));
      return number;
    };
    const std::array range{take_number(), take_number()};
    if (address < range[0] || address >= range[1] || line.size() < kModeSize) continue;
    const bool is_shared = line.substr(0, kModeSize).contains('s');
    line.remove_prefix(kModeSize);
    const std::array location{take_number(), take_number(), take_number()};
    return MemoryArea{range[1], is_shared, makedev(location[1], location[2])};
  }
  return std::nullopt;
}

std::vector<BufferPart> find_mapped_parts(const DirectRead& read, SubmissionCursor& cursor,
                                          const std::function<bool(dev_t)>& is_tree) {
  MemoryMap memory_map(read.thread);
  std::vector<BufferPart> mapped_parts;
  for (const BufferPart& part : find_buffer(read, cursor)) {
    for (std::uint64_t start = 0, end = 0; start < part.size; start = end) {
      const std::optional<MemoryArea> area = memory_map.find_area(part.address + start);
      if (!area) break;
      end = std::min(part.size, area->end - part.address);
      if (area->is_shared && is_tree(area->file_system))
        mapped_parts.push_back({part.address + start, end - start, part.data_offset + start});
    }
  }
  return mapped_parts;
}

bool store_parts(int memory, std::span<const BufferPart> parts, std::string_view data) {
  for (const BufferPart& part : parts) {
    std::string_view rest = data.substr(std::min(part.data_offset, data.size()), part.size);
    for (std::uint64_t address = part.address; !rest.empty();) {
      const std::string_view page_data = rest.substr(0, get_page_size() - address % get_page_size());
      if (!store_page(memory, address, page_data)) return false;
      address += page_data.size();
      rest.remove_prefix(page_data.size());
    }
  }
  return true;
}

}  // namespace fhv::file
