"""Which access each kind of volume allows."""

from fhv_csi.protocol import AccessMode, CsiError, Message, StatusCode

DEFAULT_FILE_SYSTEM = "ext4"
FILE_SYSTEMS = (DEFAULT_FILE_SYSTEM, "xfs")


def is_read_only(capability: Message) -> bool:
    return capability.access_mode.mode in (AccessMode.SINGLE_NODE_READER_ONLY, AccessMode.MULTI_NODE_READER_ONLY)


def has_read_only_flag(capability: Message) -> bool:
    """As in mount(8), an entry can be a list, and the last of `ro` and `rw` applies."""
    flags = [flag for flag in ",".join(capability.mount.mount_flags).split(",") if flag in ("ro", "rw")]
    return flags[-1:] == ["ro"]


def is_shared_writable(capability: Message) -> bool:
    return capability.access_mode.mode in (AccessMode.MULTI_NODE_SINGLE_WRITER, AccessMode.MULTI_NODE_MULTI_WRITER)


def find_obstacle(kind: str, capability: Message) -> str | None:
    """Returns why a volume of `kind` cannot be used as `capability` describes."""
    if capability.access_mode.mode not in list(AccessMode):
        return f"access mode {capability.access_mode.mode} is unknown"
    if not capability.HasField("block") and not capability.HasField("mount"):
        return "the capability has neither `block` nor `mount`"
    if kind == "file":
        return "a file tree is not a block device" if capability.HasField("block") else None
    if is_shared_writable(capability):
        return "a disk has one writing host; use a file tree (kind: file) for access by several hosts"
    if capability.mount.fs_type not in ("", *FILE_SYSTEMS):
        return f"fs_type {capability.mount.fs_type!r} is not one of {', '.join(FILE_SYSTEMS)}"
    return None


def check_capability(kind: str, capability: Message) -> None:
    if obstacle := find_obstacle(kind, capability):
        raise CsiError(StatusCode.INVALID_ARGUMENT, obstacle)
