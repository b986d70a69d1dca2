#include "backup/transfer.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <future>

#include "base/try.h"
#include "io/event_loop.h"
#include "rpc/cluster.h"

namespace fhv::backup {
namespace {

// Outlasts a move or a failover.
constexpr Duration kRetryTimeout = 60s;
constexpr Duration kPollInterval = 5ms;

void ignore_progress(std::uint64_t /*offset*/, std::uint64_t /*size_bytes*/) {}

// The importer's thread reports its lock, and the caller's thread answers.
struct LockHandshake {
  std::atomic<bool> is_requested = false;
  std::atomic<bool> is_answered = false;
  Status answer;
};

Task<Status> request_confirmation(LockHandshake& handshake) {
  handshake.is_requested = true;
  while (!handshake.is_answered.exchange(false)) co_await sleep_for(kPollInterval);
  co_return handshake.answer;
}

// Both functions close `descriptor`, which ends the other side.

Status run_export(const std::filesystem::path& directory, const snapshot::SnapshotPath& path,
                  const std::string& base_name, UniqueDescriptor descriptor) {
  EventLoop loop;
  FHV_TRY_VALUE(return, transport, open_transport(directory));
  const std::unique_ptr<Client> client = create_client(*transport, {kRetryTimeout, nullptr, /*is_background=*/true});
  return loop.run(export_snapshot(*client, path, base_name, descriptor.get(), ignore_progress));
}

Status run_import(const std::filesystem::path& directory, const std::string& name, StreamImporter import,
                  const ImportOptions& options, UniqueDescriptor descriptor) {
  EventLoop loop;
  FHV_TRY_VALUE(return, transport, open_transport(directory));
  StreamInput input(descriptor.get(), ignore_progress);
  FHV_TRY(return, loop.run(import(*transport, input, {{.name = name}}, options)));
  return {};
}

}  // namespace

Task<Status> transfer_snapshot(std::filesystem::path source_directory, std::filesystem::path standby_directory,
                               StreamImporter import, bool bypasses_governance, SnapshotTransfer transfer) {
  int descriptors[2];
  if (::pipe2(descriptors, O_CLOEXEC) != 0) co_return make_system_error(errno, "create a pipe");
  LockHandshake handshake;
  const ImportOptions options{.initiator = "backup run",
                              .bypasses_governance = bypasses_governance,
                              .lock_observer = [&] { return request_confirmation(handshake); }};
  std::future<Status> importer = std::async(std::launch::async, run_import, standby_directory, transfer.standby_name,
                                            import, options, UniqueDescriptor(descriptors[0]));
  std::future<Status> exporter = std::async(std::launch::async, run_export, source_directory, transfer.path,
                                            transfer.base_name, UniqueDescriptor(descriptors[1]));
  while (importer.wait_for(0s) != std::future_status::ready || exporter.wait_for(0s) != std::future_status::ready) {
    if (handshake.is_requested.exchange(false)) {
      handshake.answer = co_await transfer.confirm_lock();
      handshake.is_answered = true;
    }
    co_await sleep_for(kPollInterval);
  }
  const Status imported = importer.get(), exported = exporter.get();
  if (imported) co_return imported;
  // A failed export truncates the stream, and a failed import breaks the pipe.
  if (!exported && imported.error().code == ErrorCode::corrupt) {
    const ErrorCode code = is_outcome_unknown(exported.error().code) ? ErrorCode::unreachable : exported.error().code;
    co_return make_error(code, "export from the source: {}", exported.error().message);
  }
  co_return make_error(imported.error().code, "import into the standby: {}", imported.error().message);
}

}  // namespace fhv::backup
