// Sends every command of every kind with each role, directly and through a relay, with and without a suspension. A new
// command is sent too, and is expected to be refused to a suspended tenant unless a list below names it.

#include "fleet/suspension.h"
#include "shard_fixture.h"
#include "volume/bucket/commands.h"
#include "volume/file/commands.h"
#include "volume/snapshot/commands.h"

namespace fhv {
namespace {

template <typename... Alternatives>
bool holds_any(const auto& variant) {
  return (std::holds_alternative<Alternatives>(variant) || ...);
}

template <typename... Alternatives>
std::vector<std::variant<Alternatives...>> list_alternatives(const std::variant<Alternatives...>&) {
  return {Alternatives{}...};
}

struct TestCase {
  std::string label;
  IoRequest request;
  bool is_for_tenants = false;
  bool is_for_suspended_tenants = false;
  bool is_for_operators_during_suspension = false;
};

void add_disk_cases(std::vector<TestCase>& test_cases) {
  using namespace block;
  for (const Command& command : list_alternatives(Command{})) {
    const bool is_attachment =
        holds_any<Describe, Attach, Share, Fence, ConfirmFence, RecordWriter, RemoveWriter, ResetWriters>(command);
    test_cases.push_back({fmt::format("disk command {}", command.index()),
                          {.command = encode(command)},
                          true,
                          is_attachment,
                          is_attachment});
  }
}

void add_tree_cases(std::vector<TestCase>& test_cases) {
  using namespace file;
  for (const Command& command : list_alternatives(Command{})) {
    const bool is_for_operators = holds_any<SetExportRules>(command);
    // The default SetLock is an unlock.
    const bool keeps_clients_connected =
        holds_any<OpenSession, RenewSession, CloseSession, ExpireSessions, SetLock, ReleaseCapabilities, PollNotices,
                  AcknowledgeUpdate, AwaitUpdates, GetExportRules, RecordExport, RecountExtents>(command);
    test_cases.push_back({fmt::format("tree command {}", command.index()),
                          {.command = encode(FileRequest{.command = command})},
                          !is_for_operators,
                          keeps_clients_connected,
                          keeps_clients_connected || is_for_operators});
  }
}

// An S3 gateway has an operator's credential, and states an access key for a tenant's request.
void add_bucket_cases(std::vector<TestCase>& test_cases) {
  using namespace bucket;
  for (const auto& operation : list_alternatives(Command{}.operation)) {
    const bool is_for_exports = holds_any<GetBucket, GetSettings, ListKeys>(operation);
    const bool releases_space = holds_any<DiscardBlob, RenewBlob, ReclaimSpace>(operation);
    test_cases.push_back({fmt::format("bucket command {}", operation.index()),
                          {.command = encode(Command{KeyId{1}, operation})},
                          is_for_exports,
                          false,
                          releases_space});
  }
}

void add_snapshot_cases(std::vector<TestCase>& test_cases) {
  using namespace snapshot;
  for (const Command& command : list_alternatives(Command{})) {
    test_cases.push_back(
        {fmt::format("snapshot command {}", command.index()),
         {.snapshot_command = encode_command(command)},
         holds_any<List, ReadAt, MapChanges, ListTreeChanges, ListObjectChanges, file::ReadBlobRanges>(command),
         holds_any<List>(command),
         true});
  }
}

class TenantAccess : public ShardFixture, public testing::WithParamInterface<VolumeKind> {
 protected:
  // The requests have no id, so an admitted mutation changes nothing.
  void check_all_commands(bool is_suspended) {
    std::vector<TestCase> test_cases;
    if (GetParam() == VolumeKind::block) add_disk_cases(test_cases);
    if (GetParam() == VolumeKind::file) add_tree_cases(test_cases);
    if (GetParam() == VolumeKind::bucket) add_bucket_cases(test_cases);
    add_snapshot_cases(test_cases);
    const std::unique_ptr<SimulatedCaller> tenant = cluster->create_caller("tenant");
    const std::unique_ptr<SimulatedCaller> stranger = cluster->create_caller("stranger");
    cluster->network.set_identity("tenant", {Identity::Role::tenant, "tenant", {"disk"}});
    cluster->network.set_identity("stranger", {Identity::Role::tenant, "stranger", {"other"}});
    const Configuration root = get_shard(0);
    for (TestCase& test_case : test_cases) {
      test_case.request.target = get_owner_target(root);
      for (const bool is_relayed : {false, true}) {
        SCOPED_TRACE(test_case.label + (is_relayed ? ", relayed" : ""));
        const auto is_admitted = [&](SimulatedCaller& sender) {
          const Result<IoReply> reply = is_relayed
                                            ? sender.call_node(root.mirror.name, RelayIoRequest{test_case.request})
                                            : sender.call_node(root.owner.name, test_case.request);
          return reply || reply.error().code != ErrorCode::permission_denied;
        };
        EXPECT_FALSE(is_admitted(*stranger));
        EXPECT_EQ(is_admitted(*tenant), is_suspended ? test_case.is_for_suspended_tenants : test_case.is_for_tenants);
        EXPECT_EQ(is_admitted(*caller), !is_suspended || test_case.is_for_operators_during_suspension);
      }
    }
  }

  void create_tenant_volume() {
    ASSERT_TRUE(create_disk({{.name = "disk", .kind = GetParam(), .size_bytes = kMiB, .tenant = "acme"}}));
  }
};

TEST_P(TenantAccess, EachRoleMaySendOnlyItsCommands) {
  create_tenant_volume();
  check_all_commands(/*is_suspended=*/false);
}

TEST_P(TenantAccess, SuspensionAdmitsOnlyTheListedCommands) {
  create_tenant_volume();
  ASSERT_TRUE(caller->run_task(set_suspension(get_transport(), "acme", true, "test")));
  check_all_commands(/*is_suspended=*/true);
}

INSTANTIATE_TEST_SUITE_P(Kinds, TenantAccess, testing::Values(VolumeKind::block, VolumeKind::file, VolumeKind::bucket),
                         [](const auto& info) { return std::string(get_kind_name(info.param)); });

}  // namespace
}  // namespace fhv
