#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "io/event_loop.h"
#include "store/disk_store.h"

namespace fhv {

inline constexpr VolumeId kVolume{1};

// Opens a disk store with small segments in a temporary directory.
class DiskStoreTest : public testing::Test {
 protected:
  DiskStoreTest();
  ~DiskStoreTest() override;

  // Skips the test unless it can mount file systems.
  static void require_mount_namespace();

  // Closes the store first. Throws on failure.
  void open_store();
  ErrorCode get_open_error();

  template <typename T>
  T wait_for_result(Future<T> future) {
    return loop_.run([](Future<T> awaited) -> Task<T> { co_return co_await awaited; }(std::move(future)));
  }
  void run_for(Duration duration);
  // Runs the event loop until `condition` holds. Returns false after a timeout.
  bool wait_until(const std::function<bool()>& condition);
  void sync_store() { wait_for_result(store_->sync()); }

  Bytes make_random_bytes(std::size_t size);
  // Appends and applies the next mutation.
  void commit(std::vector<Operation> operations, VolumeId volume = kVolume);
  Result<Bytes> read_extent(ExtentRange range, VolumeId volume = kVolume);

  std::filesystem::path get_segment_directory() const { return options_.directory / "segments"; }
  // The disk space of the files under `directory`.
  static std::uint64_t get_disk_bytes(const std::filesystem::path& directory);
  // Inverts one bit of the first occurrence of `pattern` in the files of `directory`. Throws if there is none.
  static void flip_bit(const std::filesystem::path& directory, std::string_view pattern);

  EventLoop loop_;
  std::filesystem::path root_;
  DiskStoreOptions options_;
  std::unique_ptr<Store> store_;
  std::mt19937_64 random_{1};
};

Operation make_put(std::string key, Bytes value);
Operation make_delete(std::string key);
Operation make_write(std::uint64_t offset, Bytes data, std::uint64_t object = 0);
Operation make_punch(ExtentRange range);
std::int64_t get_counter(std::string_view name);

}  // namespace fhv
