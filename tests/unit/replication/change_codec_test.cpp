#include "replication/transfer/change_codec.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace fhv {
namespace {

TEST(ChangeCodec, CompressesKeysButNotExtents) {
  for (const auto type : {Operation::Type::put_key, Operation::Type::write_extent}) {
    std::vector<Change> changes;
    for (Sequence sequence = 1; sequence <= 1000; ++sequence) {
      changes.push_back({sequence, {type, fmt::format("directory/{}", sequence), 0, 0, 0, Bytes::copy_from("value")}});
    }
    const Bytes encoded = Bytes::concatenate(encode_changes(changes));
    EXPECT_EQ(encoded.size() < encode(changes).size() / 2, type == Operation::Type::put_key);
    EXPECT_EQ(encode(decode_changes(encoded).value()), encode(changes));
    EXPECT_EQ(decode_changes(encoded.slice(0, encoded.size() - 1)).error().code, ErrorCode::corrupt);
  }
}

}  // namespace
}  // namespace fhv
