#include "store/extent_cursor.h"

namespace fhv::store {

PageCursor::PageCursor(Table& table, const ExtentCache* cache, CopyId copy, ByteAddress start,
                       std::optional<StampFilter> filter)
    : table_(table), copy_(copy), filter_(filter), end_(start) {
  if (cache != nullptr) {
    next_cached_ = cache->get_pages().upper_bound({copy, start});
    cached_end_ = cache->get_pages().end();
  }
  advance();
}

void PageCursor::advance() {
  const bool has_cached = next_cached_ != cached_end_ && next_cached_->key.copy == copy_;
  const ByteAddress table_limit = has_cached ? next_cached_->start : kAddressLimit;
  if (cursor_) {
    cursor_->advance();
  } else if (end_ < table_limit) {
    cursor_.emplace(table_, make_page_bound(copy_, end_), make_page_bound(copy_, table_limit), filter_);
  }
  if (cursor_ && cursor_->is_valid()) {
    decoded_.clear();
    if (!filter_ || get_stamp(cursor_->get_value()) > filter_->after) {
      Status status = decode_page(cursor_->get_key(), cursor_->get_value(), decoded_);
      if (!status) table_.report_error(std::move(status.error()));
    }
    extents_ = decoded_;
    end_ = get_page_end(cursor_->get_key());
    is_valid_ = !table_.has_error();
    return;
  }
  cursor_.reset();
  is_valid_ = has_cached && !table_.has_error();
  if (!is_valid_) return;
  extents_ = next_cached_->extents;
  end_ = next_cached_++->key.end;
}

}  // namespace fhv::store
