"""The conventions that every command shares, and the binary itself."""

import json
import os
import re
import shlex
import shutil
import subprocess

import pytest

from harness import BINARY


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    return create_module_cluster(4)


@pytest.fixture
def empty_cluster(create_cluster):
    return create_cluster(None)


def list_command_names(cluster):
    manual = cluster.run("generate", "manual").stdout
    return [name.replace("\\-", "-") for name in re.findall(r"^\.SS \\&fhv (.*)", manual, re.MULTILINE)]


@pytest.mark.skipif(bool(os.environ.get("FHV_SANITIZER")), reason="sanitizer builds link libtirpc dynamically")
def test_binary_needs_only_glibc():
    dynamic_section = subprocess.check_output(["readelf", "--dynamic", BINARY], text=True)
    libraries = set(re.findall(r"\(NEEDED\).*\[(.*)\]", dynamic_section))
    glibc_files = subprocess.check_output(["dpkg-query", "--listfiles", "libc6"], text=True).split()
    assert "libc.so.6" in libraries
    assert libraries <= {os.path.basename(path) for path in glibc_files}


def test_version_and_help_need_no_cluster(empty_cluster):
    assert re.fullmatch(r"fhv \d+\.\d+\.\d+\n", empty_cluster.run("--version", env={}).stdout)
    assert "volume" in empty_cluster.run("--help", env={}).stdout
    assert "--rate-limit" in empty_cluster.run("help", "drain", env={}).stdout
    assert "--rack RACK" in empty_cluster.run("drain", "--help", env={}).stdout
    assert "create" in empty_cluster.run("volume", "--help", env={}).stdout


def test_every_command_takes_cluster_and_json(empty_cluster):
    names = list_command_names(empty_cluster)
    assert {"cluster up", "cluster ps", "cluster start", "cluster down", "cluster throttle", "node run",
            "orchestrator run", "volume create", "volume list", "volume show", "volume resize", "volume delete",
            "volume history", "move", "verb", "drain", "rebalance", "status", "node list", "node cordon",
            "node uncordon", "node retire", "scan", "verify", "gateway nbd", "gateway s3", "gateway nfs", "mount",
            "key create", "key list", "key revoke"} <= set(names)
    for name in names:
        help_text = empty_cluster.run(*name.split(), "--help").stdout
        assert "--cluster" in help_text and "--json" in help_text, name


@pytest.mark.parametrize("words, expected_text", [
    ("", "needs a subcommand"),
    ("volumes", "'volumes'"),
    ("--cluster . status", "before the option '--cluster'"),
    ("cluster sideways", "'sideways'"),
    ("scan --colour", "--colour"),
    ("scan surplus", "surplus"),
    ("cluster start", "NAME"),
    ("cluster up", "--nodes"),
    ("cluster up --nodes 0", "--nodes: 0"),
    ("cluster up --nodes=-3", "'-3'"),
    ("cluster up --nodes 2.5", "'2.5'"),
    ("cluster up --nodes 3 --nodes 4", "--nodes"),
    ("cluster up --nodes 3 --link-rate 200", "'200'"),
    ("cluster up --nodes 3 --link-rate 0mbit", "'0mbit'"),
    ("volume create v --kind tape", "'tape'"),
    ("volume create v --kind block --size 1X", "'1X'"),
    ("volume create v --kind block --size 16777216T", "too large"),
    ("volume create v --kind block --size 99999999999999999999", "too many digits"),
    ("volume create v --kind block --size 0.3K", "whole number"),
    ("gateway nbd --listen 127.0.0.1:0 --retry-timeout 5", "'5'"),
    ("gateway nbd --listen 127.0.0.1:0 --retry-timeout 99999d", "too large"),
])
def test_usage_error_names_its_cause_and_changes_nothing(empty_cluster, words, expected_text):
    result = empty_cluster.run(*words.split(), expected_status=2)
    assert expected_text in result.stderr.splitlines()[-1]
    assert result.stdout == ""
    assert os.listdir(empty_cluster.directory) == ["logs"]


@pytest.mark.parametrize("words", ["scan --colour", "volumes", "volume", "volume sideways", ""])
def test_usage_error_is_a_json_document(empty_cluster, words):
    result = empty_cluster.run(*words.split(), "--json", expected_status=2)
    assert json.loads(result.stdout)["error"] == "invalid_argument"
    assert len(result.stderr.splitlines()) == 1


def test_cluster_option_overrides_the_environment(shared_cluster):
    assert "FHV_CLUSTER" in shared_cluster.run("scan", env={}, expected_status=2).stderr
    absent_path = str(shared_cluster.root / "absent")
    environment = {"FHV_CLUSTER": absent_path}
    assert absent_path in shared_cluster.run("scan", env=environment, expected_status=1).stderr
    document = shared_cluster.run_json("scan", "--cluster", "cluster", env=environment, cwd=shared_cluster.root)
    assert document["unreachable"] == []


@pytest.mark.parametrize("text, expected_size", [
    ("1048576", 1 << 20), ("4k", 4 << 10), ("3M", 3 << 20), ("1.5G", 3 << 29), ("2gib", 2 << 30), ("5TB", 5 << 40)])
def test_size_units(shared_cluster, text, expected_size):
    assert shared_cluster.create_volume(f"size-{text}", size=text)["size"] == expected_size


def test_volume_may_be_named_like_a_command(shared_cluster):
    shared_cluster.run("volume", "create", "list", "scan", "create", "--kind", "block", "--size", "1M")
    assert {"list", "scan", "create"} <= {volume["name"] for volume in shared_cluster.scan()["volumes"]}


def test_refusal_has_exit_status_3_and_the_current_record(shared_cluster):
    volume = shared_cluster.create_volume("refused")
    words = ["verb", "attach", "refused", "--node", volume["owner"], "--generation", volume["generation"]]
    document = shared_cluster.run_json(*words, expected_status=3)
    assert document.pop("message")
    assert document == {"error": "wrong_state", "generation": volume["generation"], "state": "attached"}
    assert "wrong_state" in shared_cluster.run(*words, expected_status=3).stderr
    duplicate = ["volume", "create", "refused", "--kind", "block", "--size", "1M"]
    assert shared_cluster.run_json(*duplicate, expected_status=3)["error"] == "exists"
    assert shared_cluster.run_json("volume", "show", "absent", expected_status=3)["error"] == "not_found"


def test_empty_input_files_are_errors(shared_cluster, tmp_path):
    shutil.copy(shared_cluster.directory / "credential.toml", tmp_path)
    assert "fhv cluster init" in shared_cluster.run("status", "--cluster", tmp_path, expected_status=1).stderr
    (tmp_path / "cluster.toml").touch()
    assert "is empty" in shared_cluster.run("status", "--cluster", tmp_path, expected_status=1).stderr
    assert "no volume" in shared_cluster.run("volume", "create", "--from", "/dev/null", expected_status=2).stderr


def test_node_refuses_a_directory_with_other_files(shared_cluster, tmp_path):
    (tmp_path / "lost+found").mkdir()
    (tmp_path / "n0").mkdir()
    result = shared_cluster.run("node", "run", "--name", "n0", "--data-directory", tmp_path, expected_status=1)
    assert 'not empty: it has "n0"' in result.stderr
    assert sorted(os.listdir(tmp_path)) == ["lost+found", "n0"]


def test_node_list_has_versions_and_causes_of_unresponsiveness(cluster):
    cluster.kill("n3")
    version = cluster.run("--version").stdout.split()[1]
    assert [node["version"] for node in cluster.run_json("node", "list")["nodes"]] == [version] * 3 + [None]
    for words in (["node", "list"], ["scan"], ["status"]):
        assert re.search("node n3: .*Connection refused", cluster.run(*words).stdout)


def test_control_characters_are_escaped(shared_cluster):
    result = shared_cluster.run("cluster", "start", "a\x1b[2J\nb", "--json", expected_status=2)
    assert "a\\x1b[2J\\x0ab" in result.stderr
    assert "a\x1b[2J\nb" in json.loads(result.stdout)["message"]


def test_failed_write_to_standard_output_is_an_error(shared_cluster):
    with open("/dev/full", "w") as full_device:
        assert "standard output" in shared_cluster.run("cluster", "ps", stdout=full_device, expected_status=1).stderr


@pytest.mark.parametrize("line, expected_words", [
    ("fhv vol", ["volume"]),
    ("fhv cluster thr", ["throttle"]),
    ("fhv cluster up --nodes 3 --link", ["--link-rate"]),
    ("fhv volume create v --kind b", ["block", "bucket"]),
    ("fhv verb han", ["handoff"]),
    ("fhv scan --cluster s", []),
])
def test_bash_completion(empty_cluster, line, expected_words):
    script = empty_cluster.run("generate", "completion").stdout
    script += f'COMP_WORDS=({line}); COMP_CWORD={line.count(" ")}; _fhv_complete; echo "${{COMPREPLY[@]}}"'
    assert subprocess.check_output(["bash", "-euc", script], text=True).split() == expected_words


@pytest.mark.parametrize("command, parameter_name", [
    ("volume create clone --kind block --size 1M --from-snapshot ''", "--from-snapshot"),
    ("volume create --kind bucket --tenant= first second", "--tenant"),
    ("volume delete disk --force=", "--force"),
    ("volume delete disk ''", "NAME"),
    ("drain --node n0 --rack '' --dry-run", "--rack"),
    ("move disk --to n0 --from ''", "--from"),
    ("snapshot import disk --owner ''", "--owner"),
    ("credential create holder --volume-name disk --output ''", "--output"),
    ("key list --tenant ''", "--tenant"),
])
def test_empty_value_is_a_usage_error(shared_cluster, tmp_path, command, parameter_name):
    result = shared_cluster.run(*shlex.split(command), expected_status=2, stdin=subprocess.DEVNULL, cwd=tmp_path)
    assert f"{parameter_name}: the value is empty" in result.stderr
