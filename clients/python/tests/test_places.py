"""Attributes, coordinates, inbound runs and trees over terminals."""

import networkx as nx
import numpy as np
import pandas as pd
import polars as pl
import pytest

import deltaspan

EDGES = pd.DataFrame(
    {
        "from": ["a", "b", "c", "d", "b"],
        "to": ["b", "c", "a", "c", "d"],
        "minutes": [1, 2, 9, 1, 7],
        "km": [0.5, 1.25, 3.0, 0.1, 2.0],
    }
)
VERTICES = pd.DataFrame({"name": list("abcd"), "x": [-0.5, 0.5, 0.5, 3], "y": [-1, -1, 1, 50]})


@pytest.fixture
def snapshot(client, snapshot_name):
    return client.load_snapshot(
        snapshot_name,
        EDGES,
        directed=True,
        attributes=["km"],
        vertices=VERTICES,
        vertex_columns={"vertex": "name"},
    )


def test_snaps_points_with_ties_to_the_lower_id(client, snapshot):
    assert (snapshot.attributes, snapshot.has_coordinates) == (["km"], True)
    points = pd.DataFrame({"Lon": [0, 0.5, 90], "Lat": [-1, 1.001, 0]}, index=[7, 7, 9])
    snapped = client.snap_points(snapshot, points, max_snap_distance=60_000)
    assert list(snapped.index) == [7, 7, 9]
    assert snapped.vertex.tolist() == ["a", "c", pd.NA]
    assert snapped.snap_distance.iloc[1] == 111.195
    assert "vertex" not in points

    moved = pd.DataFrame({"id": ["d"], "lon": [90.0], "lat": [0.0]})
    derived = client.derive_snapshot(snapshot, snapshot.snapshot + "-moved", vertices=moved)
    table = pl.DataFrame({"east": [90], "north": [0]})
    columns = {"longitude": "east", "latitude": "north"}
    assert client.snap_points(derived, table, columns=columns).vertex.tolist() == ["d"]


def test_breaks_ties_of_text_ids_by_code_point(client, snapshot_name):
    ids = ["\uff5e", "\U0001f600"]
    edges = pd.DataFrame({"source": ids, "target": ids[::-1], "weight": 1})
    vertices = pd.DataFrame({"vertex": ids, "lon": 1, "lat": 2})
    snapshot = client.load_snapshot(snapshot_name, edges, directed=True, vertices=vertices)
    assert client.snap_points(snapshot, vertices[["lon", "lat"]]).vertex.tolist() == [min(ids)] * 2


def test_result_for_a_polars_table_can_be_printed_and_filtered(client, snapshot):
    texts = ["near", "far"]
    points = pl.DataFrame(
        {
            "text": texts,
            "binary": [text.encode() for text in texts],
            "category": pl.Series(texts, dtype=pl.Categorical),
            "list": [texts, []],
            "array": pl.Series([texts, texts], dtype=pl.Array(pl.String, 2)),
            "struct": [{"text": text} for text in texts],
            "lon": [0.5, 90],
            "lat": [1, 0],
        }
    )
    snapped = client.snap_points(snapshot, points, max_snap_distance=np.int64(100))
    assert "far" in snapped.to_string()
    assert snapped.dropna().to_dict("records") == [
        {**points.row(0, named=True), "vertex": "c", "snap_distance": 0}
    ]


@pytest.mark.parametrize(
    ("points", "expected_message"),
    [
        (pd.DataFrame({"long": [True], "lat": [1]}), "'long' must hold numbers"),
        ("points.csv", "must be a DataFrame"),
    ],
)
def test_refuses_points_without_numbers(client, snapshot, points, expected_message):
    with pytest.raises(deltaspan.InvalidInputError, match=expected_message):
        client.snap_points(snapshot, points)


def test_previews_the_vertices(client):
    preview = client.preview_load(
        EDGES,
        directed=True,
        attributes=["km"],
        vertices=VERTICES,
        vertex_columns={"vertex": "name"},
    )
    assert len(preview.files) == 2


def test_names_the_row_of_a_bad_value(client, snapshot):
    with pytest.raises(deltaspan.InvalidInputError, match="row 2: the latitude"):
        client.snap_points(snapshot, pd.DataFrame({"lon": [0, 1], "lat": [0, None]}))
    updates = pd.DataFrame({"edge_id": [0, 1], "km": [1.0, -2.0]})
    with pytest.raises(deltaspan.InvalidInputError, match=r"row 2: attribute km .* is negative"):
        client.derive_snapshot(snapshot, snapshot.snapshot + "-bad", update_attributes=updates)


def test_runs_inbound(client, snapshot):
    result = client.run_sssp(snapshot, ["c"], direction="inbound")
    graph = nx.from_pandas_edgelist(EDGES, "from", "to", "minutes", nx.DiGraph)
    rows = result.select_rows().to_pandas()
    expected = nx.shortest_path_length(graph, target="c", weight="minutes")
    assert result.direction == "inbound"
    assert dict(zip(rows.vertex, rows.distance, strict=True)) == expected
    assert result.get_path("c", "a").vertices == ["a", "b", "c"]
    assert result.get_path("c", "c").vertices == ["c"]


@pytest.mark.parametrize(("weight", "bound"), [(5e-324, 5e-324), (2.5e-323, 1.5e-323), (0.1, 0.05)])
def test_bounds_a_tree_by_at_least_half_its_weight(client, snapshot_name, weight, bound):
    edges = pd.DataFrame({"from": ["a", "b"], "to": ["b", "c"], "weight": [weight, 1e300]})
    snapshot = client.load_snapshot(snapshot_name, edges, directed=False, weight_type="float64")
    result = client.run_mst(snapshot, terminals=["a", "b"])
    assert (result.total_weight, result.lower_bound) == (weight, bound)


def test_connects_terminals(client, snapshot):
    result = client.run_mst(snapshot, terminals=["a", "c"])
    assert sorted(result.get_edges().edge_id) == [0, 1]
    assert (result.total_weight, result.lower_bound, result.component_count) == (3, 1.5, 1)
