#include "gateway/nbd/disk_access.h"

#include "base/try.h"

namespace fhv::nbd {
namespace {

bool has_same_content(const block::DiskClient& disk, const block::DiskClient& other) {
  const auto get_id = [](const block::DiskClient& client) { return get_export_name(client).value_or(ExportName()).id; };
  // An owner of 0.4 reports no id.
  return disk.get_volume_id() == other.get_volume_id() &&
         (!get_id(disk) || !get_id(other) || get_id(disk) == get_id(other));
}

}  // namespace

// The successor belongs to the same writer, whose record therefore stays.
DiskAccess::Export::~Export() {
  if (is_replaced) std::ignore = start_writer_close(context, std::move(negotiation), /*is_closed=*/true);
}

Task<Status> DiskAccess::open_export() {
  while (!current_ || current_->has_failed_write) {
    const Future<Status> reopening = reopen_export();
    co_await reopening.wait_until(Instant::max());
    if (!reopening.get_value()) co_return reopening.get_value();
  }
  co_return Status();
}

Task<Status> DiskAccess::replace_export() {
  FHV_TRY_VALUE(co_return, name, parse_export_name(options_.export_name));
  FHV_TRY_VALUE(co_return, disk, co_await open_exported_disk(context_, name));
  if (current_ && !has_same_content(*disk, *current_->negotiation.disk))
    co_return make_error(ErrorCode::not_found, "disk '{}' was deleted or restored", name.path);
  if (const auto open_epoch = current_ ? current_->negotiation.disk->get_open_epoch() : options_.open_epoch)
    disk->inherit_fences(*open_epoch);
  auto next = std::make_shared<Export>(context_);
  FHV_TRY(co_return, co_await select_export(context_, stream_, options_.peer, options_.export_name, std::move(disk),
                                            next->negotiation));
  if (current_ ? next->negotiation.is_read_only != is_read_only()
               : next->negotiation.is_read_only && options_.requires_writing) {
    next->is_replaced = true;
    co_return make_error(ErrorCode::no_space,
                         "disk '{}' cannot record a writer; free space, or open it with --read-only", name.path);
  }
  if (current_) current_->is_replaced = true;
  current_ = std::move(next);
  co_return Status();
}

Future<Done> DiskAccess::close_export(bool is_closed) {
  scope_.cancel();
  const std::shared_ptr<Export> last = std::exchange(current_, nullptr);
  return last ? start_writer_close(context_, std::move(last->negotiation), is_closed) : Future<Done>::make_ready({});
}

Future<Status> DiskAccess::reopen_export() {
  if (!reopening_ || reopening_->is_ready()) reopening_ = start_task(scope_, replace_export());
  return *reopening_;
}

Task<> DiskAccess::follow_growth() {
  const Negotiation& negotiation = current_->negotiation;
  if (negotiation.is_for_deleted_volume || !negotiation.disk->has_grown()) co_return;
  const Future<Status> reopening = reopen_export();
  co_await reopening.wait_until(Instant::max());
}

Status DiskAccess::check_access(std::uint64_t offset, std::uint64_t length) const {
  if (current_->negotiation.is_for_deleted_volume) {
    return make_error(ErrorCode::not_found, "the export '{}' is not the content that this process opened",
                      options_.export_name);
  }
  const std::uint64_t size = get_size();
  if (offset <= size && length <= size - offset) return {};
  return make_error(ErrorCode::invalid_argument, "offset {} and length {} exceed the size {}", offset, length, size);
}

Task<Result<Bytes>> DiskAccess::read_range(std::uint64_t offset, std::uint64_t length) {
  if (!current_) FHV_TRY(co_return, co_await open_export());
  FHV_TRY(co_return, check_access(offset, length));
  const std::shared_ptr<Export> source = current_;
  co_return co_await source->negotiation.disk->read_range(offset, length);
}

Task<Result<std::vector<block::DiskRange>>> DiskAccess::find_tag(std::uint64_t offset, std::uint64_t length,
                                                                 block::WriteTag tag, std::uint64_t ignored_bits) {
  if (!current_) FHV_TRY(co_return, co_await open_export());
  const std::shared_ptr<Export> source = current_;
  co_return co_await source->negotiation.disk->find_tag(offset, length, tag, ignored_bits);
}

Task<Status> DiskAccess::modify_range(Modification modification) {
  if (!current_ || current_->has_failed_write) FHV_TRY(co_return, co_await open_export());
  if (is_read_only()) co_return make_error(ErrorCode::permission_denied, "the export is read-only");
  FHV_TRY(co_return, check_access(modification.offset, modification.length));
  const std::shared_ptr<Export> target = current_;
  const Status status = co_await execute_modification(*target->negotiation.disk, std::move(modification));
  // A fenced connection writes nothing more, and neither would its successor.
  if (!status && status.error().code != ErrorCode::fenced) target->has_failed_write = true;
  co_return status;
}

}  // namespace fhv::nbd
