"""Pairs, routes, sums, flows, differences and geometries through the Python client."""

import io
import json
import logging
import struct
from decimal import Decimal

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import urllib3
from graphs import list_rows

import deltaspan
from deltaspan.transport import create_post

EDGES = b"""edge_id,source,target,weight,km,distance
1,a,b,2,1.5,10
2,b,c,3,2.25,20
3,a,c,9,1,30
4,c,"d,x",1,0.5,40
5,y,z,1,1,50
"""
VERTICES = b"vertex,longitude,latitude\na,2.5,48\nb,-0.0001,48.25\nc,3,-49\n"


@pytest.fixture(scope="module")
def result(client):
    snapshot = client.load_snapshot(
        "routes",
        io.BytesIO(EDGES),
        directed=True,
        columns={"weight": "weight"},
        attributes=["km", "distance"],
        vertices=io.BytesIO(VERTICES),
    )
    return client.run_sssp(snapshot, ["a", "b"])


def test_pairs_may_be_tuples_or_any_table(result):
    columns = {"source": ["b", "a", "a", "a"], "vertex": ["a", "c", "c", "a"]}
    tuples = zip(*columns.values(), strict=True)
    series = pd.Series(zip(*columns.values(), strict=True))
    frame = pd.DataFrame(columns)
    row_series = (row for _, row in frame.iterrows())
    tables = (frame, frame.assign(dtype="truck"), pl.DataFrame(columns), pa.table(columns))
    for pairs in (tuples, series, row_series, frame.to_records(index=False), *tables):
        rows = result.select_rows(pairs=pairs, sum_attributes=["km", "distance"]).to_arrow()
        assert rows.column_names == ["source", "vertex", "distance", "km", "distance_sum"]
        assert sorted(list_rows(rows)) == [
            ("a", "a", 0, 0, 0),
            ("a", "c", 5, Decimal("3.75"), 30),
            ("b", "a", None, None, None),
        ]
    assert result.select_rows(pairs=[]).to_arrow().num_rows == 0
    records = [{"source": "a", "vertex": "b"}]
    for pairs in (["ab"], [("a", "b", "c")], records, pd.DataFrame({"from": ["a"], "to": ["b"]})):
        with pytest.raises(deltaspan.InvalidInputError, match="pairs"):
            result.select_rows(pairs=pairs)


def test_routes_and_sums_equal_those_of_a_path(result):
    routes = result.select_routes([("a", "d,x")], sum_attributes="km").to_arrow()
    path = result.get_path("a", "d,x", sum_attributes="km")
    assert [row[3:] for row in list_rows(routes)] == list_rows(path.to_arrow())
    assert routes["km"].to_pylist() == [Decimal("1.5"), Decimal("3.75"), Decimal("4.25")]
    assert result.get_sums("a", "d,x", "km") == {"km": Decimal("4.25")}
    assert result.get_sums("a", "a", "km") == {"km": 0}
    assert result.get_sums("a", "z", "km") is None
    with pytest.raises(deltaspan.InvalidInputError, match="no attribute 'toll'"):
        result.get_sums("a", "z", "toll")


def test_unknown_ids_are_refused_or_noted(client, result, caplog):
    pairs = [("a", "c"), ("c", "a"), ("a", "gone")]
    with pytest.raises(deltaspan.InvalidInputError, match=r"source c .* skip_unknown_ids=True"):
        result.select_rows(pairs=pairs).to_arrow()
    with caplog.at_level(logging.WARNING, "deltaspan"):
        rows = result.select_rows(pairs=pairs, skip_unknown_ids=True).to_arrow()
        assert list_rows(rows) == [("a", "c", 5)]
        rows = result.select_rows(sources=["a", "q"], targets=["c", "r"], skip_unknown_ids=True)
        assert list_rows(rows.to_arrow()) == [("a", "c", 5)]
        search = client.run_sssp("routes", ["s", "b"], targets=["t"], skip_unknown_ids=True)
        assert search.sources == ["b"]
    for note in ("source c", "vertex gone", "1 listed source", "target r", "source s", "target t"):
        assert note in caplog.text
    with pytest.raises(deltaspan.InvalidInputError, match="unknown source s"):
        client.run_sssp("routes", ["s"], skip_unknown_ids=True)


def test_notes_sources_that_reach_few_vertices(client, snapshot_name, caplog):
    edges = pd.DataFrame({"source": range(300), "target": range(1, 301), "weight": 1})
    snapshot = client.load_snapshot(snapshot_name, edges, directed=True)
    with caplog.at_level(logging.WARNING, "deltaspan"):
        client.run_sssp(snapshot, [0, 297, 298, 300])
    assert "2 of 4 sources reach under 1% of the vertices: 298, 300" in caplog.text


def test_base_may_have_other_vertices_and_weights(client, result):
    added = pd.DataFrame({"source": ["a", "b"], "target": ["new", "y"], "weight": [0.5, 4]})
    added = added.assign(edge_id=[6, 7], km=1, distance=1)
    derived = client.derive_snapshot("routes", "routes-added", add_edges=added, remove_edges=[4])
    changed = client.run_sssp(derived, ["b", "a"])
    assert sorted(list_rows(changed.select_rows(sources="a", base=result).to_arrow())) == [
        ("a", "d,x", 6, None),
        ("a", "new", None, Decimal("0.5")),
        ("a", "y", None, 6),
        ("a", "z", None, 7),
    ]
    with pytest.raises(deltaspan.InvalidInputError, match="source b is not a source"):
        changed.select_rows(base=client.run_sssp("routes", "a")).to_arrow()


def test_flows_of_a_table_or_a_file(result, tmp_path, caplog):
    demands = pd.DataFrame(
        {"source": ["a", "b", "a"], "vertex": ["c", "c", "z"], "load, t": [1, 2, 7]}
    )
    expected = [(1, "a", "b", 1), (2, "b", "c", 3)]
    with caplog.at_level(logging.WARNING, "deltaspan"):
        flows = result.get_edge_flows(demands, columns={"demand": "load, t"})
    assert list(flows.itertuples(index=False, name=None)) == expected
    assert (
        "1 of 3 rows, whose demand is 7, are unreachable; the first is demands, row 3"
        in caplog.text
    )
    path = tmp_path / "orders.csv"
    path.write_text("from;to;trips\r\na;c;1,5\r\n\r\na;gone;2\r\n")
    with pytest.raises(deltaspan.InvalidInputError, match=r"orders.csv, line 4: vertex gone"):
        result.get_edge_flows(path)
    output = result.select_edge_flows(path, skip_unknown_ids=True).export_file(tmp_path / "out.csv")
    assert output.read_text() == "edge_id,source,target,flow\n1,a,b,1.5\n2,b,c,1.5\n"


def test_flows_keep_the_events_of_their_query_parameter(cluster, result):
    config = deltaspan.ClientConfig.read_file(cluster.config_path)
    response = urllib3.PoolManager(
        ca_cert_data=config.certificate, server_hostname="deltaspan"
    ).request(
        "POST",
        f"https://{config.addresses[0]}/v1/jobs/{result.job_id}/flows?events=true",
        body=b"source,vertex,demand\na,b,2\n",
        headers={"Authorization": f"Bearer {config.token}"},
    )
    events, table = response.data.split(b"\n\n")
    assert {"progress": 1} in map(json.loads, events.splitlines())
    assert table == b"edge_id,source,target,flow\n1,a,b,2\n"


def test_geometry_in_every_format(client, result, tmp_path):
    rows = result.select_routes([("a", "d,x")], geometry=True)
    lines = [(2.5, 48, -0.0001, 48.25), (-0.0001, 48.25, 3, -49)]
    table = pq.read_table(rows.export_file(tmp_path / "routes.parquet"))
    expected = [struct.pack("<bii4d", 1, 2, 2, *line) for line in lines]
    assert table["geometry"].to_pylist() == [*expected, None]
    column = json.loads(table.schema.metadata[b"geo"])["columns"]["geometry"]
    assert column == {"encoding": "WKB", "geometry_types": ["LineString"]}
    text = pd.read_csv(rows.export_file(tmp_path / "routes.csv")).geometry[0]
    assert text == "LINESTRING (2.5 48, -0.0001 48.25)"

    def read_features(selection):
        return json.loads(selection.export_file(tmp_path / "map.geojson").read_text())["features"]

    assert read_features(result.select_rows(sources="a", targets="c")) == [
        {
            "type": "Feature",
            "properties": {"source": "a", "vertex": "c", "distance": 5},
            "geometry": {"type": "Point", "coordinates": [3, -49]},
        }
    ]
    assert read_features(result.select_rows(targets="z", omit_unreached=True)) == []
    forest = read_features(client.run_mst("routes").select_rows())
    geometries = {feature["properties"]["edge_id"]: feature["geometry"] for feature in forest}
    assert geometries[2]["coordinates"] == [[-0.0001, 48.25], [3, -49]]
    assert geometries[5] is None


def test_rows_are_an_arrow_stream_that_names_its_job(result, tmp_path):
    rows = result.select_rows()
    assert pa.table(rows) == rows.to_arrow()
    assert pl.DataFrame(rows).height == 7
    assert duckdb.from_arrow(rows).aggregate("sum(distance)").fetchall() == [(20,)]
    metadata = pq.read_metadata(rows.export_file(tmp_path / "rows.parquet")).metadata
    assert metadata == {
        b"deltaspan.job_id": result.job_id.encode(),
        b"deltaspan.snapshot": b"routes",
    }


@pytest.mark.parametrize(
    "options",
    [
        {"nearest_count": 0},
        {"nearest_count": 2, "nearest": True},
        {"routes": True, "predecessors": True},
        {"pairs": [("a", "b")], "targets": "b"},
    ],
)
def test_refuses_contradicting_options(result, options):
    with pytest.raises(deltaspan.InvalidInputError, match=r"must be positive|exclude|only one"):
        result.select_rows(**options).to_arrow()


@pytest.mark.parametrize(
    "changes",
    [
        {"addresses": [99]},
        {"addresses": [-1]},
        {"source_indexes": [2]},
        {"source_indexes": []},
        {"cuts": [0, 2]},
        {"cuts": [1, 0]},
        {"cuts": []},
        {"piece_pair_count": 0},
    ],
)
def test_refuses_a_piece_that_no_plan_has(client, result, changes):
    block = {"source_indexes": [0], "addresses": [0], "zipped": True, "piece_pair_count": 1}
    piece = {"export": {"routes": True}, "cell": 0, "index": 0, "block": block | changes}
    request = create_post(f"/v1/jobs/{result.job_id}/export-piece", piece)
    with pytest.raises(deltaspan.InvalidInputError, match="not one of the plan"):
        client._transport.send_request(request)
