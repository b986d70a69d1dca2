// The limits and the repair of the audit log.

#include "fleet/audit_log.h"
#include "node/registry/entry_table.h"
#include "volume_fixture.h"

namespace fhv {
namespace {

class AuditLog : public VolumeFixture {
 protected:
  Task<Status> record_event(std::string action, std::string tenant, std::size_t byte_count) {
    EntryWriter writer(get_transport());
    AuditRecorder recorder(writer, {.tenant = tenant, .action = action, .arguments = {std::string(byte_count, 'x')}},
                           {action});
    co_await recorder.record_start();
    co_await recorder.record_outcome({});
    co_return Status();
  }
  std::size_t count_events(const std::string& action) {
    return caller->run_task(read_audit_log(get_transport(), {.subject = action, .max_count = 100'000}))
        .value()
        .events.size();
  }
  std::vector<std::string> list_holders() {
    std::vector<std::string> names;
    for (const SimulatedHost& host : cluster->hosts) {
      if (!caller->call_node(host.get_name(), ReadEntriesRequest{"a", "b"}).value().entries.empty())
        names.push_back(host.get_name());
    }
    return names;
  }
};

TEST_F(AuditLog, TenantsDisplaceOnlyTheOldestEventsOfTenants) {
  constexpr std::size_t kEventSize = kKiB;  // The most that the log keeps of a tenant's text.
  ASSERT_TRUE(caller->run_task(record_event("operator", "", 1)));
  ASSERT_TRUE(caller->run_task(record_event("first", "acme", 1)));
  const std::size_t capacity = cluster->hosts.size() * (EntryTable::kMaxTenantAuditBytes / kEventSize);
  for (std::size_t index = 0; index < capacity; ++index)
    ASSERT_TRUE(caller->run_task(record_event("flood", "acme", kEventSize)));
  ASSERT_TRUE(caller->run_task(record_event("last", "acme", 1)));
  for (SimulatedHost& host : cluster->hosts) host.crash(true);
  cluster->start_hosts();
  EXPECT_EQ(count_events("operator"), 1U);
  EXPECT_EQ(count_events("first"), 0U);
  EXPECT_EQ(count_events("last"), 1U);
  EXPECT_LT(count_events("flood"), capacity);
}

TEST_F(AuditLog, TenantDisplacesNoEventOfASmallerTenant) {
  constexpr std::size_t kEventCount = 100;
  for (std::size_t index = 0; index < kEventCount; ++index)
    ASSERT_TRUE(caller->run_task(record_event("earlier", "other", kKiB)));
  const std::size_t capacity = cluster->hosts.size() * (EntryTable::kMaxTenantAuditBytes / kKiB);
  for (std::size_t index = 0; index < capacity; ++index) {
    ASSERT_TRUE(caller->run_task(record_event("flood", "acme", kKiB)));
    if (index != capacity / 2) continue;
    for (SimulatedHost& host : cluster->hosts) host.crash(true);
    cluster->start_hosts();
  }
  EXPECT_EQ(count_events("earlier"), kEventCount);
  EXPECT_LT(count_events("flood"), capacity);
}

TEST_F(AuditLog, CopiesOnLostDisksAreReplaced) {
  ASSERT_TRUE(caller->run_task(record_event("operator", "", 1)));
  const std::vector<std::string> names = list_holders();
  ASSERT_EQ(names.size(), EntryWriter::kCopyCount);
  for (const std::string& name : {names[0], names[1]}) {
    cluster->get_host(name).crash(true);
    cluster->get_host(name).replace_disk({});
  }
  cluster->get_host(names[2]).crash(true);
  cluster->get_host(names[2]).node_options.entry_repair_interval = 1min;
  cluster->start_hosts();
  ASSERT_EQ(list_holders().size(), 1U);
  run_for(2min);
  EXPECT_GE(list_holders().size(), EntryWriter::kCopyCount);
}

}  // namespace
}  // namespace fhv
