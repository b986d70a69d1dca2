#pragma once

#include <set>

#include "rpc/transport.h"

namespace fhv {

// A caller whose cluster.toml lacks `omitted_names`, and that never discovers them. It can still call them by name.
class PartialInventory final : public Transport {
 public:
  PartialInventory(Transport& transport, std::set<std::string> omitted_names)
      : transport_(transport), omitted_names_(std::move(omitted_names)) {}

  Future<Result<Bytes>> start_call(const std::string& node_name, std::uint16_t method, ByteChain body,
                                   CallOptions options) override {
    return transport_.start_call(node_name, method, std::move(body), options);
  }
  void disconnect(const std::string& node_name) override { transport_.disconnect(node_name); }
  std::vector<NodeEntry> list_nodes() override {
    std::vector<NodeEntry> entries = transport_.list_nodes();
    std::erase_if(entries, [&](const NodeEntry& entry) { return omitted_names_.contains(entry.name); });
    return entries;
  }

 private:
  Transport& transport_;
  std::set<std::string> omitted_names_;
};

}  // namespace fhv
