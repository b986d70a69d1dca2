#include "gateway/vhost/disk_access.h"

#include "base/try.h"

namespace fhv::vhost {
namespace {

bool has_same_content(const block::DiskClient& disk, const block::DiskClient& other) {
  const auto get_id = [](const block::DiskClient& client) {
    return nbd::get_export_name(client).value_or(nbd::ExportName()).id;
  };
  // An owner of 0.4 reports no id.
  return disk.get_volume_id() == other.get_volume_id() &&
         (!get_id(disk) || !get_id(other) || get_id(disk) == get_id(other));
}

}  // namespace

// The successor belongs to the same writer, whose record therefore stays.
DiskAccess::Export::~Export() {
  if (is_replaced) std::ignore = nbd::start_writer_close(context, std::move(negotiation), /*is_closed=*/true);
}

Task<Status> DiskAccess::open_export() {
  FHV_TRY_VALUE(co_return, name, nbd::parse_export_name(export_name_));
  FHV_TRY_VALUE(co_return, disk, co_await nbd::open_exported_disk(context_, name));
  if (current_ && !has_same_content(*disk, *current_->negotiation.disk))
    co_return make_error(ErrorCode::not_found, "disk '{}' was deleted or restored", name.path);
  if (current_) disk->inherit_fences(current_->negotiation.disk->get_open_epoch());
  FHV_TRY_VALUE(co_return, peer, nbd::identify_peer(stream_));
  auto next = std::make_shared<Export>(context_);
  FHV_TRY(co_return, co_await nbd::select_export(context_, stream_, std::move(peer), export_name_, std::move(disk),
                                                 next->negotiation));
  if (current_ && next->negotiation.is_read_only != is_read_only()) {
    next->is_replaced = true;
    co_return make_error(ErrorCode::no_space, "disk '{}' cannot record its writer", name.path);
  }
  if (current_) current_->is_replaced = true;
  current_ = std::move(next);
  co_return Status();
}

void DiskAccess::close_export(bool is_closed) {
  scope_.cancel();
  std::ignore = nbd::start_writer_close(context_, std::move(current_->negotiation), is_closed);
  current_.reset();
}

Future<Status> DiskAccess::reopen_export() {
  if (!reopening_ || reopening_->is_ready()) reopening_ = start_task(scope_, open_export());
  return *reopening_;
}

Task<> DiskAccess::follow_growth() {
  const nbd::Negotiation& negotiation = current_->negotiation;
  if (negotiation.is_for_deleted_volume || !negotiation.disk->has_grown()) co_return;
  std::ignore = co_await reopen_export();
}

Status DiskAccess::check_access(const Export& source, std::uint64_t offset, std::uint64_t length) const {
  if (source.negotiation.is_for_deleted_volume)
    return make_error(ErrorCode::not_found, "the export '{}' that this process opened was deleted", export_name_);
  const std::uint64_t size = source.negotiation.disk->get_description().size_bytes;
  if (offset <= size && length <= size - offset) return {};
  return make_error(ErrorCode::invalid_argument, "offset {} and length {} exceed the size {}", offset, length, size);
}

Task<Result<Bytes>> DiskAccess::read_range(std::uint64_t offset, std::uint64_t length) {
  const std::shared_ptr<Export> source = current_;
  FHV_TRY(co_return, check_access(*source, offset, length));
  co_return co_await source->negotiation.disk->read_range(offset, length);
}

Task<Status> DiskAccess::modify_range(std::uint64_t offset, std::uint64_t length, std::optional<Bytes> data) {
  if (is_read_only()) co_return make_error(ErrorCode::permission_denied, "the export is read-only");
  while (current_->has_failed_write) {
    const Future<Status> reopening = reopen_export();
    co_await reopening.wait_until(Instant::max());
    if (!reopening.get_value()) co_return reopening.get_value();
  }
  const std::shared_ptr<Export> target = current_;
  FHV_TRY(co_return, check_access(*target, offset, length));
  block::DiskClient& disk = *target->negotiation.disk;
  const Status status = co_await (data ? disk.write_range(offset, std::move(*data)) : disk.zero_range(offset, length));
  // A fenced connection writes nothing more, and neither would its successor.
  if (!status && status.error().code != ErrorCode::fenced) target->has_failed_write = true;
  co_return status;
}

}  // namespace fhv::vhost
