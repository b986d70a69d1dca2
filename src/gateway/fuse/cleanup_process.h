#pragma once

namespace fhv::file {

// A thread whose notification waits for a page cannot be killed, and keeps /dev/fuse open. After the mount's end, the
// kernel would therefore never abort the request that holds that page. This child process fails all requests from the
// end of the mount's event loop thread until the end of its last thread.
class CleanupProcess {
 public:
  // Call it on the event loop's thread. `device` is the mount's /dev/fuse. After a failure, the next call tries again.
  void ensure_started(int device);

 private:
  bool is_started_ = false;
};

}  // namespace fhv::file
