"""Every kind of read gives the same in Python as in the command line, in both directions."""

import io
import json
import random
import re
from decimal import Decimal
from itertools import pairwise

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from graphs import create_grid_edges, list_rows

import deltaspan

SIDE_LENGTH = 5
SOURCES = ["v0", "v12"]
TARGETS = ["v24", "v3", "island"]
PAIRS = pd.DataFrame({"source": ["v0", "v12", "v0"], "vertex": ["v24", "v3", "island"]})


@pytest.fixture(scope="module")
def snapshot(client):
    """A grid whose two directions have different weights, and an island."""
    generator = random.Random(3)
    pairs = [(f"v{u}", f"v{v}") for u, v, _ in create_grid_edges(SIDE_LENGTH, 1)]
    arcs = [*pairs, *(pair[::-1] for pair in pairs), ("island", "reef")]
    rows = [(*arc, generator.randrange(1, 99), generator.randrange(1, 9)) for arc in arcs]
    vertices = [(f"v{v}", v % SIDE_LENGTH, v // SIDE_LENGTH) for v in range(SIDE_LENGTH**2)]
    return client.load_snapshot(
        "parity",
        pd.DataFrame(rows, columns=["source", "target", "weight", "km"]),
        directed=True,
        attributes=["km"],
        vertices=pd.DataFrame(vertices, columns=["vertex", "longitude", "latitude"]),
    )


@pytest.fixture(scope="module", params=["outbound", "inbound"])
def result(client, snapshot, request):
    return client.run_sssp(snapshot, SOURCES, direction=request.param)


@pytest.fixture(scope="module")
def base(client, snapshot, result):
    name = f"parity-{result.direction}"
    derived = client.derive_snapshot(snapshot, name, remove_edges=list(range(0, 80, 7)))
    return client.run_sssp(derived, SOURCES, direction=result.direction)


def write_table(path, table):
    table.to_csv(path, index=False)
    return path


def assert_same_table(cluster, directory, rows, arguments, extension="parquet"):
    expected = directory / f"expected.{extension}"
    cluster.run_command(*arguments, "--output", expected)
    assert rows.export_file(directory / f"actual.{extension}").read_bytes() == expected.read_bytes()
    if extension == "parquet":
        assert list_rows(rows.to_arrow()) == list_rows(pq.read_table(expected)) != []


@pytest.mark.parametrize(
    ("options", "extension"),
    [
        ({}, "csv"),
        ({"sources": "v12", "max_distance": 90}, "parquet"),
        ({"nearest": True, "geometry": True}, "geojson"),
        ({"targets": TARGETS, "nearest_count": 2, "omit_unreached": True}, "parquet"),
        ({"targets": TARGETS, "predecessors": True, "sum_attributes": "km"}, "parquet"),
        ({"pairs": PAIRS, "routes": True, "sum_attributes": "km"}, "parquet"),
        ({"base": True}, "parquet"),
    ],
)
def test_exports(cluster, result, base, tmp_path, options, extension):
    options = {name: base.job_id if name == "base" else value for name, value in options.items()}
    arguments = ["export", result.job_id]
    for name, value in options.items():
        if name in ("targets", "pairs"):
            table = value if name == "pairs" else pd.DataFrame({"vertex": value})
            arguments += [f"--{name}-file", write_table(tmp_path / f"{name}.csv", table)]
        else:
            flag = {"sources": "source", "sum_attributes": "sum"}.get(name, name).replace("_", "-")
            arguments.append(f"--{flag}" if value is True else f"--{flag}={value}")
    assert_same_table(cluster, tmp_path, result.select_rows(**options), arguments, extension)


def test_flows(cluster, result, tmp_path):
    demands = PAIRS.assign(tons=[2, 3, 5])
    path = write_table(tmp_path / "demands.csv", demands)
    arguments = ["flows", result.job_id, "--demand-file", path]
    assert_same_table(cluster, tmp_path, result.select_edge_flows(demands), arguments)


def test_lookups(cluster, result):
    arguments = [result.job_id, "v0", "v24", "--sum=km"]
    distance = json.loads(cluster.run_command("distance", *arguments, "--json"))
    assert result.get_distance("v0", "v24") == int(distance["distance"])
    assert result.get_distance_table(TARGETS).loc["v0", "v24"] == int(distance["distance"])
    assert result.get_sums("v0", "v24", "km") == {"km": Decimal(distance["sums"]["km"])}
    edges = pd.read_csv(io.StringIO(cluster.run_command("path", *arguments)))
    path = result.get_path("v0", "v24", sum_attributes="km")
    assert list_rows(path.to_arrow()) == list(edges.itertuples(index=False, name=None))
    assert list(pairwise(path.vertices)) == list(zip(edges.source, edges.target, strict=True))
    assert path.vertices[0] == ("v24" if result.direction == "inbound" else "v0")


def test_tree_and_snapshot(cluster, client, snapshot, tmp_path):
    tree = client.run_mst(snapshot)
    assert_same_table(cluster, tmp_path, tree.select_rows(), ["export", tree.job_id])
    cluster.run_command("snapshot", "export", "parity", "--output", tmp_path / "edges.parquet")
    actual = client.export_snapshot(snapshot, tmp_path / "actual.parquet")
    assert actual.read_bytes() == (tmp_path / "edges.parquet").read_bytes()


@pytest.mark.parametrize(
    ("header", "columns", "expected_cause"),
    [
        ("name,Lat,Long", {}, None),
        ("X,Y,x,y", {"longitude": "x", "latitude": "y"}, None),
        ("lon_,lon,lat", {"longitude": "lon"}, None),
        ("vertex,snap_distance,x,y", {}, None),
        ("x,y,lon,lat", {}, "longitude=NAME"),
        ("vertex,lon,lat", {}, "rename the column"),
        ("east,north", {"longitude": "east"}, "for the latitude"),
    ],
)
def test_snap(cluster, client, snapshot, tmp_path, header, columns, expected_cause):
    names = header.split(",")
    values = {name: pa.array([index + 0.1], pa.float32()) for index, name in enumerate(names)}
    points, output = pa.table(values), tmp_path / "snapped.parquet"
    pq.write_table(points, tmp_path / "points.parquet")
    arguments = ["snap", "parity", tmp_path / "points.parquet", "--output", output]
    arguments += [f"--columns={role}={name}" for role, name in columns.items()]
    if expected_cause is None:
        cluster.run_command(*arguments)
        snapped = client.snap_points(snapshot, points, columns=columns)
        assert list(snapped.columns) == pq.read_table(output).column_names
        assert snapped.to_dict("records") == pq.read_table(output).to_pylist()
    else:
        with pytest.raises(AssertionError, match=expected_cause):
            cluster.run_command(*arguments)
        python_cause = re.sub(r"(\w+)=NAME", r'"\1": "NAME"', expected_cause)
        with pytest.raises(deltaspan.InvalidInputError, match=python_cause):
            client.snap_points(snapshot, points, columns=columns)


def test_pairs_skip_the_points_that_snap_has_left_without_a_vertex(
    cluster, client, snapshot, result, tmp_path
):
    points = pd.DataFrame({"source": "v0", "lon": [4, 90], "lat": [4, 0]})
    pairs = client.snap_points(snapshot, points, max_snap_distance=1)
    arguments = ["export", result.job_id, "--pairs-file", write_table(tmp_path / "in.csv", pairs)]
    assert_same_table(cluster, tmp_path, result.select_rows(pairs=pairs), arguments)
    assert result.select_rows(pairs=pa.table(pairs)).to_arrow().num_rows == 1


class ShortWriter(io.BytesIO):
    """Like an unbuffered file that a signal interrupts, it takes only a part of each write."""

    def write(self, content):
        return super().write(content[:7])


@pytest.mark.parametrize("file_format", ["csv", "parquet"])
def test_stream_is_whole_despite_short_writes(result, tmp_path, file_format):
    for rows in (result.select_rows(), result.select_edge_flows(PAIRS.assign(demand=1))):
        file = ShortWriter()
        rows.write_stream(file, file_format=file_format)
        assert file.getvalue() == rows.export_file(tmp_path / f"rows.{file_format}").read_bytes()
