#include "store/parity_file.h"

#include <fstream>

#include "crash_fixture.h"

namespace fhv {
namespace {

using ParityFileTest = DiskStoreTest;

TEST_F(ParityFileTest, LeavesAFileWithATruncatedTrailerUnchanged) {
  constexpr std::size_t kBlock = 4096;
  const std::string data(make_random_bytes(5 * kBlock).view());
  store::ParityEncoder encoder;
  encoder.add_data(data);
  const std::string content = data + encoder.finish_trailer();
  const std::filesystem::path path = root_ / "truncated";
  for (std::size_t size = data.size(); size < content.size(); size += kBlock) {
    std::ofstream(path, std::ios::binary) << content.substr(0, size);
    EXPECT_FALSE(store::ParityFile::open(path).value()->has_parity()) << size;
    std::ifstream file(path, std::ios::binary);
    EXPECT_TRUE(std::string(std::istreambuf_iterator<char>(file), {}) == content.substr(0, size)) << size;
  }
}

TEST_F(CrashWorker, DISABLED_ReadsParityFile) {
  const std::string data(make_random_bytes(kMiB).view());
  store::ParityEncoder encoder;
  encoder.add_data(data);
  const std::filesystem::path path = options_.directory.parent_path() / "table";
  std::ofstream(path, std::ios::binary) << data << encoder.finish_trailer();
  std::string output(data.size() - 1, '\0');
  const Result<std::size_t> size = store::ParityFile::open(path).value()->read_data(1, output);
  ASSERT_TRUE(size) << size.error().message;
  std::_Exit(output == data.substr(1) ? EXIT_SUCCESS : kWrongState);
}

// A folio has two blocks of each parity group.
TEST_F(CrashTest, ParityRestoresAnUnreadableBlockThatFailsItsWholeFolio) {
  file_system_.set_folio_size(128 * kKiB);
  for (const std::uint64_t bad_offset : {300 * kKiB, kMiB}) {
    file_system_.set_read_policy([&](std::string_view, std::uint64_t offset, std::uint64_t size) {
      return offset <= bad_offset && bad_offset < offset + size ? EIO : 0;
    });
    EXPECT_EQ(run_worker("ReadsParityFile", [](const Request&) { return Response(); }), EXIT_SUCCESS)
        << read_worker_log();
  }
}

}  // namespace
}  // namespace fhv
