"""Checks the listings of a directory or a bucket against the creations, renames and removals of its names.

An operation's `value` is the name that it creates, and `expected` the name that it removes. No name is created twice. A
listing is not a snapshot, so each name is checked by itself: it is absent, then present, then absent for ever.
"""

import bisect
import collections
import math
import operator

from fault_suite.history import CONFLICT, OK, REFUSED

NEVER = math.inf


def check_name(name, creation, removals, sightings, listings):
    """`removals` maps each that may have taken effect to its deadline. `listings` are sorted by start."""
    if sightings and (creation is None or creation.outcome in (REFUSED, CONFLICT)):
        yield f"P2: {name} is listed at {sightings[0].start}, but its creation is {creation}"
        return
    if creation is None:
        return
    removed_by = min((deadline for _, deadline in removals), default=NEVER)
    for listing in sightings:
        if listing.end < creation.start or removed_by < listing.start:
            yield f"P3: {listing.client} lists {name} at {listing.start}, outside {creation} and {removals}"
    present_from = min([creation.end if creation.outcome == OK else NEVER, *(entry.end for entry in sightings)])
    present_until = max([min((removal.start for removal, _ in removals), default=NEVER),
                         *(entry.start for entry in sightings)])
    sighting_ids = set(map(id, sightings))
    for index in range(bisect.bisect_right(listings, present_from, key=operator.attrgetter("start")), len(listings)):
        listing = listings[index]
        if listing.start > present_until:
            break
        if listing.end < present_until and id(listing) not in sighting_ids:
            yield f"P1/P3: {listing.client} does not list {name} at {listing.start}; {creation}, {removals}"
            break


def check_names(operations):
    listings = sorted((operation for operation in operations if operation.is_read() and operation.outcome == OK),
                      key=operator.attrgetter("start"))
    changes = [operation for operation in operations if not operation.is_read()]
    creations = {change.value: change for change in changes if change.value}
    sightings, removals = collections.defaultdict(list), collections.defaultdict(list)
    for listing in listings:
        for name, count in collections.Counter(listing.value).items():
            sightings[name].append(listing)
            if count > 1:
                yield f"P3: {listing.client} lists {name} {count} times at {listing.start}"
    # A rename is atomic: with an unknown outcome, it has removed its source if and only if its target appears.
    for change in changes:
        target_times = [listing.end for listing in sightings.get(change.value, [])]
        has_no_effect = change.outcome in (REFUSED, CONFLICT) or (change.value and not target_times)
        if change.expected and (change.outcome == OK or not has_no_effect):
            removals[change.expected].append((change, min([change.end if change.outcome == OK else NEVER,
                                                           *target_times])))
    for name in sorted({*creations, *sightings}):
        yield from check_name(name, creations.get(name), removals[name], sightings[name], listings)
        effective = [removal for removal, deadline in removals[name] if deadline < NEVER]
        if len(effective) > 1 and effective[0].kind == "file":  # S3 acknowledges the deletion of an absent key.
            yield f"P3: {name} was removed more than once: {effective}"
    for change in changes:
        if change.outcome == CONFLICT and all(change.end < entry.start for entry, _ in removals[change.expected]):
            yield f"P3: nobody else had changed the name of {change}"
