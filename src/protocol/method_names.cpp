#include "protocol/method_names.h"

#include <array>

#include "protocol/methods.h"
#include "rpc/node_directory.h"
#include "rpc/published_inventory.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxMethodCount = 256;
constexpr std::string_view kUnknownName = "unknown";

// GCC and Clang print the template argument as "Method::io", or as "(Method)200" if no enumerator has its value.
template <Method kMethod>
constexpr std::string_view get_enumerator_name() {
  constexpr std::string_view kScope = "Method::";
  const std::string_view signature = __PRETTY_FUNCTION__;
  const std::size_t position = signature.rfind(kScope);
  if (position == std::string_view::npos) return kUnknownName;
  const std::string_view suffix = signature.substr(position + kScope.size());
  return suffix.substr(0, suffix.find_first_of(";]"));
}

template <std::size_t... kValues>
constexpr auto list_enumerator_names(std::index_sequence<kValues...>) {
  return std::array{get_enumerator_name<static_cast<Method>(kValues)>()...};
}

constexpr auto kMethodNames = list_enumerator_names(std::make_index_sequence<kMaxMethodCount>());
static_assert(kMethodNames[std::to_underlying(Method::io)] == "io" && kMethodNames.back() == kUnknownName);

}  // namespace

std::string_view get_method_name(std::uint16_t method) {
  if (method == FindNodeRequest::kMethod) return "find_node";
  if (method == ListNodesRequest::kMethod) return "list_nodes";
  if (method == FetchInventoryRequest::kMethod) return "fetch_inventory";
  return method < kMethodNames.size() ? kMethodNames.at(method) : kUnknownName;
}

}  // namespace fhv
