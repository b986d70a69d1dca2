#include "gateway/vhost/server.h"

#include <fstream>
#include <map>

#include "base/log.h"
#include "base/try.h"
#include "gateway/vhost/device.h"

namespace fhv::vhost {
namespace {

constexpr Duration kDirectoryPollInterval = 250ms;

using NameSource = std::function<std::string()>;

Task<> accept_front_ends(nbd::ConnectionWorkers& workers, std::unique_ptr<Listener> listener, NameSource get_name) {
  while (true) {
    const std::unique_ptr<Stream> accepted = co_await listener->accept_stream();
    workers.submit_connection(*accepted, [name = get_name()](nbd::SessionContext& context, Stream& stream) {
      return serve_device(context, stream, name);
    });
  }
}

// The file is read at each connection, so a writer may create it first and fill it afterwards.
std::string read_export_name(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string name;
  if (file >> name) return name;
  return file.eof() ? path.stem() : "";  // An unreadable file opens nothing.
}

// Keeps one listener for each export file. Removing a file ends no connection.
class ExportDirectory {
 public:
  ExportDirectory(nbd::ConnectionWorkers& workers, std::filesystem::path path)
      : workers_(workers), path_(std::move(path)) {}

  Status update_listeners() {
    std::error_code error;
    std::map<std::filesystem::path, std::unique_ptr<TaskScope>> listeners;
    for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end; entry.increment(error)) {
      if (entry->path().extension() == ".export") listeners[entry->path()];
    }
    if (error) return make_system_error(error.value(), "list " + path_.string());
    for (auto& [file, scope] : listeners) {
      const auto previous = listeners_.find(file);
      if (previous != listeners_.end()) scope = std::move(previous->second);
      if (scope) continue;
      Result<std::unique_ptr<Listener>> listener =
          open_listener("unix:" + std::filesystem::path(file).replace_extension(".sock").string());
      if (listener) {
        scope = std::make_unique<TaskScope>();
        scope->spawn(accept_front_ends(workers_, std::move(*listener), std::bind_front(read_export_name, file)));
      } else if (previous == listeners_.end()) {
        log_message(LogLevel::warning, "{}", listener.error().message);
      }
    }
    listeners_ = std::move(listeners);
    return {};
  }

 private:
  nbd::ConnectionWorkers& workers_;
  const std::filesystem::path path_;
  std::map<std::filesystem::path, std::unique_ptr<TaskScope>> listeners_;  // Null while a socket cannot be opened.
};

Task<Status> listen_for_front_ends(const ServerOptions& options, nbd::ConnectionWorkers& workers,
                                   const std::function<void()>& report_start) {
  FHV_TRY_VALUE(co_return, metrics_server, options.start_metrics_server());
  if (!options.export_name.empty()) {
    FHV_TRY_VALUE(co_return, listener, open_listener("unix:" + options.path.string()));
    report_start();
    co_await accept_front_ends(workers, std::move(listener), [&] { return options.export_name; });
  }
  ExportDirectory directory(workers, options.path);
  FHV_TRY(co_return, directory.update_listeners());
  report_start();
  for (bool had_succeeded = true;;) {
    co_await sleep_for(kDirectoryPollInterval);
    const Status status = directory.update_listeners();
    if (std::exchange(had_succeeded, status.has_value()) && !status)
      log_message(LogLevel::warning, "{}", status.error().message);
  }
}

}  // namespace

Status run_server(const ServerOptions& options, const std::function<void()>& report_start) {
  nbd::ConnectionWorkers workers(options.workers);
  return workers.run_with_listener([&] { return listen_for_front_ends(options, workers, report_start); });
}

}  // namespace fhv::vhost
