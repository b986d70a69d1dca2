#include "gateway/map/kernel_device.h"

#include <fcntl.h>
#include <linux/nbd-netlink.h>
#include <linux/nbd.h>
#include <netlink/genl/ctrl.h>
#include <netlink/genl/genl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <charconv>
#include <filesystem>
#include <fstream>
#include <functional>
#include <memory>

#include "base/try.h"
#include "gateway/nbd/wire.h"
#include "ownership/configuration.h"

namespace fhv::map {
namespace {

constexpr std::uint64_t kLogicalBlockSize = 512;
constexpr Duration kResendInterval = 3s;

// The attributes of one request always fit into libnl's default buffer of one page.
constexpr std::size_t kMaxIdentifierLength = 3000;

int read_device_index(nl_msg* reply, void* index) {
  if (const nlattr* attribute = nlmsg_find_attr(nlmsg_hdr(reply), GENL_HDRLEN, NBD_ATTR_INDEX))
    *static_cast<std::uint32_t*>(index) = nla_get_u32(attribute);
  return NL_OK;
}

// Returns the device index of the reply, which only NBD_CMD_CONNECT has. `not_found` means that the addressed device is
// not connected.
Result<std::uint32_t> send_command(std::uint8_t command, const std::function<void(nl_msg*)>& add_attributes) {
  const std::unique_ptr<nl_sock, decltype(&nl_socket_free)> socket(nl_socket_alloc(), nl_socket_free);
  const std::unique_ptr<nl_msg, decltype(&nlmsg_free)> request(nlmsg_alloc(), nlmsg_free);
  if (const int result = socket && request ? genl_connect(socket.get()) : -NLE_NOMEM; result < 0)
    return make_error(ErrorCode::io_error, "cannot open a netlink socket: {}", nl_geterror(result));
  const int family = genl_ctrl_resolve(socket.get(), NBD_GENL_FAMILY_NAME);
  if (family < 0) return make_error(ErrorCode::unsupported, "the kernel has no NBD driver; run `modprobe nbd`");
  genlmsg_put(request.get(), NL_AUTO_PORT, NL_AUTO_SEQ, family, 0, 0, command, NBD_GENL_VERSION);
  add_attributes(request.get());
  std::uint32_t index = 0;
  nl_socket_modify_cb(socket.get(), NL_CB_VALID, NL_CB_CUSTOM, read_device_index, &index);
  int result = nl_send_auto(socket.get(), request.get());
  if (result >= 0 && command == NBD_CMD_CONNECT) result = nl_recvmsgs_default(socket.get());
  if (result >= 0) result = nl_wait_for_ack(socket.get());
  if (result >= 0) return index;
  if (result == -NLE_PERM) return make_error(ErrorCode::permission_denied, "configuring an NBD device requires root");
  const bool is_absent = command != NBD_CMD_CONNECT && result == -NLE_INVAL;
  return make_error(is_absent ? ErrorCode::not_found : ErrorCode::io_error,
                    "the kernel's NBD driver refused netlink command {}: {}; see dmesg", command, nl_geterror(result));
}

// The kernel refuses this for a device that is disconnected or has another identifier.
Status reconfigure_device(std::uint32_t index, const std::string& identifier,
                          const std::function<void(nl_msg*)>& add_changes) {
  const auto add_attributes = [&](nl_msg* request) {
    nla_put_u32(request, NBD_ATTR_INDEX, index);
    nla_put_string(request, NBD_ATTR_BACKEND_IDENTIFIER, identifier.c_str());
    add_changes(request);
  };
  FHV_TRY(return, send_command(NBD_CMD_RECONFIGURE, add_attributes));
  return {};
}

// Without NBD_ATTR_TIMEOUT, the kernel never ends a connection because a request is slow.
void add_connection(nl_msg* request, int socket, Duration reconnect_timeout) {
  nla_put_u64(request, NBD_ATTR_DEAD_CONN_TIMEOUT, std::chrono::ceil<std::chrono::seconds>(reconnect_timeout).count());
  nlattr* const list = nla_nest_start(request, NBD_ATTR_SOCKETS);
  nlattr* const item = nla_nest_start(request, NBD_SOCK_ITEM);
  nla_put_u32(request, NBD_SOCK_FD, socket);
  nla_nest_end(request, item);
  nla_nest_end(request, list);
}

}  // namespace

Result<KernelDevice> KernelDevice::connect_device(std::string identifier, int socket, const DeviceSettings& settings) {
  if (identifier.size() > kMaxIdentifierLength) {
    return make_error(ErrorCode::invalid_argument, "the device's identifier has {} bytes, and the limit is {}",
                      identifier.size(), kMaxIdentifierLength);
  }
  // Every answered write is durable, so the device has no write cache, and the kernel sends no flush.
  const std::uint64_t flags = nbd::kHasFlags | (settings.is_read_only ? nbd::kReadOnly : nbd::kSendTrim);
  const auto add_attributes = [&](nl_msg* request) {
    nla_put_string(request, NBD_ATTR_BACKEND_IDENTIFIER, identifier.c_str());
    add_connection(request, socket, settings.reconnect_timeout);
    nla_put_u64(request, NBD_ATTR_SIZE_BYTES, settings.size_bytes);
    nla_put_u64(request, NBD_ATTR_BLOCK_SIZE_BYTES, kLogicalBlockSize);
    nla_put_u64(request, NBD_ATTR_SERVER_FLAGS, flags);
  };
  FHV_TRY_VALUE(return, index, send_command(NBD_CMD_CONNECT, add_attributes));
  return KernelDevice(index, std::move(identifier));
}

std::vector<KernelDevice> KernelDevice::list_devices() {
  std::vector<KernelDevice> devices;
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator("/sys/block", ignored_error)) {
    const std::string name = entry.path().filename();
    std::uint32_t index = 0;
    if (!name.starts_with("nbd") || std::from_chars(&name[3], name.data() + name.size(), index).ec != std::errc())
      continue;
    std::ifstream file(entry.path() / "backend");
    if (std::string identifier; std::getline(file, identifier)) devices.push_back({index, std::move(identifier)});
  }
  return devices;
}

std::string KernelDevice::get_path() const { return fmt::format("/dev/nbd{}", index_); }

bool KernelDevice::is_connected() const {
  const Status status = reconfigure_device(index_, identifier_, [](nl_msg*) {});
  return status || status.error().code != ErrorCode::not_found;
}

Status KernelDevice::replace_socket(int socket, Duration reconnect_timeout) const {
  return reconfigure_device(index_, identifier_,
                            [&](nl_msg* request) { add_connection(request, socket, reconnect_timeout); });
}

Status KernelDevice::set_size(std::uint64_t size_bytes) const {
  return reconfigure_device(index_, identifier_,
                            [&](nl_msg* request) { nla_put_u64(request, NBD_ATTR_SIZE_BYTES, size_bytes); });
}

std::uint64_t KernelDevice::read_size() const {
  std::uint64_t sector_count = 0;
  std::ifstream(fmt::format("/sys/block/nbd{}/size", index_)) >> sector_count;
  return sector_count * kSectorSize;
}

Status KernelDevice::set_disconnect_on_close(bool is_enabled) const {
  return reconfigure_device(index_, identifier_, [&](nl_msg* request) {
    nla_put_u64(request, NBD_ATTR_CLIENT_FLAGS, is_enabled ? NBD_CFLAG_DISCONNECT_ON_CLOSE : 0);
  });
}

Status KernelDevice::disconnect_device() const {
  FHV_TRY(
      return, send_command(NBD_CMD_DISCONNECT, [&](nl_msg* request) { nla_put_u32(request, NBD_ATTR_INDEX, index_); }));
  return {};
}

// The kernel examines an unanswered request only when the block layer's timer for it expires.
Status KernelDevice::configure_queue() const {
  FHV_TRY(return, write_queue_attribute("io_timeout", std::to_string(kResendInterval / 1ms)));
  return has_stable_tags() ? Status() : write_queue_attribute("scheduler", "none");
}

// Reading the attribute `scheduler` would wait for a change of it, and that for the requests in progress.
bool KernelDevice::has_stable_tags() const {
  std::error_code error;
  return !std::filesystem::exists(get_queue_path("iosched"), error) && !error;
}

std::string KernelDevice::get_queue_path(std::string_view name) const {
  return fmt::format("/sys/block/nbd{}/queue/{}", index_, name);
}

// The write can wait uninterruptibly for the requests in progress. A thread in that state would keep the socket and the
// lock of a killed server, so that no successor could answer them. Hence a child process without descriptors writes.
Status KernelDevice::write_queue_attribute(std::string_view name, std::string_view value) const {
  const std::string path = get_queue_path(name);
  const pid_t pid = ::fork();
  if (pid == 0) {
    ::prctl(PR_SET_NAME, "fhv-queue");
    ::closefrom(0);
    const int file = ::open(path.c_str(), O_WRONLY | O_CLOEXEC);
    std::_Exit(file >= 0 && ::write(file, value.data(), value.size()) >= 0 ? 0 : errno);
  }
  int wait_status = 0;
  if (pid < 0 || TEMP_FAILURE_RETRY(::waitpid(pid, &wait_status, 0)) < 0)
    return make_system_error(errno, "run a process that writes " + path);
  if (wait_status == 0) return {};
  return make_system_error(WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : EINTR, "write " + path);
}

}  // namespace fhv::map
