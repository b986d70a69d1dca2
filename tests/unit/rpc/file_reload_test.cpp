#include <gtest/gtest.h>
#include <sys/resource.h>

#include "rpc/cluster_files.h"
#include "rpc/cluster_secret.h"
#include "support/sanitizers.h"
#include "support/simulator.h"

namespace fhv {
namespace {

TEST(FileReload, IsRetriedAfterALackOfDescriptors) {
  if (!kCanExhaustDescriptors) GTEST_SKIP() << "UBSan needs free descriptors";
  std::string directory = testing::TempDir() + "fhv-reload-XXXXXX";
  ASSERT_NE(::mkdtemp(directory.data()), nullptr);
  ASSERT_TRUE(create_credentials(directory) && save_inventory(directory, {}));
  Simulator simulator(1);
  SimulatedProcess process(simulator, "node");
  ClusterFiles files = ClusterFiles::load(directory, ClusterFiles::Use::server).value();
  ClusterSecretFile secret = ClusterSecretFile::load(directory).value();
  const auto reload_files = [&] {
    const ProcessContext context(process);
    return std::pair(files.refresh_files(), secret.refresh_if_due());
  };
  ASSERT_TRUE(revoke_credential(directory, "tenant") && revoke_api_token(directory, "token"));

  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted_limit{0, limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
  const std::pair first_result = reload_files();
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  simulator.run_for(kFileCheckInterval);

  EXPECT_EQ(first_result, std::pair(false, false));
  EXPECT_EQ(reload_files(), std::pair(true, true));
  EXPECT_EQ(files.get_credential()->revoked_names, std::vector<std::string>{"tenant"});
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace fhv
