"""Checks the events of version_load.py. A request with an unknown outcome can take effect at any later time."""

import collections
import itertools

from fault_suite.history import FAILED, OK, UNKNOWN


def check_listing(listing, additions, deletions):
    """Yields the violations of one listing, which is no snapshot."""
    ids = [version_id for version_id, _ in listing["versions"]]
    for version_id, addition in additions.items():
        is_due = addition["end"] < listing["start"]
        if is_due and version_id not in ids and not may_be_deleted(version_id, listing, deletions):
            yield f"P1: version {version_id} is missing"
    for version_id in ids:
        if is_deleted(version_id, listing, deletions):
            yield f"P3: the deleted version {version_id} is listed"
    objects = [additions[version_id] for version_id, digest in listing["versions"]
               if digest and version_id in additions]
    if len(set(ids)) != len(ids) or any(newer["end"] < older["start"]
                                        for newer, older in itertools.combinations(objects, 2)):
        yield "P3: the versions are repeated or out of order"


def may_be_deleted(version_id, observer, deletions):
    return any(event["outcome"] in (OK, UNKNOWN) and event["start"] < observer["end"]
               for event in deletions[version_id])


def is_deleted(version_id, observer, deletions):
    return any(event["outcome"] == OK and event["end"] < observer["start"] for event in deletions[version_id])


def check_key_versions(events):
    additions = {event["id"]: event for event in events if event["action"] == "add" and event["outcome"] == OK}
    uncertain_digests = collections.Counter(event["digest"] for event in events
                                            if event["action"] == "add" and event["outcome"] == UNKNOWN)
    deletions = collections.defaultdict(list)
    for event in events:
        if event["action"] == "delete":
            deletions[event["id"]].append(event)
    digests = {version_id: event["digest"] for version_id, event in additions.items()}
    for event in events:
        problems = ["P3: undocumented answer"] if event["outcome"] == FAILED else []
        if event["action"] == "delete_locked" and event["outcome"] == OK:
            problems.append("P1: a locked version was deleted, or was missing")
        elif event["action"] == "list" and event["outcome"] == OK:
            problems += check_listing(event, additions, deletions)
            for version_id, digest in event["versions"]:
                if version_id not in digests and uncertain_digests[digest] > 0:
                    uncertain_digests[digest] -= 1
                    digests[version_id] = digest
                if version_id not in digests or digests[version_id] != digest:
                    problems.append(f"P3: no request has stored version {version_id}")
        elif event["action"] == "read" and event["outcome"] == OK:
            if "digest" not in event and not may_be_deleted(event["id"], event, deletions):
                problems.append("P1: a listed version is missing")
            if "digest" in event and (event["digest"] != digests.get(event["id"])
                                      or is_deleted(event["id"], event, deletions)):
                problems.append("P3: the version is deleted, or has other content")
        yield from (f"{problem}: {event}" for problem in problems)


def check_versions(history):
    events_by_key = collections.defaultdict(list)
    for event in history.list_events("version"):
        events_by_key[event["volume"], event["key"]].append(event)
    return [violation for events in events_by_key.values() for violation in check_key_versions(events)]
