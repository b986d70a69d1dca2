"""Runs `fhv` and the system's tools, and turns their failures into gRPC statuses."""

import json
import re
import subprocess
from dataclasses import dataclass
from typing import Any

from fhv_csi.protocol import CsiError, StatusCode

VOLUME_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,127}")

# Every other error of `fhv` can end by itself, or has an unknown outcome, so the caller must repeat its request.
STATUS_BY_ERROR = {
    "invalid_argument": StatusCode.INVALID_ARGUMENT,
    "not_found": StatusCode.NOT_FOUND,
    "exists": StatusCode.ALREADY_EXISTS,
    "busy": StatusCode.FAILED_PRECONDITION,
    "fenced": StatusCode.FAILED_PRECONDITION,
    "no_space": StatusCode.RESOURCE_EXHAUSTED,
    "permission_denied": StatusCode.PERMISSION_DENIED,
}


def run_program(*arguments: str, allowed_statuses: tuple[int, ...] = (0,)) -> subprocess.CompletedProcess[str]:
    result = subprocess.run(arguments, stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace")
    if result.returncode not in allowed_statuses:
        raise CsiError(StatusCode.INTERNAL,
                       f"`{' '.join(arguments)}` exited with {result.returncode}: {result.stderr.strip()}")
    return result


def parse_reply(output: str) -> Any:
    """Returns the JSON document of an `fhv` command, or raises its error."""
    try:
        document = json.loads(output)
    except ValueError:
        raise CsiError(StatusCode.UNAVAILABLE, f"`fhv` ended without a result: {output!r}") from None
    if "error" in document:
        raise CsiError(STATUS_BY_ERROR.get(document["error"], StatusCode.UNAVAILABLE), document["message"])
    return document


def check_volume_id(volume_id: str) -> None:
    """Keeps an id from being taken for an option, a snapshot or a path."""
    if not VOLUME_NAME_PATTERN.fullmatch(volume_id):
        raise CsiError(StatusCode.NOT_FOUND, f"volume id {volume_id!r} is not the name of a volume")


@dataclass(frozen=True)
class Fhv:
    binary: str
    cluster_directory: str

    def format_command(self, *arguments: str) -> list[str]:
        return [self.binary, *arguments, "--cluster", self.cluster_directory, "--json"]

    def run_command(self, *arguments: str, ignored_status: Any = None) -> Any:
        """Returns the command's JSON document, or None if it fails with the gRPC status `ignored_status`."""
        try:
            return parse_reply(run_program(*self.format_command(*arguments), allowed_statuses=(0, 1, 2, 3)).stdout)
        except CsiError as error:
            if error.code != ignored_status:
                raise
            return None

    def get_volume(self, volume_id: str) -> Any:
        check_volume_id(volume_id)
        volume = self.run_command("volume", "show", volume_id)
        if volume["kind"] == "bucket":
            raise CsiError(StatusCode.INVALID_ARGUMENT, f"volume '{volume_id}' is a bucket, not a disk or a file tree")
        if volume["generation"] == 0:
            raise CsiError(StatusCode.UNAVAILABLE, f"the creation of volume '{volume_id}' has not finished")
        return volume

    def find_volume(self, volume_id: str) -> Any:
        """Returns None if no such volume exists."""
        try:
            return self.get_volume(volume_id)
        except CsiError as error:
            if error.code != StatusCode.NOT_FOUND:
                raise
            return None
