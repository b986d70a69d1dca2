#include "cli/local/network.h"

#include <arpa/inet.h>
#include <net/if.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "cli/local/process.h"

namespace fhv {
namespace {

constexpr std::uint32_t kFirstAddress = 198U << 24 | 18U << 16;
constexpr std::uint32_t kSubnetSize = 1024;
constexpr std::uint32_t kSubnetCount = 128;
constexpr std::uint32_t kRouterOffset = 1, kHostOffset = 2, kFirstNodeOffset = 3;
// Each link is point-to-point, so all of them can use the same two addresses.
constexpr std::string_view kRouterMac = "02:66:68:76:00:01", kEndpointMac = "02:66:68:76:00:02";
constexpr std::uint64_t kFrameSize = 1514;
const std::filesystem::path kNamespaceDirectory = "/run/netns";

ProgramCall make_batch(const std::string& program, std::string commands, std::string network_namespace = {}) {
  return {{program, "-batch", "-"}, std::move(network_namespace), std::move(commands)};
}

bool has_namespace(const std::string& name) { return std::filesystem::exists(kNamespaceDirectory / name); }

std::uint64_t get_bytes_per_millisecond(std::uint64_t bits_per_second) { return bits_per_second / 8 / 1000; }

// The kernel forwards up to this many bytes of one flow as a unit, and charges each frame in it with its headers. One
// millisecond's worth saves CPU without adding more than that to a queue's delay.
std::uint64_t get_offload_size(std::uint64_t bits_per_second) {
  return std::clamp<std::uint64_t>(get_bytes_per_millisecond(bits_per_second), 2 * kFrameSize, 64 * kKiB);
}

// 25 ms, like a switch port's buffer.
std::uint64_t get_queue_size(std::uint64_t bits_per_second) {
  return std::clamp(25 * get_bytes_per_millisecond(bits_per_second), 16 * kFrameSize, kGiB);
}

// The bucket holds 2 ms of tokens, which covers timer latency. A FIFO replaces the previous qdisc first: a tbf that is
// changed in place keeps its queue, which a packet larger than the new bucket then blocks permanently.
std::string format_queue_command(const std::string& device, std::uint64_t bits_per_second) {
  const std::uint64_t millisecond = get_bytes_per_millisecond(bits_per_second);
  return fmt::format(
      "qdisc replace dev {0} root handle 9: pfifo\n"
      "qdisc replace dev {0} root handle 1: tbf rate {1}bit burst {2} limit {3}\n",
      device, bits_per_second, std::clamp(2 * millisecond, 3 * kFrameSize, kGiB), get_queue_size(bits_per_second));
}

// Behind the bucket, transfers (DSCP CS1) have a queue of their own, with an eighth of the weight of all other traffic.
// The classes limit no rate.
std::string format_host_queue_commands(std::uint64_t bits_per_second) {
  constexpr std::string_view kClassLimits = "htb rate 1tbit burst 100m cburst 100m";
  const std::uint64_t quantum = get_offload_size(bits_per_second);
  return format_queue_command("eth0", bits_per_second) +
         fmt::format(
             "qdisc add dev eth0 parent 1:1 handle 2: htb default 1\n"
             "class add dev eth0 parent 2: classid 2:1 {0} quantum {1}\n"
             "class add dev eth0 parent 2: classid 2:2 {0} quantum {2}\n"
             "qdisc add dev eth0 parent 2:1 bfifo limit {3}\n"
             "qdisc add dev eth0 parent 2:2 bfifo limit 64m\n"
             "filter add dev eth0 parent 2: protocol ip u32 match ip dsfield 0x20 0xfc flowid 2:2\n",
             kClassLimits, 8 * quantum, quantum, get_queue_size(bits_per_second));
}

std::string format_up_commands(const std::string& device) {
  return fmt::format("link set {0} addrgenmode none\nlink set {0} up\n", device);
}

// A client that already sends to `address` can have caused an incomplete entry, on which `add` would fail.
std::string format_neighbour_command(const std::string& address, std::string_view mac, const std::string& device) {
  return fmt::format("neighbour replace {} lladdr {} dev {} nud permanent\n", address, mac, device);
}

std::string format_router_port_commands(const std::string& device, const std::string& endpoint_address) {
  return format_up_commands(device) + fmt::format("route add {}/32 dev {}\n", endpoint_address, device) +
         format_neighbour_command(endpoint_address, kEndpointMac, device);
}

std::string get_router_port(std::size_t index) { return fmt::format("port{}", index); }

// True if a route of this machine, other than a default route, covers part of the subnet.
bool overlaps_route(std::uint32_t subnet_address) {
  std::ifstream routes("/proc/net/route");
  for (std::string line; std::getline(routes, line);) {
    std::string skipped;
    std::uint32_t destination = 0;
    std::uint32_t mask = 0;
    std::istringstream(line) >> std::hex >> skipped >> destination >> skipped >> skipped >> skipped >> skipped >>
        skipped >> mask;
    const bool is_default = ntohl(mask) <= 1U << 31;  // A VPN replaces the default route with two /1 routes.
    if (!is_default && ((ntohl(destination) ^ subnet_address) & ntohl(mask) & ~(kSubnetSize - 1)) == 0) return true;
  }
  return false;
}

}  // namespace

std::string ThrottledNetwork::get_address(std::uint32_t offset) const {
  const std::uint32_t address = kFirstAddress + subnet_index_ % kSubnetCount * kSubnetSize + offset;
  return fmt::format("{}.{}.{}.{}", address >> 24, address >> 16 & 0xff, address >> 8 & 0xff, address & 0xff);
}

std::string ThrottledNetwork::get_node_host(std::size_t index) const { return get_address(kFirstNodeOffset + index); }

std::string ThrottledNetwork::get_node_namespace(std::size_t index) const {
  return fmt::format("{}n{}", get_namespace_prefix(), index);
}

Status ThrottledNetwork::check_privileges() {
  if (geteuid() == 0) return {};
  return make_error(ErrorCode::io_error, "--link-rate needs root to create network namespaces, but the user id is {}",
                    geteuid());
}

Status ThrottledNetwork::create(const std::vector<Link>& links) {
  if (Status allowed = check_privileges(); !allowed) return allowed;
  if (!has_namespace(get_router_namespace())) {
    if (Status created = create_router(links.front().bits_per_second); !created) {
      std::ignore = remove();
      return created;
    }
  }
  std::vector<Link> missing = links;
  std::erase_if(missing, [this](const Link& link) { return has_namespace(get_node_namespace(link.index)); });
  if (missing.empty()) return {};
  if (Status created = create_links(missing); !created) return created;
  return set_rates(missing);
}

Status ThrottledNetwork::create_router(std::uint64_t bits_per_second) {
  const std::string router = get_router_namespace();
  const std::string device = get_host_device();
  const std::string link_commands =
      fmt::format("netns add {}\nlink add {} address {} gso_max_size {} type veth peer name host address {} netns {}\n",
                  router, device, kEndpointMac, get_offload_size(bits_per_second), kRouterMac, router);
  if (Status created = run_programs({make_batch("ip", link_commands + format_up_commands(device))}); !created) {
    return created;
  }
  if (Status claimed = claim_subnet(); !claimed) return claimed;
  return run_programs({
      make_batch("ip", fmt::format("address add {}/32 dev {}\n", get_address(kHostOffset), device) +
                           format_neighbour_command(get_address(kRouterOffset), kRouterMac, device)),
      make_batch("ip",
                 fmt::format("link set lo up\naddress add {}/32 dev lo\n", get_address(kRouterOffset)) +
                     format_router_port_commands("host", get_address(kHostOffset)),
                 router),
      {.arguments = {"tee", "/proc/sys/net/ipv4/ip_forward"}, .network_namespace = router, .input = "1"},
  });
}

// Adding a route that exists fails, so two clusters that start at the same time get different subnets.
Status ThrottledNetwork::claim_subnet() {
  Status claimed = make_error(ErrorCode::io_error, "every /22 subnet of 198.18.0.0/15 is already routed");
  for (std::uint32_t attempt = 0; attempt < kSubnetCount; ++attempt, ++subnet_index_) {
    subnet_index_ %= kSubnetCount;
    if (overlaps_route(kFirstAddress + subnet_index_ * kSubnetSize)) continue;
    claimed = run_programs({make_batch("ip", fmt::format("route add {}/22 via {} dev {} onlink\n", get_address(0),
                                                         get_address(kRouterOffset), get_host_device()))});
    if (claimed) break;
  }
  return claimed;
}

Status ThrottledNetwork::create_links(const std::vector<Link>& links) const {
  const std::string gateway = get_address(kRouterOffset);
  std::string namespace_commands;
  std::string router_commands;
  std::vector<ProgramCall> node_calls;
  for (const Link& link : links) {
    const std::string name = get_node_namespace(link.index);
    const std::string port = get_router_port(link.index);
    namespace_commands += fmt::format("netns add {}\n", name);
    router_commands +=
        fmt::format("link add {} address {} type veth peer name eth0 address {} gso_max_size {} netns {}\n", port,
                    kRouterMac, kEndpointMac, get_offload_size(link.bits_per_second), name);
    router_commands += format_router_port_commands(port, get_node_host(link.index));
    node_calls.push_back(
        make_batch("ip",
                   "link set lo up\n" + format_up_commands("eth0") +
                       fmt::format("address add {}/32 dev eth0\nroute add default via {} dev eth0 onlink\n",
                                   get_node_host(link.index), gateway) +
                       format_neighbour_command(gateway, kRouterMac, "eth0"),
                   name));
  }
  Status created = run_programs({make_batch("ip", namespace_commands)});
  if (created) created = run_programs({make_batch("ip", router_commands, get_router_namespace())});
  if (created) created = run_programs(node_calls);
  return created;
}

Status ThrottledNetwork::set_rates(const std::vector<Link>& links) const {
  std::string router_commands;
  std::vector<ProgramCall> calls;
  for (const Link& link : links) {
    const std::string name = get_node_namespace(link.index);
    if (!has_namespace(name)) continue;
    router_commands += format_queue_command(get_router_port(link.index), link.bits_per_second);
    calls.push_back(make_batch("tc", format_host_queue_commands(link.bits_per_second), name));
  }
  if (!calls.empty()) calls.push_back(make_batch("tc", router_commands, get_router_namespace()));
  return run_programs(calls);
}

Status ThrottledNetwork::remove() const {
  // The kernel destroys a namespace in the background, so the host's link, with its route, is deleted explicitly.
  std::string commands;
  if (if_nametoindex(get_host_device().c_str()) != 0) commands = fmt::format("link delete {}\n", get_host_device());
  std::error_code absent;
  for (const auto& entry : std::filesystem::directory_iterator(kNamespaceDirectory, absent)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(get_namespace_prefix())) commands += fmt::format("netns delete {}\n", name);
  }
  if (commands.empty()) return {};
  return run_programs({{.arguments = {"ip", "-force", "-batch", "-"}, .input = commands}});
}

}  // namespace fhv
