"""Input that may not be exactly one whole table is refused alike through every interface."""

import os
import re
import subprocess

import pytest
from conftest import LAUNCHER

import deltaspan

UUID = "a8e42d81-4ec6-4ae3-af14-f4175764d3b7"
SPARK_PARTS = [f"part-0000{index}-{UUID}-c000.csv" for index in (0, 2)]
ICEBERG = [f"t/metadata/00002-{UUID}.metadata.json", "t/data/k=1/a.csv", "t/data/k=1/b.csv"]
DAYS = ["t/dt=1/a", "t/dt=2/a"]
UNCOMMITTED = "allow_uncommitted_files"

# The files, the paths to load, the expected error and the option that overrides it.
REFUSED_CASES = {
    "iceberg": (ICEBERG, ["t/data/k=1"], "Iceberg format.*export", None),
    "iceberg-glob": (ICEBERG, ICEBERG[1:], "Iceberg format", UNCOMMITTED),
    "delta": (["t/_delta_log/0.json", "t/k=1/a.csv"], ["t/k=1"], "Delta Lake", None),
    "nested-hudi": (["all/t/.hoodie/a", "all/t/eu/a.csv"], ["all"], "Hudi", None),
    "hive": (["t/base_0000002/a", "t/delta_0000003_0000003_0000/a"], ["t"], "Hive", None),
    "spark": ([f"t/k=1/{part}" for part in SPARK_PARTS], ["t"], "no _SUCCESS", UNCOMMITTED),
    "spark-glob": (SPARK_PARTS, SPARK_PARTS, "no _SUCCESS", UNCOMMITTED),
    "hadoop": (["t/part-00000", "t/.part-00000.crc"], ["t"], "no _SUCCESS", UNCOMMITTED),
    "append": (["t/_SUCCESS", "t/_temporary/0", "t/a"], ["t"], "_temporary", UNCOMMITTED),
    "dated": (
        ["t/eu/loaded=2026-01-01/a", "t/eu/loaded=2026-01-02/a"],
        ["t"],
        r"loaded=\*, with the values 2026-01-01, 2026-01-02",
        "all_partitions",
    ),
    "days": (["t/year=2026/day=1/a", "t/year=2026/day=2/a"], ["t"], r"day=\*", "all_partitions"),
    "named-days": (DAYS, ["t/dt=1", "t/dt=2"], r"dt=\*", "all_partitions"),
    "named-day-files": (DAYS, DAYS, r"dt=\*", "all_partitions"),
    "pig-glob": (["t/.pig_header", "t/part-0"], ["t/part-0"], "pig_header has the header", None),
    "dated-formats": (["t/e_20260101.csv", "t/e_20260102.txt"], ["t"], r"e_\*", "all_partitions"),
    "dated-files": (["t/e_20260101.csv", "t/e_20260102.csv"], ["t"], r"e_\*", "all_partitions"),
    "direction": (["t/oneway=0/a", "t/oneway=1/a"], ["t"], "key 'oneway'", "all_partitions"),
    "manifest": (["t/e_0000", "t/e_manifest"], ["t"], "e_manifest is not a part", None),
    "checksum": (["t/a.csv", "t/a.csv.sha256"], ["t"], "a.csv.sha256 is not a part", None),
}
# The files, the paths to load and the expected edge count.
ACCEPTED_CASES = {
    "one-table-file": (ICEBERG, ICEBERG[1:2], 1),
    "spark-partition": (["t/_SUCCESS", *(f"t/k=1/{part}" for part in SPARK_PARTS)], ["t/k=1"], 2),
    "regions": (["t/dt=2026-01-01/region=eu/part-00000", "t/dt=2026-01-01/region=us/a"], ["t"], 2),
    "temporary-names": (["t/a.tmp", "t/b.tmp"], ["t"], 2),
    "named-regions": (["t/k=1/a", "t/k=2/manifest.csv"], ["t/k=1", "t/k=2"], 2),
}


def run_load(cluster, name, *arguments, **options):
    command = [LAUNCHER, "load", "--config", cluster.config_path, "--name", name, "--directed"]
    return subprocess.run([*command, *arguments], capture_output=True, timeout=300, **options)


@pytest.fixture(params=["cli", "python", "import"])
def load_paths(request, cluster, client, snapshot_name):
    """Writes files of one edge each, loads some paths, and returns the edge count or the error."""
    directory = cluster.import_directory / snapshot_name

    def load(files, names, option=None):
        for file in files:
            (directory / file).parent.mkdir(parents=True, exist_ok=True)
            (directory / file).write_text("1,2,3")
        paths = [directory / name for name in names]
        if request.param == "cli":
            flags = ["--" + option.replace("_", "-")] if option else []
            process = run_load(cluster, snapshot_name, *paths, *flags, text=True)
            if process.returncode == 2:
                return re.sub(
                    r"--([a-z-]+)", lambda flag: flag[1].replace("-", "_"), process.stderr
                )
        else:
            options = {"server_side": request.param == "import"} | (
                {option: True} if option else {}
            )
            try:
                client.load_snapshot(snapshot_name, paths, directed=True, **options)
            except deltaspan.InvalidInputError as error:
                return str(error)
        return client.get_snapshot(snapshot_name).edge_count

    return load


@pytest.mark.parametrize("case", REFUSED_CASES)
def test_refuses_directory(load_paths, case):
    files, names, pattern, option = REFUSED_CASES[case]
    assert re.search(f"{pattern}.*{option or ''}", str(load_paths(files, names)))
    if case in ("iceberg-glob", "spark", "dated", "named-day-files"):
        assert load_paths(files, names, option) == 2


@pytest.mark.parametrize("case", ACCEPTED_CASES)
def test_accepts_directory(load_paths, case):
    files, names, edge_count = ACCEPTED_CASES[case]
    assert load_paths(files, names) == edge_count


@pytest.mark.parametrize(
    ("link", "target", "is_refused"),
    [("current", "oneway=no", False), ("oneway=no", "region=eu", True)],
)
def test_checks_partition_keys_as_typed(
    load_paths, cluster, snapshot_name, link, target, is_refused
):
    directory = cluster.import_directory / snapshot_name
    directory.mkdir()
    (directory / link).symlink_to(target)
    outcome = load_paths([f"{target}/a"], [link])
    assert "partition key 'oneway'" in str(outcome) if is_refused else outcome == 1


@pytest.fixture
def load_links(load_paths, cluster, snapshot_name):
    """Creates links and ``files``, and loads ``names`` or else the links."""

    def load(targets_by_link, files, names=None):
        directory = cluster.import_directory / snapshot_name
        for link, target in targets_by_link.items():
            (directory / link).parent.mkdir(parents=True, exist_ok=True)
            (directory / link).symlink_to(directory / target)
        return load_paths(files, names or list(targets_by_link))

    return load


def test_loads_a_link_to_another_value_of_its_key(load_links):
    assert load_links({"scenario=1/a": "scenario=0/a"}, ["scenario=0/a"]) == 1


def test_joins_links_to_the_latest_date_of_each_region(load_links):
    links = {"eu": "t/eu/dt=1", "us": "t/us/dt=2"}
    assert load_links(links, ["t/eu/dt=1/a", "t/us/dt=2/a"]) == 2


def test_command_line_requires_final_newline_only_of_pipes(cluster, snapshot_name, tmp_path):
    process = run_load(cluster, snapshot_name, "-", input=b"1,2,3\n2,3,4")
    assert (process.returncode, b"--allow-missing-newline" in process.stderr) == (2, True)
    process = run_load(cluster, snapshot_name, "-", "--allow-missing-newline", input=b"1,2,3")
    assert process.returncode == 0, process.stderr
    (tmp_path / "edges.csv").write_text("1,2,3")
    with (tmp_path / "edges.csv").open() as file:
        assert run_load(cluster, f"{snapshot_name}-file", "-", stdin=file).returncode == 0


def test_python_requires_final_newline_of_pipes(client, snapshot_name):
    def load_pipe(**options):
        read_end, write_end = os.pipe()
        os.write(write_end, b"1,2,3")
        os.close(write_end)
        with os.fdopen(read_end, "rb") as pipe:
            return client.load_snapshot(snapshot_name, pipe, directed=True, **options)

    with pytest.raises(deltaspan.InvalidInputError, match="allow_missing_newline=True"):
        load_pipe()
    assert load_pipe(allow_missing_newline=True).edge_count == 1


def test_names_url_as_unsupported(cluster, client, snapshot_name):
    assert b"s3://bucket/e is a URL" in run_load(cluster, snapshot_name, "s3://bucket/e").stderr
    with pytest.raises(deltaspan.InvalidInputError, match="gs://bucket/e is a URL"):
        client.load_snapshot(snapshot_name, "gs://bucket/e", directed=True, server_side=True)
