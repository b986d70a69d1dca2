#pragma once

#include <sys/stat.h>

#include <string>
#include <tuple>
#include <utility>

#include "base/error.h"
#include "base/log.h"
#include "io/future.h"

namespace fhv {

// Follows a file that may be replaced, modified or removed, at the cost of one stat call per check.
class WatchedFile {
 public:
  explicit WatchedFile(std::string path = {}) : path_(std::move(path)) {}

  // Returns true if the file differs from the one that the last call saw. Call it before the first load.
  bool detect_change() {
    struct stat status{};
    ::stat(path_.c_str(), &status);  // A missing file is a version too.
    const decltype(version_) current{status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
    return std::exchange(version_, current) != current;
  }

  // Returns true if the file has changed and `load()` succeeded. A failure can be transient, so it is retried, and is
  // logged only when its message changes.
  template <typename Load>
  bool reload_if_changed(Load load) {
    if (!detect_change() && (error_.empty() || get_time() < retry_time_)) return false;
    const Status status = load();
    const std::string previous_error = std::exchange(error_, status ? "" : status.error().message);
    retry_time_ = get_time() + kRetryInterval;
    if (!status && error_ != previous_error)
      log_message(LogLevel::warning, "{}; the previous contents stay in use", error_);
    return status.has_value();
  }

  const std::string& get_path() const { return path_; }
  // Empty unless the last reload failed.
  const std::string& get_error() const { return error_; }

 private:
  static constexpr Duration kRetryInterval = 250ms;

  std::string path_;
  std::tuple<ino_t, off_t, time_t, long> version_{};
  std::string error_;
  Instant retry_time_;
};

}  // namespace fhv
