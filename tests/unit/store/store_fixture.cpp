#include "store_fixture.h"

#include <sys/mount.h>
#include <sys/stat.h>

#include <cstring>
#include <fstream>

#include "base/metrics.h"

namespace fhv {

namespace fs = std::filesystem;

namespace {

// A private mount namespace releases the mounts however the process ends. Only later threads inherit it, so it is
// entered before main.
const bool kCanMount = ::unshare(CLONE_NEWNS) == 0 && ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0;

}  // namespace

DiskStoreTest::DiskStoreTest() {
  std::string pattern = fs::temp_directory_path() / "fhv-store-test-XXXXXX";
  if (::mkdtemp(pattern.data()) == nullptr) throw std::runtime_error("cannot create " + pattern);
  root_ = pattern;
  options_ = {.directory = root_ / "data",
              .segment_bytes = 256 * kKiB,
              .checkpoint_log_bytes = kMiB,
              .merge_write_interval = 0ms,
              .maintenance_interval = 20ms};
}

DiskStoreTest::~DiskStoreTest() {
  store_.reset();
  fs::remove_all(root_);
}

void DiskStoreTest::require_mount_namespace() {
  if (kCanMount) return;
  ASSERT_STRNE(std::getenv("CI"), "true") << "CI must run this test as root";
  GTEST_SKIP() << "mounting a file system needs root";
}

void DiskStoreTest::open_store() {
  store_.reset();
  auto opened = open_disk_store(options_);
  if (!opened) throw std::runtime_error(opened.error().message);
  store_ = std::move(*opened);
}

ErrorCode DiskStoreTest::get_open_error() {
  const auto opened = open_disk_store(options_);
  if (opened) throw std::runtime_error("open_disk_store succeeded");
  return opened.error().code;
}

void DiskStoreTest::run_for(Duration duration) {
  loop_.run([](Duration sleep_time) -> Task<> { co_await sleep_for(sleep_time); }(duration));
}

bool DiskStoreTest::wait_until(const std::function<bool()>& condition) {
  for (const Instant deadline = get_time() + 60s; get_time() < deadline; run_for(5ms)) {
    if (condition()) return true;
  }
  return false;
}

Bytes DiskStoreTest::make_random_bytes(std::size_t size) {
  Bytes bytes = Bytes::allocate(size);
  for (std::size_t offset = 0; offset < size; offset += sizeof(std::uint64_t)) {
    const std::uint64_t word = random_();
    std::memcpy(bytes.mutable_data() + offset, &word, std::min(sizeof word, size - offset));
  }
  return bytes;
}

void DiskStoreTest::commit(std::vector<Operation> operations, VolumeId volume) {
  const Sequence sequence = store_->get_copy(volume).get_last_sequence() + 1;
  store_->append(volume, {sequence, std::move(operations)});
  store_->apply(volume, sequence);
}

Result<Bytes> DiskStoreTest::read_extent(ExtentRange range, VolumeId volume) {
  return wait_for_result(store_->read_extent(volume, range));
}

std::uint64_t DiskStoreTest::get_disk_bytes(const fs::path& directory) {
  std::uint64_t total = 0;
  for (const auto& entry : fs::directory_iterator(directory)) {
    struct stat status{};
    if (::stat(entry.path().c_str(), &status) != 0) continue;
    total += S_ISDIR(status.st_mode) ? get_disk_bytes(entry.path()) : status.st_blocks * 512;
  }
  return total;
}

void DiskStoreTest::flip_bit(const fs::path& directory, std::string_view pattern) {
  for (const auto& entry : fs::directory_iterator(directory)) {
    std::fstream file(entry.path(), std::ios::in | std::ios::out | std::ios::binary);
    const std::string contents(std::istreambuf_iterator<char>(file), {});
    const std::size_t offset = contents.find(pattern);
    if (offset == std::string::npos) continue;
    file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(contents[offset] ^ 1));
    return;
  }
  throw std::runtime_error("no file in " + directory.string() + " holds the pattern");
}

Operation make_put(std::string key, Bytes value) {
  return {.type = Operation::Type::put_key, .key = std::move(key), .data = std::move(value)};
}

Operation make_delete(std::string key) { return {.type = Operation::Type::delete_key, .key = std::move(key)}; }

Operation make_write(std::uint64_t offset, Bytes data, std::uint64_t object) {
  return {.type = Operation::Type::write_extent, .object = object, .offset = offset, .data = std::move(data)};
}

Operation make_punch(ExtentRange range) {
  return {
      .type = Operation::Type::punch_extent, .object = range.object, .offset = range.offset, .length = range.length};
}

std::int64_t get_counter(std::string_view name) { return get_metric(MetricType::counter, name, ""); }

}  // namespace fhv
