#include "unit/rpc/rpc_fixture.h"

namespace fhv {
namespace {

class InventoryTest : public TemporaryDirectoryTest {
 protected:
  Result<Inventory> load_text(std::string_view text) {
    write_text(root_ / kInventoryFileName, text);
    return load_inventory(root_);
  }
};

TEST_F(InventoryTest, RoundTripsAThousandNodesInOrder) {
  Inventory saved{.orchestrator_address = "[::1]:80", .encrypt = false};
  for (int index = 999; index >= 0; --index) {
    saved.nodes.push_back(
        {fmt::format("n\"{}\\é", index), fmt::format("host{}:7000", index), "Zürich#0", index % 2 == 0 ? "" : "h\"0"});
  }
  ASSERT_TRUE(save_inventory(root_, saved));
  EXPECT_EQ(encode(load_inventory(root_).value()), encode(saved));
}

TEST_F(InventoryTest, AcceptsCrlfAndAByteOrderMarkAndEncryptsByDefault) {
  const Inventory inventory =
      load_text("\xef\xbb\xbf\r\n[[node]]\r\n name='n0' # first\r\n\r\naddress = \"a:1\"\r\nrack = \"r0\"").value();
  EXPECT_EQ(encode(inventory), encode(Inventory{.nodes = {{"n0", "a:1", "r0"}}, .encrypt = true}));
}

TEST_F(InventoryTest, NamesTheLineAndTheCause) {
  const std::string node = "[[node]]\nname = 'n0'\naddress = 'a:1'\nrack = 'r0'\n";
  const std::pair<std::string, std::string> test_cases[] = {
      {node + node, ":5: node name 'n0' is listed twice"},
      {node + "[[node]]\nname = 'n1'\naddress = 'a:1'\nrack = 'r'", ":5: nodes 'n0' and 'n1' have the same address"},
      {"[[node]]\nname = 'n0'\naddress = 'a:1'", ":1: key 'rack' is missing"},
      {"[[node]]\nname = 'n0'\naddress = 'a'\nrack = 'r'", ":1: address 'a' is not HOST:PORT"},
      {"[[node]]\nname = 'n0 '\naddress = 'a:1'\nrack = 'r'", ":1: name 'n0 ' must have"},
      {"[[node]]\nname = 'n0'\naddress = 'a:1'\nrack = 7", ":4: 'rack' must be a quoted string"},
      {"[node]\nname = 'n0'", ":1: 'node' must be written [[node]]"},
      {"[[node]]\nname = 'n0'\naddress = 'a:1'\nrack = 'r0\u00a0'", R"(:1: rack "r0\xa0" must have no invisible)"},
      {"[[node]]\nname = 'n\u200b0'\naddress = 'a:1'\nrack = 'r'", R"(:1: name "n\u200b0" must have no invisible)"},
      {"[[node]]\nname = 'n0'\naddress = 'a\ufeff:1'\nrack = 'r'", R"(:1: address "a\ufeff:1" must have no invisible)"},
      {"[[node]]\nname = 'n0'\naddress = 'a:1'\nrack = 'Zu\u0308rich'",
       ":1: rack 'Zu\u0308rich' has a combining accent"},
      {"[[node]]\nname = 'n0'\naddress = 'a:1'\nrack = 'r-0'\n[[node]]\nname = 'n1'\naddress = 'b:1'\nrack = "
       "'r\u20130'",
       ":5: racks 'r-0' and 'r\u20130' differ only in"},
      {node + "host = 'host'\n[[node]]\nname = 'n1'\naddress = 'b:1'\nrack = 'r0'\nhost = 'h\u043est'",
       ":6: hosts 'host' and 'h\u043est' differ only in"},
      {node + "host = 'h 0'", ":1: host 'h 0' must have"},
      {node + "host = 'h'\n[[node]]\nname = 'n1'\naddress = 'b:1'\nrack = 'r0'\nhost = 'H'",
       ":6: hosts 'h' and 'H' differ only in letter case"},
      {node + "host = 'h'\n[[node]]\nname = 'n1'\naddress = 'b:1'\nrack = 'r1'\nhost = 'h'",
       ":6: host 'h' has node 'n0' in rack 'r0' and node 'n1' in rack 'r1'"},
      {node + "host = 'h'\n[[node]]\nname = 'n1'\naddress = 'a:2'\nrack = 'r0'",
       ":6: nodes 'n0' and 'n1' share the address 'a', but only 'n0' has a host"},
      {"\nencrpyt = false", ":2: unknown key 'encrpyt'"},
      {node + "encrypt = false", ":5: unknown key 'encrypt'"},
      {"encrypt = 'false'", ":1: 'encrypt' must be true or false"},
      {"orchestrator = 'http://a:1'", ":1: address 'http://a:1' is not"},
      {"version = 2", ":1: 'version' must be the number 1"},
      {"\n\nname = n0", ":3: "},
  };
  for (const auto& [text, expected] : test_cases) {
    const Result<Inventory> inventory = load_text(text);
    ASSERT_FALSE(inventory) << text;
    EXPECT_TRUE(inventory.error().message.contains("cluster.toml" + expected)) << inventory.error().message;
  }
}

TEST(GetHostName, DefaultsToTheHostOfAnAddressThatIdentifiesAMachine) {
  const std::pair<std::string, std::string> test_cases[] = {
      {"10.0.0.1:7400", "10.0.0.1"}, {"Storage1:7400", "storage1"}, {"[fd00::1]:7400", "fd00::1"},
      {"127.0.0.1:7400", "n0"},      {"localhost:7400", "n0"},      {"[::1]:7400", "n0"},
      {"unix:/run/n0", "n0"}};
  for (const auto& [address, expected] : test_cases) {
    EXPECT_EQ(get_host_name({"n0", address, "r0"}), expected);
    EXPECT_EQ(get_host_name({"n0", address, "r0", "h7"}), "h7");
  }
}

TEST_F(InventoryTest, SavingAnInvalidInventoryKeepsTheFile) {
  ASSERT_TRUE(save_inventory(root_, {.nodes = {{"n0", "a:1", "r0"}}}));
  EXPECT_FALSE(save_inventory(root_, {.nodes = {{"n0", "a:1", "r0"}, {"n0", "a:2", "r0"}}}));
  EXPECT_EQ(load_inventory(root_).value().nodes.size(), 1);
}

}  // namespace
}  // namespace fhv
