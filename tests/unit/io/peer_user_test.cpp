#include "io/peer_user.h"

#include <gtest/gtest.h>

namespace fhv {
namespace {

TEST(LocalRoute, CoversAddressesThatNoInterfaceHas) {
  EXPECT_TRUE(has_local_route("127.9.8.7").value());
  EXPECT_FALSE(has_local_route("203.0.113.77").value());
  EXPECT_FALSE(has_local_route("2001:db8::77").value());
}

}  // namespace
}  // namespace fhv
