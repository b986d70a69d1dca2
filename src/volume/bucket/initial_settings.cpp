#include "volume/bucket/initial_settings.h"

#include "base/codec.h"
#include "volume/bucket/records.h"

namespace fhv::bucket {

ChangeBatch make_initial_records(std::vector<Setting> settings) {
  constexpr SettingsEpoch kEpoch{1, kInitialSequence};
  const StateRecord state{.counted_generation = 0,
                          .movable_bytes = 0,
                          .settings_epoch = kEpoch,
                          .features = FeatureState{.named_settings_epoch = kEpoch}};
  std::ranges::sort(settings, {}, &Setting::name);
  ChangeBatch batch;
  for (auto& [name, value] : settings)
    batch.changes.push_back({kInitialSequence, {.key = make_key(Table::settings, name), .data = std::move(value)}});
  batch.changes.push_back({kInitialSequence, {.key = make_key(Table::state), .data = encode(state)}});
  return batch;
}

}  // namespace fhv::bucket
