#pragma once

// A device of Linux's NBD driver, which this configures over generic netlink. Every call but list_devices needs
// CAP_SYS_ADMIN.

#include <string>
#include <vector>

#include "base/error.h"
#include "io/scheduler.h"

namespace fhv::map {

struct DeviceSettings {
  std::uint64_t size_bytes = 0;
  bool is_read_only = false;
  Duration reconnect_timeout{};  // How long a request waits for a socket before it fails with EIO.
};

class KernelDevice {
 public:
  // The kernel stores `identifier` until the device is disconnected and closed. `socket` must be past the handshake.
  static Result<KernelDevice> connect_device(std::string identifier, int socket, const DeviceSettings& settings);
  // Includes devices of other programs, and disconnected ones that a process still has open.
  static std::vector<KernelDevice> list_devices();

  std::string get_path() const;
  const std::string& get_identifier() const { return identifier_; }
  // False once the device is disconnected, even if it was connected again with another identifier.
  bool is_connected() const;
  // The kernel closes `socket` instead, and this still succeeds, unless it has seen the end of the previous one. It
  // resends the previous one's unanswered requests, within 3 s after configure_queue.
  Status replace_socket(int socket, Duration reconnect_timeout) const;
  // These two can wait until every request in progress has been answered, so another thread or process must serve the
  // socket.
  Status configure_queue() const;
  Status set_size(std::uint64_t size_bytes) const;
  // Returns 0 if the size cannot be read.
  std::uint64_t read_size() const;
  // Whether a request keeps its tag until it ends. That holds without an I/O scheduler, which configure_queue removes.
  bool has_stable_tags() const;
  // Sends NBD_CMD_DISC, and fails all unanswered and later requests.
  Status disconnect_device() const;
  // Makes the kernel do that at the next close that leaves the device without an open descriptor or a mount.
  Status set_disconnect_on_close(bool is_enabled) const;

 private:
  KernelDevice(std::uint32_t index, std::string identifier) : index_(index), identifier_(std::move(identifier)) {}
  std::string get_queue_path(std::string_view name) const;
  Status write_queue_attribute(std::string_view name, std::string_view value) const;

  std::uint32_t index_;
  std::string identifier_;
};

}  // namespace fhv::map
