"""Full-precision weights are added exactly and rounded once, like ``math.fsum``."""

import math
import random
from fractions import Fraction

import pandas as pd
import pytest
from graphs import COLUMNS, compute_distances, create_grid_edges, list_rows

SOURCES = [1234, 0, 777]
WEIGHT_STYLES = {
    "sevenths": lambda generator: generator.randint(1, 9) / 7,
    "tiny-beside-large": lambda generator: generator.choice([0.0, 1e-9, 1e6 / 3, 1e6 / 3, 0.1]),
    "extreme": lambda generator: generator.choice([5e-324, 0.1, 0.2, 0.3, 1e300]),
}


def create_edges(style):
    generator = random.Random(style)
    return [(*edge[:2], WEIGHT_STYLES[style](generator)) for edge in create_grid_edges(40, 1)]


def load_edges(client, snapshot_name, edges, **options):
    frame = pd.DataFrame(edges, columns=COLUMNS)
    return client.load_snapshot(
        snapshot_name, frame, directed=False, wait_for_index=True, **options
    )


def list_distances(edges):
    return sorted(
        (source, vertex, float(distance))
        for source in SOURCES
        for vertex, distance in compute_distances(edges, source).items()
    )


@pytest.mark.parametrize("use_index", [True, False])
@pytest.mark.parametrize("style", WEIGHT_STYLES)
def test_matches_dijkstra_on_fractions(client, snapshot_name, style, use_index):
    edges = create_edges(style)
    snapshot = load_edges(client, snapshot_name, edges)
    assert (snapshot.weight_type, snapshot.exact_sums) == ("float64", True)
    result = client.get_sssp_result(client.submit_sssp(snapshot, SOURCES, use_index=use_index))
    expected = list_distances([(*edge[:2], Fraction(edge[2])) for edge in edges])
    assert sorted(list_rows(result.select_rows().to_arrow())) == expected

    limit = sorted(row[2] for row in expected)[len(expected) // 2]
    rows = list_rows(result.select_rows(max_distance=limit).to_arrow())
    assert sorted(rows) == [row for row in expected if row[2] <= limit]
    nearest = {}
    for row in sorted(expected, key=lambda row: (row[2], SOURCES.index(row[0]))):
        nearest.setdefault(row[1], row)
    rows = list_rows(result.select_rows(nearest=True).to_arrow())
    assert sorted(rows) == sorted(nearest.values())

    for source, vertex, distance in expected[7::601]:
        assert result.get_distance(source, vertex) == distance
        route = result.get_path(source, vertex).to_arrow().to_pydict()
        weights = route["weight"]
        assert math.fsum(weights) == distance
        assert route["distance"] == [math.fsum(weights[: end + 1]) for end in range(len(weights))]


def test_weight_type_float64_rounds_every_addition(client, snapshot_name):
    edges = create_edges("sevenths")
    snapshot = load_edges(client, snapshot_name, edges, weight_type="float64")
    assert not snapshot.exact_sums
    rows = list_rows(client.run_sssp(snapshot, SOURCES).select_rows().to_arrow())
    assert sorted(rows) == list_distances(edges)
    assert sorted(rows) != list_distances([(*edge[:2], Fraction(edge[2])) for edge in edges])
