"""What no process can tell about a file of 0.5 (journal/bugs/membership/edit_of_file_without_digest_is_lost.md)."""

from integration.test_published_inventory import fleet  # noqa: F401
from known_bugs.expectations import expect_equal, parametrize_trigger


@parametrize_trigger("a later version precedes the first command that could add the digest")
def test_edit_of_a_file_without_a_digest_is_kept(fleet, has_trigger):  # noqa: F811
    cluster, hosts = fleet
    cluster.run("cluster", "publish")
    path = cluster.directory / "cluster.toml"
    lines = [line for line in path.read_text().splitlines() if not line.startswith("#")]
    path.write_text("\n".join(lines).replace('rack = "c"', 'rack = "e"'))
    if not has_trigger:
        cluster.run("node", "list")
    cluster.run("cluster", "publish", "--cluster", hosts["b1"].directory)
    cluster.run("node", "list")
    expect_equal((cluster.directory / "cluster.toml.unpublished").exists(), True)
