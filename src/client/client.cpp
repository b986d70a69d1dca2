#include "client/client.h"

#include "client/routed_volume.h"

namespace fhv {
namespace {

class CachingClient final : public Client {
 public:
  CachingClient(Transport& transport, ClientOptions options) : context_{transport}, options_(options) {}

  Task<Result<std::shared_ptr<VolumeClient>>> open_volume(std::string name) override {
    if (auto cached = find_cached_volume(name)) co_return cached;
    Result<VolumeStatus> status = co_await context_.locator.locate_volume(name);
    // Either a concurrent call finished first, or access was denied. A credential for a later volume of the name cannot
    // read the cached volume's deletion record.
    if (auto cached = find_live_handle(name)) {
      const bool has_other_id = status && status->configuration.volume != cached->get_configuration().volume;
      if (!cached->is_access_denied() || !has_other_id) co_return cached;
    }
    if (!status) co_return std::unexpected(std::move(status.error()));
    co_return handles_[name] = std::make_shared<RoutedVolume>(context_, options_, status->configuration);
  }

  std::shared_ptr<VolumeClient> find_cached_volume(const std::string& name) override {
    std::shared_ptr<RoutedVolume> cached = find_live_handle(name);
    return cached && !cached->is_access_denied() ? std::move(cached) : nullptr;
  }

  Task<Result<std::shared_ptr<VolumeClient>>> open_volume_by_id(VolumeId volume) override {
    if (!handles_by_id_.contains(volume)) {
      Result<VolumeStatus> status = co_await context_.locator.locate_volume({}, volume);
      if (!status) co_return std::unexpected(std::move(status.error()));
      handles_by_id_.emplace(volume, std::make_shared<RoutedVolume>(context_, options_, status->configuration));
    }
    co_return handles_by_id_.at(volume);
  }

  Duration get_retry_timeout() const override { return options_.retry_timeout; }

 private:
  std::shared_ptr<RoutedVolume> find_live_handle(const std::string& name) {
    const auto entry = handles_.find(name);
    if (entry == handles_.end()) return nullptr;
    const Configuration& configuration = entry->second->get_configuration();
    if (!configuration.is_deleted && configuration.properties.name == name) return entry->second;
    handles_.erase(entry);
    return nullptr;
  }

  RoutingContext context_;
  const ClientOptions options_;
  std::map<std::string, std::shared_ptr<RoutedVolume>> handles_;
  std::map<VolumeId, std::shared_ptr<VolumeClient>> handles_by_id_;
};

}  // namespace

std::unique_ptr<Client> create_client(Transport& transport, ClientOptions options) {
  return std::make_unique<CachingClient>(transport, options);
}

std::unique_ptr<Client> create_gateway_client(Transport& transport, ClientOptions options) {
  options.shared_positions = &SharedPositions::get_process_instance();
  return create_client(transport, options);
}

bool is_retryable(const Error& error) {
  switch (error.code) {
    case ErrorCode::unknown:
    case ErrorCode::timeout:
    case ErrorCode::unreachable:
    case ErrorCode::wrong_node:
    case ErrorCode::stale_generation:
    case ErrorCode::wrong_state:
    case ErrorCode::busy:
    case ErrorCode::conflict:
      return true;
    default:
      return false;
  }
}

}  // namespace fhv
