#include "orchestrator/sender_balance.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>
#include <vector>

namespace fhv {

// Coordinate descent on the sum of the squared loads. Its minimum also minimizes the highest load.
std::vector<double> balance_senders(std::span<Transfer> transfers) {
  constexpr int kPassCount = 64;
  struct Split {
    double* source_load;
    double* other_load;
    double source_bytes;
  };
  std::map<const Host*, double> loads;
  std::vector<Split> splits;
  for (const Transfer& transfer : transfers) {
    const auto byte_count = static_cast<double>(transfer.byte_count);
    const Split& split = splits.emplace_back(Split{&loads[transfer.source_host], &loads[transfer.other_host],
                                                   byte_count * transfer.source_share_permille / 1000});
    *split.source_load += split.source_bytes;
    *split.other_load += byte_count - split.source_bytes;
  }
  for (int pass = 0; pass < kPassCount; ++pass) {
    for (std::size_t index = 0; index < splits.size(); ++index) {
      Transfer& transfer = transfers[index];
      if (transfer.is_fixed || transfer.byte_count == 0) continue;
      Split& split = splits[index];
      const auto byte_count = static_cast<double>(transfer.byte_count);
      const double change = std::clamp((*split.other_load - *split.source_load) / 2, -split.source_bytes,
                                       byte_count - split.source_bytes);
      split.source_bytes += change;
      *split.source_load += change;
      *split.other_load -= change;
      transfer.source_share_permille = static_cast<std::uint32_t>(std::lround(1000 * split.source_bytes / byte_count));
    }
  }
  const auto values = std::views::values(loads);
  return {values.begin(), values.end()};
}

}  // namespace fhv
