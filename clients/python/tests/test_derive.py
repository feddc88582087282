"""A derived snapshot gives the results of its changed edge list."""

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
    table = client.run_sssp(derived, ["island"]).select_rows().to_arrow()
    distances = {vertex: float(distance) for _, vertex, distance in list_rows(table)}
    assert distances == compute_distances(edges, "island")


def test_names_the_row_of_an_unknown_id(client, base):
    updates = pd.DataFrame({"edge_id": [1, 999], "weight": 1})
    with pytest.raises(deltaspan.InvalidInputError, match="update_weights, row 2: edge_id 999"):
        client.derive_snapshot(base, base.snapshot + "-next", update_weights=updates)
    assert client.list_snapshots(prefix=base.snapshot + "-") == []
