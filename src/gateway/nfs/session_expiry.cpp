#include "gateway/nfs/session_expiry.h"

#include "client/file_client.h"

namespace fhv::file {

void SessionExpiry::start_expiry(VolumeId volume) {
  if (active_volumes_.insert(volume).second) scope_.spawn(run_expiry(volume));
}

Task<> SessionExpiry::run_expiry(VolumeId volume) {
  const Result<std::shared_ptr<VolumeClient>> opened = co_await client_.open_volume_by_id(volume);
  ExpireSessions command;
  std::optional<std::uint64_t> last_renewal;
  while (opened) {
    co_await sleep_for(command.first_orphan == 0 ? kMaxRenewalIntervalMs * 1ms : 20ms);
    const auto reply = co_await FileClient(*opened).execute({}, command);
    command.first_orphan = reply ? reply->next_orphan : 0;
    if (!reply && (reply.error() == kRefused || reply.error() == kOutcomeUnknown)) continue;
    if (!reply || reply->is_finished || reply->last_renewal != last_renewal.value_or(reply->last_renewal)) break;
    last_renewal = reply->last_renewal;
  }
  active_volumes_.erase(volume);
}

}  // namespace fhv::file
