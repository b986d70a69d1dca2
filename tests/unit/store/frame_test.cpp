#include "store/frame.h"

#include <gtest/gtest.h>

namespace fhv::store {
namespace {

TEST(FrameChecksum, RejectsAChangedByteIndexOrSalt) {
  constexpr FrameIndex kIndex = 7;
  constexpr FrameIndex kDurableEnd = 5;
  const Layout layout{.salt = 1};
  std::string frame(kFrameSize, 'a');
  layout.seal_frame(frame.data(), kIndex, kDurableEnd);
  EXPECT_EQ(layout.verify_frame(frame.data(), kIndex), kDurableEnd);
  EXPECT_FALSE(layout.verify_frame(frame.data(), kIndex + 1));
  EXPECT_FALSE(Layout{.salt = 2}.verify_frame(frame.data(), kIndex));
  for (std::size_t offset = 0; offset < kFrameSize; ++offset) {
    frame[offset] ^= 1;
    ASSERT_FALSE(layout.verify_frame(frame.data(), kIndex)) << "offset " << offset;
    frame[offset] ^= 1;
  }
}

}  // namespace
}  // namespace fhv::store
