"""The controller service. A volume's id is its name, and a snapshot's is NAME@SNAPSHOT. Every call can be repeated."""

import hashlib
import re
import secrets
from typing import Any

from fhv_csi.capabilities import check_capability, find_obstacle, is_read_only, is_shared_writable
from fhv_csi.commands import VOLUME_NAME_PATTERN, Fhv, check_volume_id
from fhv_csi.node import HOLDER_KEY, NODE_ID_PREFIX
from fhv_csi.protocol import CsiError, Message, Reply, StatusCode, format_capabilities, parse_map

CREATE_DELETE_VOLUME, PUBLISH_UNPUBLISH_VOLUME, CREATE_DELETE_SNAPSHOT, CLONE_VOLUME, EXPAND_VOLUME = 1, 2, 5, 7, 9

DEFAULT_SIZE = 1 << 30
SECTOR_SIZE = 512
NAME_PREFIX = "csi-"
CLONE_SNAPSHOT_PREFIX = "clone-"
OPTION_BY_PARAMETER = {"tenant": "--tenant", "shardSize": "--shard-size"}
MAX_RECENT_SNAPSHOT_COUNT = 10_000


def derive_name(request_name: str) -> str:
    """Returns a valid name of a volume or a snapshot that no other `request_name` has."""
    if re.fullmatch(r"[A-Za-z0-9_-]{1,100}", request_name):
        return NAME_PREFIX + request_name
    return f"{NAME_PREFIX}{hashlib.sha256(request_name.encode()).hexdigest()}.sha256"


def choose_size(capacity_range: Message, min_size: int, default_size: int) -> int:
    required, limit = capacity_range.required_bytes, capacity_range.limit_bytes
    if required < 0 or limit < 0:
        raise CsiError(StatusCode.INVALID_ARGUMENT, f"required_bytes {required} or limit_bytes {limit} is negative")
    size: int = required or (min(default_size, limit - limit % SECTOR_SIZE) if limit else default_size)
    size = max(size + -size % SECTOR_SIZE, min_size)
    if limit and size > limit:
        raise CsiError(StatusCode.OUT_OF_RANGE, f"the volume needs {size} bytes, and limit_bytes is {limit}")
    return size


def get_node_id(holder: str) -> str:
    return holder.rpartition("/")[0]


def is_snapshot_id(snapshot_id: str) -> bool:
    return re.fullmatch(VOLUME_NAME_PATTERN.pattern + r"@[A-Za-z0-9][A-Za-z0-9._:-]{0,127}", snapshot_id) is not None


class Controller:
    def __init__(self, fhv: Fhv) -> None:
        self.fhv = fhv
        # The cluster's snapshot names are per volume, so only this detects the reuse of a name with another source.
        self.recent_snapshot_sources: dict[str, str] = {}

    def controller_get_capabilities(self, _: Message) -> Reply:
        return format_capabilities(CREATE_DELETE_VOLUME, PUBLISH_UNPUBLISH_VOLUME, CREATE_DELETE_SNAPSHOT, CLONE_VOLUME,
                                   EXPAND_VOLUME)

    def create_volume(self, request: Message) -> Reply:
        name = derive_name(request.name)
        parameters = {key: value for key, value in parse_map(request.parameters).items()
                      if not key.startswith("csi.storage.k8s.io/")}
        kind = parameters.pop("kind", "file" if any(map(is_shared_writable, request.volume_capabilities)) else "block")
        if kind not in ("block", "file"):
            raise CsiError(StatusCode.INVALID_ARGUMENT, f"parameter kind is {kind!r}; expected 'block' or 'file'")
        if unknown_keys := parameters.keys() - OPTION_BY_PARAMETER.keys():
            raise CsiError(StatusCode.INVALID_ARGUMENT,
                           f"unknown parameters {sorted(unknown_keys)}; expected kind, tenant or shardSize")
        for capability in request.volume_capabilities:
            check_capability(kind, capability)
        options = [f"--kind={kind}", *(f"{OPTION_BY_PARAMETER[key]}={value}" for key, value in parameters.items())]

        source = request.volume_content_source
        clone_snapshot_id = f"{source.volume.id}@{CLONE_SNAPSHOT_PREFIX}{name}"
        volume = self.fhv.find_volume(name) or self.create_absent_volume(name, request, options, clone_snapshot_id)
        if source.HasField("volume") and is_snapshot_id(clone_snapshot_id):
            self.remove_snapshot(clone_snapshot_id)
        required, limit = request.capacity_range.required_bytes, request.capacity_range.limit_bytes
        if volume["kind"] != kind or not required <= volume["size"] <= (limit or volume["size"]):
            raise CsiError(StatusCode.ALREADY_EXISTS,
                           f"volume '{name}' exists with kind {volume['kind']} and {volume['size']} bytes")
        return {"volume": {"volume_id": name, "capacity_bytes": volume["size"],
                           "content_source": source if request.HasField("volume_content_source") else None}}

    def create_absent_volume(self, name: str, request: Message, options: list[str], clone_snapshot_id: str) -> Any:
        source = request.volume_content_source
        size = choose_size(request.capacity_range, SECTOR_SIZE, DEFAULT_SIZE)
        if source.HasField("volume"):
            # What can be refused is refused before the snapshot exists, since the caller need not repeat its request.
            source_volume = self.fhv.get_volume(source.volume.id)
            choose_size(request.capacity_range, source_volume["size"], source_volume["size"])
            for capability in request.volume_capabilities:
                check_capability(source_volume["kind"], capability)
            self.fhv.run_command("snapshot", "create", clone_snapshot_id, ignored_status=StatusCode.ALREADY_EXISTS)
        if request.HasField("volume_content_source"):
            snapshot_id = clone_snapshot_id if source.HasField("volume") else source.snapshot.id
            source_size = self.get_ready_snapshot(snapshot_id)["size"]
            size = choose_size(request.capacity_range, max(source_size, SECTOR_SIZE), source_size or DEFAULT_SIZE)
            options = [*options, f"--from-snapshot={snapshot_id}"]
        try:
            self.fhv.run_command("volume", "create", name, f"--size={size}", *options)
        except CsiError as error:
            if error.code in (StatusCode.ALREADY_EXISTS, StatusCode.FAILED_PRECONDITION):
                raise CsiError(StatusCode.ABORTED, f"an earlier creation may be in progress: {error}") from None
            if source.HasField("volume") and error.code != StatusCode.UNAVAILABLE:
                self.remove_snapshot(clone_snapshot_id)
            raise
        return self.fhv.get_volume(name)

    def get_ready_snapshot(self, snapshot_id: str) -> Any:
        volume_id, _, name = snapshot_id.partition("@")
        check_volume_id(volume_id)
        for snapshot in self.fhv.run_command("snapshot", "list", volume_id)["snapshots"]:
            if snapshot["name"] == name and snapshot["state"] == "creating":
                raise CsiError(StatusCode.ABORTED, f"snapshot '{snapshot_id}' is still being created")
            if snapshot["name"] == name:
                return snapshot
        raise CsiError(StatusCode.NOT_FOUND, f"snapshot {snapshot_id!r} does not exist")

    def remove_snapshot(self, snapshot_id: str) -> None:
        """A clone that a power loss has interrupted stays recorded as a reader, so the driver's own snapshots are
        deleted with --force. Kubernetes deletes no snapshot from which it is still creating a volume."""
        is_own = snapshot_id.partition("@")[2].removeprefix(CLONE_SNAPSHOT_PREFIX).startswith(NAME_PREFIX)
        self.fhv.run_command("snapshot", "delete", snapshot_id, *(["--force"] if is_own else []),
                             ignored_status=StatusCode.NOT_FOUND)

    def delete_volume(self, request: Message) -> Reply:
        if self.fhv.find_volume(request.volume_id):
            self.fhv.run_command("volume", "delete", request.volume_id, ignored_status=StatusCode.NOT_FOUND)
        return {}

    def controller_publish_volume(self, request: Message) -> Reply:
        """Makes the node a disk's only holder. Each publication has its own holder name, so a device that an earlier
        one left on the same node stays fenced."""
        if not request.node_id.startswith(NODE_ID_PREFIX):
            raise CsiError(StatusCode.NOT_FOUND, f"node id {request.node_id!r} does not start with '{NODE_ID_PREFIX}'")
        kind = self.fhv.get_volume(request.volume_id)["kind"]
        check_capability(kind, request.volume_capability)
        if kind != "block" or is_read_only(request.volume_capability):
            return {}
        attachment = self.fhv.run_command("attachment", "show", request.volume_id)
        holder = attachment["holder"]
        # A takeover never names an existing holder, which it would readmit if it were delayed past another one. No
        # device has the name of an incomplete takeover.
        if not holder or get_node_id(holder) != request.node_id or not attachment["complete"]:
            holder = f"{request.node_id}/{secrets.token_hex(8)}"
            self.fhv.run_command("attachment", "take", request.volume_id, f"--holder={holder}",
                                 f"--if-epoch={attachment['epoch']}")
        return {"publish_context": [{"key": HOLDER_KEY, "value": holder}]}

    def controller_unpublish_volume(self, request: Message) -> Reply:
        volume = self.fhv.find_volume(request.volume_id)
        if volume and volume["kind"] == "block":
            attachment = self.fhv.run_command("attachment", "show", request.volume_id)
            # Without a holder, this can be the repetition of a release that has not reached every shard.
            holder = attachment["holder"] or "".join(attachment["fenced_holders"][-1:])
            if holder.startswith(NODE_ID_PREFIX) and request.node_id in ("", get_node_id(holder)):
                self.fhv.run_command("attachment", "release", request.volume_id, f"--if-epoch={attachment['epoch']}")
        return {}

    def validate_volume_capabilities(self, request: Message) -> Reply:
        kind = self.fhv.get_volume(request.volume_id)["kind"]
        for capability in request.volume_capabilities:
            if obstacle := find_obstacle(kind, capability):
                return {"message": obstacle}
        return {"confirmed": {"volume_capabilities": request.volume_capabilities}}

    def create_snapshot(self, request: Message) -> Reply:
        volume_id, name = request.source_volume_id, derive_name(request.name)
        self.fhv.get_volume(volume_id)
        if (earlier_source := self.recent_snapshot_sources.get(name, volume_id)) != volume_id:
            raise CsiError(StatusCode.ALREADY_EXISTS, f"snapshot '{name}' exists of volume '{earlier_source}'")
        snapshot_id = f"{volume_id}@{name}"
        self.fhv.run_command("snapshot", "create", snapshot_id, ignored_status=StatusCode.ALREADY_EXISTS)
        snapshot = self.get_ready_snapshot(snapshot_id)
        if len(self.recent_snapshot_sources) >= MAX_RECENT_SNAPSHOT_COUNT:
            self.recent_snapshot_sources = {}
        self.recent_snapshot_sources[name] = volume_id
        seconds, milliseconds = divmod(snapshot["created_unix_ms"], 1000)
        return {"snapshot": {"snapshot_id": snapshot_id, "source_volume_id": volume_id, "size_bytes": snapshot["size"],
                             "creation_time": {"seconds": seconds, "nanos": milliseconds * 1_000_000},
                             "ready_to_use": True}}

    def delete_snapshot(self, request: Message) -> Reply:
        if is_snapshot_id(request.snapshot_id):
            self.remove_snapshot(request.snapshot_id)
            self.recent_snapshot_sources.pop(request.snapshot_id.partition("@")[2], None)
        return {}

    def controller_expand_volume(self, request: Message) -> Reply:
        volume = self.fhv.get_volume(request.volume_id)
        size = choose_size(request.capacity_range, volume["size"], volume["size"])
        if size > volume["size"] > 0:  # A tree of size 0 has no quota.
            self.fhv.run_command("volume", "resize", request.volume_id, f"--size={size}")
        return {"capacity_bytes": size, "node_expansion_required": volume["kind"] == "block"}
