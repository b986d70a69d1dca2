#include "gateway/s3/version_checker.h"

namespace fhv::s3 {

Task<Result<bool>> VersionChecker::check_version(std::shared_ptr<VolumeClient> volume, Requester requester,
                                                 bucket::CheckVersions::Object object) {
  std::shared_ptr<Batch>& unsent = unsent_batches_[{volume.get(), requester}];
  if (!unsent || unsent->command.objects.size() == bucket::kMaxCheckCount) {
    unsent = std::make_shared<Batch>();
    scope_.spawn(send_batch(std::move(volume), requester, unsent));
  }
  const std::shared_ptr<Batch> batch = unsent;
  const std::size_t index = batch->command.objects.size();
  batch->command.objects.push_back(std::move(object));
  co_await batch->answered.wait();
  if (!batch->result) co_return std::unexpected(batch->result.error());
  const std::vector<std::uint8_t>& is_current = batch->result->reply.is_current;
  co_return index < is_current.size() && is_current[index] != 0;
}

Task<> VersionChecker::send_batch(std::shared_ptr<VolumeClient> volume, Requester requester,
                                  std::shared_ptr<Batch> batch) {
  co_await defer_until_idle();
  const auto unsent = unsent_batches_.find({volume.get(), requester});
  if (unsent != unsent_batches_.end() && unsent->second == batch) unsent_batches_.erase(unsent);
  batch->result = co_await bucket::execute_operation(*volume, std::move(batch->command), {}, requester.key, nullptr,
                                                     requester.settings_epoch);
  batch->answered.notify_all();
}

}  // namespace fhv::s3
