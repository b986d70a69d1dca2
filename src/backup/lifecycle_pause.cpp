#include "backup/lifecycle_pause.h"

#include "client/bucket_settings.h"
#include "volume/bucket/import_commands.h"
#include "volume/bucket/lifecycle_rules.h"

namespace fhv::backup {
namespace {

using namespace bucket;

// Yields nullopt for a bucket without rules, and an empty text while they run.
Task<Result<std::optional<std::string>>> fetch_pause(VolumeClient& root) {
  FHV_TRY_VALUE(co_return, reply, co_await run_operation(root, GetSettings{}));
  if (std::ranges::count(reply.settings, kLifecycleSetting, &Setting::name) == 0) co_return std::nullopt;
  const auto pause = std::ranges::find(reply.settings, kLifecyclePauseSetting, &Setting::name);
  co_return std::string(pause != reply.settings.end() ? pause->value.view() : "");
}

Task<Status> store_pause(VolumeClient& root, std::string_view value) {
  const PutSetting command{{std::string(kLifecyclePauseSetting), Bytes::copy_from(value)}};
  FHV_TRY(co_return, co_await run_operation(root, command));
  co_return co_await publish_settings(root);
}

}  // namespace

Task<Status> prepare_lifecycle_pause(VolumeClient& root, bool is_content_equal) {
  FHV_TRY_VALUE(co_return, pause, co_await fetch_pause(root));
  if (is_content_equal && pause && pause->empty()) co_return co_await store_pause(root, kInterruptionPause);
  if (!is_content_equal && pause == kInterruptionPause) co_return co_await store_pause(root, kImportPause);
  co_return Status();
}

Task<Status> resume_interrupted_rules(VolumeClient& root) {
  FHV_TRY_VALUE(co_return, pause, co_await fetch_pause(root));
  if (pause == kInterruptionPause) co_return co_await store_pause(root, "");
  co_return Status();
}

}  // namespace fhv::backup
