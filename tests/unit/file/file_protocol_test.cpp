#include <gtest/gtest.h>

#include "base/codec.h"
#include "volume/file/commands.h"

namespace fhv::file {

struct PreviousReadReply {
  Attributes attributes;
  Bytes data;
};

struct PreviousRenewalReply {
  std::uint64_t sequence = 0;
  InodeNumber next_orphan = 0;
  bool has_recent_orphans = false;
};

TEST(FileProtocolTest, RepliesOfVersion03ClaimNoNewCheck) {
  const auto read = decode<Read::Reply>(encode(PreviousReadReply{.attributes = {.change_time = 5}}));
  ASSERT_TRUE(read);
  EXPECT_GE(read->foreign_change_time, 5);
  const auto renewal = decode<RenewSession::Reply>(encode(PreviousRenewalReply{.sequence = 5}));
  ASSERT_TRUE(renewal);
  EXPECT_LT(FeatureLevel{renewal->feature_level}, FeatureLevel::strict_fencing);
}

}  // namespace fhv::file
