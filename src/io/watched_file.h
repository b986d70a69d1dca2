#pragma once

#include <sys/stat.h>

#include <string>
#include <tuple>
#include <utility>

namespace fhv {

// Detects that a file was replaced, modified or removed, at the cost of one stat call.
struct WatchedFile {
  // Returns true if the file differs from the one that the last call saw.
  bool detect_change() {
    struct stat status{};
    ::stat(path.c_str(), &status);  // A missing file is a version too.
    const decltype(version) current{status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
    return std::exchange(version, current) != current;
  }

  std::string path;
  std::tuple<ino_t, off_t, time_t, long> version{};
};

}  // namespace fhv
