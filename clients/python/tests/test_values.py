"""The options of a load that decide how the values of a row are read."""

import io
from decimal import Decimal

import pandas as pd
import pytest

import deltaspan
from deltaspan import values


def compute_distances(client, snapshot, source):
    table = client.run_sssp(snapshot, source).select_rows().to_arrow()
    return dict(zip(table["vertex"].to_pylist(), table["distance"].to_pylist(), strict=True))


def test_signed_ids_and_directions(client, snapshot_name):
    smallest = -(2**63)
    frame = pd.DataFrame(
        {"u": [-7, 2, 4], "v": [smallest, -7, 2], "length": [5, 4, 1], "oneway": ["F", "T", "B"]}
    )
    with pytest.raises(deltaspan.DeltaspanError, match="direction_values"):
        client.load_snapshot(snapshot_name, frame)
    meanings = {"F": "forward", "T": "backward"}
    snapshot = client.load_snapshot(snapshot_name, frame, direction_values=meanings)
    assert (snapshot.directed, snapshot.id_type) == (True, "integer")
    assert compute_distances(client, snapshot, -7) == {-7: 0, smallest: 5, 2: 4, 4: 5}
    assert client.run_sssp(snapshot, -7).get_distance(-7, smallest) == 5


def test_durations_and_range_index(client, snapshot_name):
    durations = pd.to_timedelta([1500, 1500], unit="ms")
    frame = pd.DataFrame({"source": [1, 1], "target": [2, 2], "duration": durations})
    frame.index = pd.RangeIndex(11, 9, -1, name="edge_id")
    snapshot = client.load_snapshot(snapshot_name, frame, directed=True)
    assert compute_distances(client, snapshot, 1) == {1: 0, 2: Decimal("1.5")}
    assert client.run_mst(snapshot).get_edges()["edge_id"].tolist() == [10]


@pytest.mark.parametrize(
    ("text", "options", "expected"),
    [
        ("a;b;1.250\n", {"decimal_separator": ","}, {"b": 1250}),
        ("a,b,\na,c,3\n", {"skip_missing_weights": True}, {"c": 3}),
        ("a,b,\na,c,3\n", {"default_weight": 2, "expected_edge_count": 2}, {"b": 2, "c": 3}),
        ("a,2.0,1\n2,b,3\n", {"normalize_ids": True}, {"2": 1, "b": 4}),
    ],
)
def test_error_names_the_option_that_decides(client, snapshot_name, text, options, expected):
    content = (("u;v;w\n" if ";" in text else "u,v,w\n") + text).encode()
    with pytest.raises(deltaspan.DeltaspanError, match=next(iter(options))):
        client.load_snapshot(snapshot_name, io.BytesIO(content), directed=True)
    snapshot = client.load_snapshot(snapshot_name, io.BytesIO(content), directed=True, **options)
    assert compute_distances(client, snapshot, "a") == {"a": 0} | expected


def test_sorts_sets_of_ids_and_keeps_other_orders():
    letters = list("abcdefghijklmnop")
    assert values.format_ids("sources", set(letters)) == letters
    assert values.format_ids("sources", frozenset([16, -3, 9])) == ["-3", "9", "16"]
    assert values.format_ids("sources", {"b": 1, "a": 2}.keys()) == ["b", "a"]
