#pragma once

// The alternative extent layout, built far enough for store_benchmark: each volume is a sparse file, overwritten in
// place. It has no recovery, and leaves out the checksum and stamp index, so its figures are an upper bound.

#include <fcntl.h>

#include <filesystem>

#include "base/log.h"
#include "io/descriptor.h"
#include "io/event_loop.h"
#include "store/store.h"

namespace fhv {

class InPlaceLayout {
 public:
  explicit InPlaceLayout(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // A small write is acknowledged from the journal, and written in place afterwards. A large one is written once, in
  // place, which gives up atomicity.
  Task<> write_extent(Store& journal, VolumeId volume, Operation write) {
    if (write.data.size() >= kLargeWriteSize) co_return co_await write_in_place(volume, write, /*is_durable=*/true);
    // The journal's copy is never applied, so it costs no index update and no garbage collection.
    journal.append(volume, {1, {write}});
    journal.truncate(volume, 0);
    co_await journal.sync();
    while (writeback_count_ >= kMaxWritebackCount) co_await written_back_.wait();
    scope_.spawn(write_back(volume, std::move(write)));
  }

  Task<> write_in_place(VolumeId volume, Operation write, bool is_durable) {
    const Bytes aligned = Bytes::allocate(write.data.size(), kAlignment);
    std::ranges::copy(write.data.view(), aligned.mutable_data());
    const auto size =
        co_await EventLoop::get_current().write_file(open_file(volume), write.offset, {aligned}, is_durable);
    FHV_CHECK(std::cmp_equal(size, aligned.size()));
  }

  Task<std::uint64_t> read_extent(VolumeId volume, ExtentRange range) {
    co_return co_await EventLoop::get_current().read_file(open_file(volume), range.offset,
                                                          Bytes::allocate(range.length, kAlignment));
  }

 private:
  static constexpr std::size_t kAlignment = 4 * kKiB;
  static constexpr std::size_t kLargeWriteSize = 128 * kKiB;
  static constexpr int kMaxWritebackCount = 128;
  static constexpr std::uint64_t kWritesPerCheckpoint = 16 * 1024;

  Task<> write_back(VolumeId volume, Operation write) {
    ++writeback_count_;
    co_await write_in_place(volume, std::move(write), /*is_durable=*/false);
    if (++write_count_ % kWritesPerCheckpoint == 0) {
      for (const auto& [id, file] : files_) co_await EventLoop::get_current().sync_file(file.get());
    }
    --writeback_count_;
    written_back_.notify_one();
  }

  int open_file(VolumeId volume) {
    UniqueDescriptor& file = files_[volume];
    if (!file) {
      const auto path = directory_ / fmt::format("volume-{}", volume.value);
      file = UniqueDescriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_DIRECT, 0600));
      FHV_CHECK(file && ::ftruncate(file.get(), kTiB) == 0);
    }
    return file.get();
  }

  std::filesystem::path directory_;
  std::map<VolumeId, UniqueDescriptor> files_;
  int writeback_count_ = 0;
  std::uint64_t write_count_ = 0;
  Signal written_back_;
  TaskScope scope_;
};

}  // namespace fhv
