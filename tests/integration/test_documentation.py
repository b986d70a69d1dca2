"""The manual agrees with the program, and its links resolve."""

import functools
import re
import subprocess

import pytest

from harness import BINARY, REPOSITORY

PAGES = [REPOSITORY / "README.md", REPOSITORY / "CHANGELOG.md", *sorted(REPOSITORY.glob("docs/**/*.md"))]
COMMAND_PATTERN = re.compile(r"(?:^|`|\$\()fhv ([a-z]+(?: [a-z][a-z0-9-]*)?)([^`|#;&\n]*)", re.MULTILINE)
pytestmark = pytest.mark.parametrize("page", PAGES, ids=lambda path: path.name)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


@functools.cache
def run_help(*words):
    return subprocess.run([BINARY, *words, "--help"], capture_output=True, text=True)


def test_links_resolve(page):
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists(), path
        assert not anchor or anchor in list_anchors(target), f"{path}#{anchor}"


def test_commands_and_options_exist(page):
    for command, rest in COMMAND_PATTERN.findall(page.read_text()):
        result = run_help(*command.split())
        assert result.returncode == 0, command
        for option in re.findall(r"--[a-z][a-z-]*", rest):
            assert option == "--help" or re.search(rf"{option}\s", result.stdout), f"{command} {option}"


def test_qemu_tools_never_probe_a_format(page):
    for script in re.findall(r"(?s)```sh\n(.*?)```", page.read_text()):
        for command in re.findall(r"qemu-(?:img|io) .*", script):
            assert " -f " in command
