#include "base/size_format.h"

#include <fmt/format.h>

#include "base/bytes.h"

namespace fhv {

std::string format_size(std::uint64_t byte_count) {
  if (byte_count < kKiB) return fmt::format("{} B", byte_count);
  std::string_view prefixes = "KMGTPE";
  double value = static_cast<double>(byte_count) / kKiB;
  for (; value >= kKiB; value /= kKiB) prefixes.remove_prefix(1);
  return fmt::format("{:.1f} {}iB", value, prefixes.front());
}

}  // namespace fhv
