// A store whose path names another directory than at its start, as after a late mount of the data disk.

#include "unit/store/store_fixture.h"

namespace fhv {
namespace {

TEST_F(DiskStoreTest, KeepsToTheDirectoryThatItHasLocked) {
  const std::filesystem::path path = options_.directory, disk_path = root_ / "disk", hidden_path = root_ / "hidden";
  const Bytes disk_data = make_random_bytes(4 * kMiB), hidden_data = make_random_bytes(4 * kMiB);
  const auto write_and_close = [&](const Bytes& data) {
    commit({make_write(0, data)});
    wait_for_result(store_->take_checkpoint());
    store_.reset();
  };
  open_store();
  write_and_close(disk_data);
  std::filesystem::rename(path, disk_path);

  open_store();
  std::filesystem::rename(path, hidden_path);
  std::filesystem::rename(disk_path, path);
  write_and_close(hidden_data);

  for (const auto& [directory, data] : {std::pair(path, disk_data), std::pair(hidden_path, hidden_data)}) {
    options_.directory = directory;
    open_store();
    EXPECT_TRUE(read_extent({0, 0, data.size()}) == data) << directory;
  }
}

}  // namespace
}  // namespace fhv
