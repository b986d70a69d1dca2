#include "store/parity_file.h"

#include <fstream>

#include "store_fixture.h"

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

}  // namespace
}  // namespace fhv
