"""Source substitutions, each of which removes one safety rule. They are applied to a scratch copy only."""

import re
from dataclasses import dataclass


@dataclass(frozen=True)
class Mutation:
    name: str  # Starts with the rule's id.
    path: str  # Under src/.
    original: str  # Whitespace matches any whitespace, so that reformatting does not break it.
    replacement: str
    target: str = "simulate"  # The executable that must fail.
    test_filter: str = "*"  # Selects the tests of a GoogleTest executable.

    def apply_to(self, source: str) -> str:
        pattern = r"\s+".join(map(re.escape, self.original.split()))
        mutated, match_count = re.subn(pattern, lambda _: self.replacement, source)
        if match_count != 1:
            raise ValueError(f"{self.name}: src/{self.path} has {match_count} matches of {self.original!r}, not 1")
        return mutated


def force_false(name: str, path: str, condition: str, target: str = "simulate") -> Mutation:
    return Mutation(name, path, condition, f"(false && ({condition}))", target)


def remove_store_safeguard(name: str, path: str, original: str, replacement: str = "") -> Mutation:
    return Mutation(f"P1-{name}", f"store/{path}", original, replacement, "store_test", "*Crash*:InterruptedLogWrite.*")


MUTATIONS = [
    force_false("R1-vote-below-promise", "ownership/acceptor.cpp", "ballot < record.promise"),
    Mutation("R1-no-majority", "node/proposer_ballots.cpp", "|| is_last_member;", "|| is_last_member || true;"),
    Mutation("R1-reported-vote-ignored", "node/proposer_ballots.cpp", "if (highest_vote) {", "if (false) {"),
    Mutation("R1-proposer-sends-before-fsync", "node/proposer_ballots.cpp",
             "if (!has_voted) co_return; co_await node_.store.sync();", "if (!has_voted) co_return;"),
    Mutation("R1-acceptor-replies-before-fsync", "node/volume_exchange.cpp",
             "co_await node_.store.sync(); if (is_move_vote)", "(void)node_.store.sync(); if (is_move_vote)"),
    force_false("R2-sealed-mirror-accepts", "node/peer_handlers.cpp", "!(*volume)->is_active_copy()"),
    Mutation("R3-final-sequence-omits-writes", "ownership/successor.cpp",
             "current.start_sequence, input.proposer.copy.last_sequence,", "current.start_sequence,"),
    Mutation("R3-incomplete-owner-serves", "node/owner_role.cpp", "co_await volume_.get_backfill().fill_gaps();",
             "co_return;"),
    Mutation("R3-destination-ready-with-gaps", "node/destination.cpp",
             "&& compared_end_.space == Address::Space::end && volume_.get_copy().gaps.empty();", ";"),
    Mutation("R4-timeout-decides-vote", "node/proposer_ballots.cpp", "if (!has_majority(round)) co_return;", ""),
    Mutation("R4-detach-is-not-inherited", "ownership/successor.cpp", "successor.is_detached = record.is_detached;",
             "successor.is_detached = false;"),
    Mutation("R5-stale-verb-accepted", "node/verb_handlers.cpp",
             "found = find_current_volume(context, request.target);",
             "found = context.volumes.find_target(request.target);"),
    Mutation("R5-stale-write-accepted", "node/client_handlers.cpp",
             "volume.check_generation(request.target.generation)", "Status{}"),
    force_false("R6-delete-before-complete", "node/superseded_copy.cpp", "!owner->is_complete || !mirror->is_complete"),
    Mutation("R7-one-copy-acknowledges", "replication/primary.cpp", "if (!co_await wait_for_mirror(reply)) co_return;",
             "if (is_active_) { co_await synced; if (!is_stopped_) commit(through); }"
             "if (!co_await wait_for_mirror(reply)) co_return;"),
    Mutation("R7-owner-acknowledges-before-fsync", "replication/primary.cpp", "co_await synced;", ""),
    Mutation("R7-mirror-acknowledges-before-fsync", "node/peer_handlers.cpp",
             "if (reply) co_await context.node.store.sync();", "(void)context.node.store.sync();"),
    force_false("R8-unconfirmed-read", "replication/primary_requests.cpp", "!co_await confirmation"),
    Mutation("R9-mirror-applies-uncommitted", "node/mirror_role.cpp", "request.committed", "~Sequence{0}"),
    force_false("R9-tail-not-truncated", "replication/copy.cpp", "last_kept < copy.get_last_sequence()"),
    Mutation("R9-tail-entry-trimmed", "ownership/successor.cpp", "later.start_sequence > entry.start_sequence", "true",
             "ownership_test"),
    Mutation("R10-no-deduplication", "replication/command.cpp", "slot.number != id.number",
             "(true || slot.number != id.number)"),
    Mutation("R10-logged-write-refused", "replication/primary_requests.cpp", "make_error(ErrorCode::unknown,",
             "make_error(ErrorCode::wrong_state,"),
    Mutation("R10-client-forgets-unknown", "client/routed_volume.cpp", "may_have_executed |=", "may_have_executed ="),
    force_false("R11-old-epoch-accepted", "replication/primary_requests.cpp", "request.client_epoch < epoch"),
    force_false("R11-conflict-ignored", "replication/recent_writes.cpp",
                "base && !is_reserved && has_conflict(*base, footprint)"),
    force_false("R11-forgotten-writes-ignored", "replication/recent_writes.cpp",
                "known < forgotten_.get_last_foreign(base.connection)", "replication_test"),
    Mutation("R11-base-passes-foreign-write", "replication/recent_writes.cpp", "? committed : 0;",
             "? committed : committed;"),
    Mutation("R11-closed-connection-resends", "client/routed_volume.cpp", "co_await connection.confirm_open();",
             "true;"),
    Mutation("R11-old-attachment-accepted", "volume/block/executor.cpp", "attachment->epoch == epoch",
             "attachment->epoch >= epoch"),
    Mutation("R11-fenced-connection-readmitted", "volume/block/executor.cpp",
             "open_epoch >= attachment.holder_epoch &&", ""),
    Mutation("R11-base-passes-refused-write", "replication/recent_writes.cpp",
             "all_.add_write(connection, sequence); return Verdict::refuse;", "return Verdict::refuse;",
             "replication_test"),
    Mutation("R12-no-backfill-source", "ownership/successor.cpp", "add_backfill_source(successor, silent);", ""),
    Mutation("R13-votes-before-catch-up", "node/proposer.cpp", "TaskScope queries;",
             "has_caught_up_ = true; TaskScope queries;"),
    Mutation("R13-votes-not-adopted", "node/proposer.cpp", "adopt_votes(record, reply->promise, reply->vote);",
             "(void)record;"),
    Mutation("R13-position-not-adopted", "node/proposer.cpp", "adopted_sequence_ = reply->copy.last_sequence;",
             "adopted_sequence_ = 0;"),
    Mutation("R13-archived-record-forgotten", "node/volume_table.cpp",
             "return record ? &add_volume(std::move(*record)) : nullptr;", "return nullptr;", "fleet_test"),
    Mutation("R13-archived-record-not-scanned", "fleet/scan.cpp", "if (!is_settled) volumes.push_back(id);",
             "static_cast<void>(is_settled);", "fleet_test"),
    force_false("R14-repair-needs-whole-chunk", "replication/transfer/source.cpp", "request.accepts_lost_extents",
                "fleet_test"),
    Mutation("R14-moved-bytes-unchecked", "replication/change_checksum.cpp", "*expected == actual", "true",
             "fleet_test"),
    Mutation("R14-failed-read-served", "replication/primary_requests.cpp", "Result<Bytes> data = co_await read;",
             "Result<Bytes> data = (co_await read).value_or(Bytes::allocate_zeroed(byte_count));"),
    force_false("R14-checksum-ignored", "store/frame.cpp",
                "std::memcmp(frame + kChecksumOffset, &checksum, kChecksumSize) != 0", "store_test"),
    Mutation("R15-unconfirmed-authority", "replication/primary.cpp", "co_return reply.has_value();", "co_return true;"),
    Mutation("R16-no-query-after-claim", "fleet/creation.cpp",
             "co_await check_names(select_items(items, true), true);", ""),
    force_false("R16-silence-is-absence", "fleet/creation.cpp", "view.nodes.can_hide_name()", "fleet_test"),
    force_false("R16-minority-of-racks-creates", "fleet/view.cpp", "2 * silent_racks.size() >= racks.size()",
                "fleet_test"),
    force_false("R16-claim-stays-in-two-racks", "fleet/creation.cpp", "racks.size() < 3", "fleet_test"),
    Mutation("R16-unaudited-node-proves-absence", "fleet/view.cpp", "lost_record_count = 1;", "lost_record_count = 0;",
             "fleet_test"),
    Mutation("R16-audit-ignores-missing-records", "fleet/record_audit.cpp",
             "volume.records.size() >= kRecordCount &&", "", "fleet_test"),
    force_false("R13-relearned-records-suffice", "node/proposer.cpp", "!is_generation_confirmed", "fleet_test"),
    Mutation("R13-one-listed-peer-suffices", "node/proposer.cpp", "has_retired_peer &&",
             "(has_retired_peer || true) &&", "fleet_test"),
    force_false("R13-deletion-not-copied", "fleet/record_audit.cpp",
                "audit.deletion_copies.size() < kMaxDeletionCopyCount", "fleet_test"),
    Mutation("R17-source-answers-early", "replication/copy.cpp", "std::min(range.through, copy.applied)",
             "range.through"),
    Mutation("R17-source-beyond-cursor", "replication/copy.cpp", "gap.cursor < range.end", "gap.cursor < range.start",
             "replication_test"),
    force_false("R17-source-with-gaps", "replication/copy.cpp", "gap.through > after"),
    force_false("R17-missed-deletions", "replication/copy.cpp", "after < start.tombstone_horizon"),
    force_false("R17-older-extent-wins", "store/extent_index.cpp", "existing.stamp > extent.stamp", "store_test"),
    force_false("R18-committed-loss-discarded", "node/lost_tail.cpp",
                "range.after < std::max(configuration.committed_sequence, volume.get_committed_sequence())"),
    force_false("R18-possible-loss-discarded", "node/lost_tail.cpp", "node.is_retired(configuration.unreported_copy)",
                "fleet_test"),
    Mutation("R18-witness-not-heard", "node/proposer.cpp", "volume_.learn_commit(reply.committed_sequence);", ""),
    Mutation("R18-discarded-mutations-return", "node/lost_tail.cpp", "range.generation <= previous",
             "range.generation + previous > 0", "fleet_test"),
    Mutation("R18-copy-not-rebuilt", "node/lost_tail.cpp", "needs_rebuild |= range.is_accepted_loss;", ""),
    force_false("R18-returning-copy-dropped", "node/volume.cpp", "next.stopped_since != 0", "fleet_test"),
    Mutation("R18-tail-is-merged", "node/owner_role.cpp", "co_await fetch_tail(volume_);", "", "fleet_test"),
    force_false("R19-diverged-copy-kept", "node/volume.cpp",
                "may_have_diverged(last_kept, get_configuration(), next)"),
    force_false("R19-restart-is-no-branch-point", "ownership/successor.cpp",
                "!has_copy_in_listed_boot(record.configuration, input)"),
    Mutation("R19-branch-point-forgotten", "ownership/successor.cpp",
             "points.front().generation = points[1].generation;", "", "fleet_test"),
    force_false("R19-other-branch-kept", "ownership/acceptor.cpp", "!previous.branch_points.empty()", "fleet_test"),
    Mutation("R20-position-ignored", "node/owner_role.cpp", "if (lost_count == 0) return false;",
             "if (lost_count + 1 != 0) return false;"),
    Mutation("R20-witness-not-told", "node/client_handlers.cpp", "store_observed_position(*volume, request.observed);",
             "", "fleet_test"),
    Mutation("R21-no-recorder", "node/owner_role.cpp", "co_await record_generation(volume_);", ""),
    Mutation("R21-recorder-not-inherited", "ownership/recorder.cpp", "entry->start_sequence > previous->start_sequence",
             "true", "ownership_test"),
    Mutation("R21-new-node-lacks-bans", "node/node.cpp", "add_bans(context_, volumes_, peer.intent.banned_nodes);",
             "add_bans(context_, volumes_, {});", "fleet_test"),
    force_false("R21-retired-node-serves", "node/bans.cpp", "!is_sealed(volume->get_record())", "fleet_test"),
    force_false("R21-gateway-keeps-forked-route", "client/owner_tracker.cpp", "ban_count_ < locator_.get_ban_count()",
                "fleet_test"),
    force_false("R21-gateway-uses-banned-owner", "client/routed_volume.cpp", "tracker_.is_owner_banned()",
                "fleet_test"),
    Mutation("R21-reachable-node-retired", "fleet/intent.cpp", "!ids.contains(reached.id)",
             "(true || !ids.contains(reached.id))", "fleet_test"),
    force_false("R13-erased-member-awaited", "node/proposer.cpp", "co_await has_lost_disk(peer)", "fleet_test"),
    remove_store_safeguard("write-not-durable", "stream_writer.cpp", "chain, /*is_durable=*/true", "chain, false"),
    remove_store_safeguard("directory-not-synced", "directory.cpp", "if (status) status = segments_->sync();"),
    remove_store_safeguard("relocation-not-synced", "bulk_writer.cpp", "offset, RWF_DSYNC}", "offset, 0}"),
    remove_store_safeguard("manifest-appended", "database.cpp", "options.max_manifest_file_size = 1;"),
    remove_store_safeguard("segment-freed-early", "checkpointer.cpp", "co_await commit_buffers({",
                           "files.retire_segments(std::exchange(const_cast<std::vector<SegmentId>&>(unreferenced),"
                           "{})); co_await commit_buffers({"),
    remove_store_safeguard("writes-complete-in-any-order", "stream_writer.cpp", "write.is_complete = true;",
                           "for (auto& other : writes_) other.is_complete |= other.end <= write.end;"),
    remove_store_safeguard("checkpoint-ahead-of-log", "checkpointer.cpp", "of it. co_await log_.sync();", "of it."),
    remove_store_safeguard("page-cache-replayed", "frame_reader.cpp", "FHV_TRY(return, (*file)->sync());"),
    Mutation("P5-served-while-detached", "replication/primary.cpp", "is_paused_ = true;", ""),
]
