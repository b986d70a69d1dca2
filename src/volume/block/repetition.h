#pragma once

// What a shard records so that a gateway can execute a possible resend without overwriting another writer's later
// modification (journal/decisions/nbd-resends.md).

#include "volume/block/commands.h"
#include "volume/transaction.h"

namespace fhv::block {

// For a Write or a Zero of `length` bytes that has run, with those fields. Returns its result.
Result<Bytes> record_modification(Transaction& transaction, WriterId writer, WriteTag tag, std::uint64_t length,
                                  const std::optional<AttemptRange>& previous_part);
// As in Precedents, for a modification of `range`.
Status check_precedents(Transaction& transaction, WriterId writer, ExtentRange range, const Precedents& precedents);
TagSearch search_tags(Transaction& transaction, const FindTag& command);

}  // namespace fhv::block
