#include "client/caller_connection.h"

namespace fhv {

void CallerConnection::offer_base(VolumeId volume, const Base& known) {
  auto& [valid, offers] = bases_[volume];
  const std::uint64_t acknowledged_size = offers.empty() ? 0 : get_acknowledged_size();
  for (; !offers.empty() && offers.front().written_size < acknowledged_size; offers.erase(offers.begin()))
    valid.advance_to(offers.front().base);
  if (!is_open()) return;
  const std::optional<std::uint64_t> written_size = get_written_size();
  if (!written_size) return valid.advance_to(known);
  if (offers.size() > 1) offers.pop_back();
  offers.push_back({known, *written_size});
}

}  // namespace fhv
