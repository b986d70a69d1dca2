#include "gateway/map/pending_resize.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

#include "base/try.h"
#include "gateway/nbd/journal_file.h"
#include "gateway/nbd/wire.h"
#include "protocol/client_messages.h"

namespace fhv::map {
namespace {

// The child's descriptors. A later release must still find these, and read PendingResize::State.
constexpr int kSocket = 0, kStateFile = 1;
constexpr std::size_t kBufferSize = nbd::kRequestHeaderSize + kMaxIoSize;

UniqueDescriptor open_process(pid_t pid) {
  return UniqueDescriptor(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
}

UniqueDescriptor copy_descriptor(const UniqueDescriptor& process, int descriptor) {
  return UniqueDescriptor(static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), descriptor, 0)));
}

[[noreturn]] void run_child(const MappedDevice& mapped, std::uint64_t size_bytes, int socket, int state_file,
                            pid_t server_pid) {
  ::prctl(PR_SET_NAME, "fhv-resize");
  ::dup2(socket, kSocket);
  ::dup2(state_file, kStateFile);
  ::closefrom(kStateFile + 1);
  const Result<UniqueDescriptor> lock = try_lock_mapping(mapped.mapping.request, kResizeLock);
  // A successor that has started before the lock does not serve this socket.
  const bool is_served = lock && *lock && ::getppid() == server_pid;
  std::_Exit(is_served && mapped.device.set_size(size_bytes) ? 0 : 1);
}

}  // namespace

struct PendingResize::Progress {
  // The request has `received_size` + `message.msg_len` bytes. The kernel stores the latter within recvmmsg.
  std::uint64_t received_size = 0;
  mmsghdr message{};
  std::uint64_t reply_start = 0;
  std::uint64_t reply_size = 0;  // 0 without a reply.
};

// Only the pages that are used take memory.
struct PendingResize::State {
  std::uint8_t current_index;  // A change goes to the other element.
  std::array<Progress, 2> progress;
  std::array<char, kBufferSize> request;
  std::array<char, kBufferSize> reply;
};

Result<std::shared_ptr<PendingResize::State>> PendingResize::map_state(int descriptor) {
  void* const data = ::mmap(nullptr, sizeof(State), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (data == MAP_FAILED) return make_system_error(errno, "map the state of a resize");
  return std::shared_ptr<State>(static_cast<State*>(data), [](State* state) { ::munmap(state, sizeof(State)); });
}

Result<PendingResize> PendingResize::start_process(const MappedDevice& mapped, std::uint64_t size_bytes, int socket) {
  const UniqueDescriptor file(::memfd_create("fhv-resize", MFD_CLOEXEC));
  if (!file || ::ftruncate(file.get(), sizeof(State)) != 0)
    return make_system_error(errno, "create the state of a resize");
  FHV_TRY_VALUE(return, state, map_state(file.get()));
  const pid_t server_pid = ::getpid(), pid = ::fork();
  if (pid == 0) run_child(mapped, size_bytes, socket, file.get(), server_pid);
  UniqueDescriptor process = pid > 0 ? open_process(pid) : UniqueDescriptor();
  if (!process) return make_system_error(errno, "start a process that resizes " + mapped.device.get_path());
  return PendingResize(std::move(process), std::move(state));
}

Result<std::optional<PendingResize>> PendingResize::adopt_process(const MappingRequest& request,
                                                                  UniqueDescriptor& socket) {
  FHV_TRY_VALUE(return, pid, find_server_pid(request, kResizeLock));
  if (!pid) return std::nullopt;
  UniqueDescriptor process = open_process(*pid);
  UniqueDescriptor copied_socket = process ? copy_descriptor(process, kSocket) : UniqueDescriptor();
  const UniqueDescriptor file = copied_socket ? copy_descriptor(process, kStateFile) : UniqueDescriptor();
  const int error = errno;
  FHV_TRY_VALUE(return, later_pid, find_server_pid(request, kResizeLock));
  if (later_pid != pid) return std::nullopt;
  if (!file)
    return make_system_error(error, fmt::format("take the socket of '{}' from process {}", request.path, *pid));
  FHV_TRY_VALUE(return, state, map_state(file.get()));
  socket = std::move(copied_socket);
  return PendingResize(std::move(process), std::move(state));
}

bool PendingResize::has_ended() const {
  pollfd event{.fd = process_.get(), .events = POLLIN};
  return ::poll(&event, 1, 0) > 0;
}

Status PendingResize::collect_status() const {
  siginfo_t result{};
  if (::waitid(P_PIDFD, process_.get(), &result, WEXITED) != 0 || result.si_status == 0) return {};
  return make_error(ErrorCode::io_error, "the process that resizes the device has the status {}; see dmesg",
                    result.si_status);
}

PendingResize::Progress& PendingResize::get_progress() const { return state_->progress[state_->current_index]; }

void PendingResize::replace_progress(const Progress& progress) {
  state_->progress[state_->current_index ^ 1] = progress;
  nbd::order_stores();
  state_->current_index ^= 1;
  nbd::order_stores();
}

std::string_view PendingResize::get_request() const {
  return {state_->request.data(), get_progress().received_size + get_progress().message.msg_len};
}

Result<bool> PendingResize::receive_bytes(int socket, std::size_t size) {
  const std::size_t received_size = get_request().size();
  iovec buffer{state_->request.data() + received_size, size - received_size};
  replace_progress({.received_size = received_size, .message = {.msg_hdr = {.msg_iov = &buffer, .msg_iovlen = 1}}});
  mmsghdr& message = get_progress().message;
  if (::recvmmsg(socket, &message, 1, MSG_DONTWAIT, nullptr) < 0) {
    if (errno == EAGAIN) return false;
    return make_system_error(errno, "receive a request from the kernel");
  }
  if (message.msg_len == 0) return make_error(ErrorCode::io_error, "the kernel has closed the socket");
  return true;
}

void PendingResize::store_reply(const ByteChain& reply, std::uint64_t start) {
  char* end = state_->reply.data();
  for (const Bytes& part : reply) end = std::ranges::copy(part.view(), end).out;
  replace_progress({.received_size = get_request().size(), .reply_start = start, .reply_size = get_total_size(reply)});
}

std::optional<std::string_view> PendingResize::find_reply_rest(std::uint64_t sent_size) const {
  const Progress& progress = get_progress();
  if (progress.reply_size == 0 || sent_size == progress.reply_start) return std::nullopt;
  return std::string_view(state_->reply.data(), progress.reply_size).substr(sent_size - progress.reply_start);
}

void PendingResize::end_request() { replace_progress({}); }

}  // namespace fhv::map
