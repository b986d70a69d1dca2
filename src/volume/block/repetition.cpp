#include "volume/block/repetition.h"

#include <algorithm>

#include "base/codec.h"
#include "base/try.h"
#include "volume/request_records.h"

namespace fhv::block {
namespace {

constexpr std::string_view kLastWriterKey = "last_writer";
constexpr std::size_t kTagSearchPageSize = 1024;

// It is stored only when the writer changes. All writers without an id count as one.
struct LastWriter {
  WriterId writer;
  Sequence first_sequence = 0;           // Every modification from this one on is that writer's.
  Sequence previous_first_sequence = 0;  // The same for the writer before it, up to `first_sequence`.
};

Result<LastWriter> load_last_writer(Transaction& transaction) {
  const std::optional<Bytes> value = transaction.get_value(kLastWriterKey);
  return value ? decode<LastWriter>(*value) : LastWriter();
}

struct ModificationResult {
  WriteTag tag;
  Sequence sequence = 0;
};

// The fields are encoded apart, since is_rejection leaves no room for the length of an aggregate.
std::optional<ModificationResult> decode_result(const Bytes& result) {
  if (result.size() <= sizeof(WriteTag) || is_rejection(result)) return std::nullopt;
  const Result<WriteTag> tag = decode<WriteTag>(result.view().substr(0, sizeof(WriteTag)));
  const Result<Sequence> sequence = decode<Sequence>(result.view().substr(sizeof(WriteTag)));
  return tag && sequence ? std::optional(ModificationResult{*tag, *sequence}) : std::nullopt;
}

// Returns none unless one of `attempts` has run.
std::optional<ModificationResult> find_result(Transaction& transaction, const AttemptRange& attempts) {
  const std::optional<Bytes> value = transaction.get_value(make_slot_key(attempts.client, attempts.slot));
  if (!value) return std::nullopt;
  const Result<SlotValue> slot = decode<SlotValue>(*value);
  if (!slot || slot->number - attempts.first_number >= AttemptRange::kNumberCount) return std::nullopt;
  return decode_result(slot->result);
}

}  // namespace

Result<Bytes> record_modification(Transaction& transaction, WriterId writer, WriteTag tag, std::uint64_t length,
                                  const std::optional<AttemptRange>& previous_part) {
  Sequence sequence = transaction.get_sequence();
  FHV_TRY_VALUE(return, last, load_last_writer(transaction));
  // A copied disk can have the value of another history.
  if (last.writer != writer || last.first_sequence > sequence)
    transaction.put_value(std::string(kLastWriterKey), encode(LastWriter{writer, sequence, last.first_sequence}));
  if (!writer) return Bytes();
  const std::optional<ModificationResult> previous =
      previous_part ? find_result(transaction, *previous_part) : std::nullopt;
  if (previous && previous->tag.value + length == tag.value) sequence = previous->sequence;
  Encoder encoder;
  encoder.write(tag);
  encoder.write(sequence);
  return std::move(encoder).finish_contiguous();
}

Status check_precedents(Transaction& transaction, WriterId writer, ExtentRange range, const Precedents& precedents) {
  if (precedents.attempts.size() > Precedents::kMaxCount) {
    return make_error(ErrorCode::invalid_argument, "a modification has {} precedents, and the limit is {}",
                      precedents.attempts.size(), Precedents::kMaxCount);
  }
  Sequence sequence = precedents.sequence;
  for (const AttemptRange& attempts : precedents.attempts)
    sequence = std::max(sequence, find_result(transaction, attempts).value_or(ModificationResult()).sequence);
  if (sequence == 0) return {};
  FHV_TRY_VALUE(return, last, load_last_writer(transaction));
  // A guest is another writer after its migration.
  if (sequence >= last.first_sequence || (last.writer == writer && sequence >= last.previous_first_sequence)) return {};
  if (!transaction.may_have_changed(range, sequence)) return {};
  return make_error(ErrorCode::exists,
                    "the write of {} bytes at offset {} may repeat one that another writer has overwritten since",
                    range.length, range.offset);
}

TagSearch search_tags(Transaction& transaction, const FindTag& command) {
  const std::string start{kReservedKeyPrefix, std::to_underlying(RequestRecordType::slot)};
  const std::string end{kReservedKeyPrefix, static_cast<char>(start[1] + 1)};
  const std::vector<KeyValue> rows = transaction.scan_keys(std::max(start, command.cursor), end, kTagSearchPageSize);
  TagSearch search{.cursor = rows.size() < kTagSearchPageSize ? "" : rows.back().key + '\0'};
  for (const KeyValue& row : rows) {
    const Result<SlotValue> slot = decode<SlotValue>(row.value);
    const std::optional<ModificationResult> result = slot ? decode_result(slot->result) : std::nullopt;
    if (!result || !result->tag) continue;
    const std::uint64_t difference = (result->tag.value - command.tag.value) & ~command.ignored_bits;
    if (difference == 0 || difference > command.length) continue;
    search.sequence = search.length == 0 ? result->sequence : std::min(search.sequence, result->sequence);
    search.length = std::max(search.length, difference);
  }
  return search;
}

}  // namespace fhv::block
