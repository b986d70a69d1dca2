#include "fleet/feature_level.h"

#include <gtest/gtest.h>

namespace fhv {
namespace {

TEST(FeatureLevel, IsRequiredOfEveryNodeThatAnswers) {
  NodeTable nodes({{.name = "n0"}, {.name = "n1"}, {.name = "unresponsive"}});
  EXPECT_EQ(require_feature_level(nodes, kFeatureLevel, "sharding").error().code, ErrorCode::unreachable);
  nodes.find_node("n0")->status = NodeStatus{.feature_level = kFeatureLevel};
  nodes.find_node("n1")->status = NodeStatus{.version = "0.2.0"};
  EXPECT_EQ(require_feature_level(nodes, kFeatureLevel, "sharding").error().message,
            "sharding needs every node to be upgraded, but node 'n1' runs version 0.2.0");
  nodes.find_node("n1")->status->feature_level = kFeatureLevel;
  EXPECT_TRUE(require_feature_level(nodes, kFeatureLevel, "sharding").has_value());
}

}  // namespace
}  // namespace fhv
