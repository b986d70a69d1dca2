#include "http/certificate_files.h"

#include "base/log.h"
#include "base/try.h"

namespace fhv {
namespace {

constexpr Duration kCheckInterval = 1s;

}  // namespace

Status CertificateFiles::load_context() {
  if (key_file_.empty()) return {};
  const WriteTimes write_times = read_write_times();
  FHV_TRY_VALUE(return, context, load_tls_server_context(certificate_file_, key_file_));
  context_ = std::move(context);
  loaded_times_ = write_times;
  return {};
}

TlsContext CertificateFiles::get_context() {
  if (!context_ || get_time() < next_check_time_) return context_;
  next_check_time_ = get_time() + kCheckInterval;
  const WriteTimes write_times = read_write_times();
  if (write_times == loaded_times_) return context_;
  if (const Status loaded = load_context(); loaded) {
    log_message(LogLevel::info, "loaded the changed certificate '{}'", certificate_file_.string());
  } else if (std::exchange(reported_times_, write_times) != write_times) {
    log_message(LogLevel::warning, "keeping the previous certificate: {}", loaded.error().message);
  }
  return context_;
}

CertificateFiles::WriteTimes CertificateFiles::read_write_times() const {
  std::error_code error;  // A missing file has the minimum time, and loading it reports the cause.
  return {std::filesystem::last_write_time(certificate_file_, error),
          std::filesystem::last_write_time(key_file_, error)};
}

}  // namespace fhv
