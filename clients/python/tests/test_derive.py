"""A derived snapshot gives the results of its changed edge list."""

import io

import pandas as pd
import pyarrow as pa
import pytest
from graphs import COLUMNS, compute_distances, create_grid_edges, list_rows

import deltaspan

EDGES = [(f"v{source}", f"v{target}", weight) for source, target, weight in create_grid_edges(8, 1)]


@pytest.fixture
def base(client, snapshot_name):
    return client.load_snapshot(snapshot_name, pd.DataFrame(EDGES, columns=COLUMNS), directed=False)


@pytest.mark.parametrize(
    "removals",
    [[0, 5], pd.Series([5, 0]), pa.array([0, 5]), pd.DataFrame({"edge_id": [0, 5], "why": "ice"})],
)
def test_applies_tables_of_changes(client, base, removals):
    added = [("v0", "island", 1.5), ("island", "v63", 2.0)]
    derived = client.derive_snapshot(
        base,
        base.snapshot + "-next",
        update_weights=pd.DataFrame({"edge_id": [1, 2], "toll": [0.25, 7.0]}),
        update_columns={"weight": "toll"},
        remove_edges=removals,
        add_edges=pd.DataFrame(added, columns=COLUMNS),
        wait_for_index=True,
    )
    edges = [(*EDGES[1][:2], 0.25), (*EDGES[2][:2], 7), *EDGES[3:5], *EDGES[6:], *added]
    assert (derived.base, derived.edge_count) == (base.snapshot, len(edges))
    rows = list_rows(client.select_edges(derived).to_arrow().sort_by("edge_id"))
    assert [(source, target, float(weight)) for _, source, target, weight in rows] == edges
    table = client.run_sssp(derived, ["island"]).select_rows().to_arrow()
    distances = {vertex: float(distance) for _, vertex, distance in list_rows(table)}
    assert distances == compute_distances(edges, "island")


def test_names_the_row_of_an_unknown_id(client, base):
    updates = pd.DataFrame({"edge_id": [1, 999], "weight": 1})
    with pytest.raises(deltaspan.InvalidInputError, match="update_weights, row 2: edge_id 999"):
        client.derive_snapshot(base, base.snapshot + "-next", update_weights=updates)
    assert client.list_snapshots(prefix=base.snapshot + "-") == []


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize(
    "text",
    [
        "from,to,km\n-1,2,3\n2,2,0\n2,9000000000000000000,9000000000000000000\n",
        'edge_id,from,to,km,oneway\n7,a b,"c,d",0.25,yes\n3,007,a b,1234.5,no\n5,ü,007,1,-1\n',
        "from,to,cost,reverse_cost\n1,2,0.30000000000000004,1e-9\n2,3,,7\n3,1,2,\n",
    ],
)
def test_export_loads_to_the_same_snapshot(cluster, client, snapshot_name, tmp_path, text, suffix):
    first = client.load_snapshot(snapshot_name, io.BytesIO(text.encode()), directed=True)
    path = client.export_snapshot(first, tmp_path / f"python.{suffix}")
    cluster.run_command("snapshot", "export", snapshot_name, "--output", tmp_path / f"cli.{suffix}")
    assert path.read_bytes() == (tmp_path / f"cli.{suffix}").read_bytes()
    second = client.load_snapshot(snapshot_name + "-again", path, directed=True)
    tables = [client.select_edges(each).to_arrow().sort_by("edge_id") for each in (first, second)]
    assert tables[0].num_rows == 3
    assert tables[0] == tables[1]
