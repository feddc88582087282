"""Runs the commands of docs/recipes.md, and compares their outputs with NetworkX."""

import json
import os
import random
import re
import shutil
import subprocess
from collections import Counter
from itertools import pairwise
from pathlib import Path

import networkx as nx
import pandas as pd
import pytest
from graphs import create_grid_edges

REPOSITORY = Path(__file__).parents[3]
OSM_HEADING = "## From OpenStreetMap"
CSV_RECIPES, OSM_RECIPE = (REPOSITORY / "docs/recipes.md").read_text().split(OSM_HEADING)
README_SECTIONS = (REPOSITORY / "README.md").read_text().split("\n## ")
FIRST_RUN = next(section for section in README_SECTIONS if section.startswith("A first run"))
SIDE_LENGTH = 12
ISLAND = 900
DEPOTS = [0, 77, 143]
CUSTOMERS = [5, 60, 100, 131, ISLAND]
SITES = [3, 70, 140]
ORDERS = [(0, 131, 2), (0, 100, 3), (143, 5, 4), (77, ISLAND, 1)]


def create_roads():
    """Return a directed grid whose weights have no ties, and an island."""
    generator = random.Random(5)
    pairs = [(source, target) for source, target, _ in create_grid_edges(SIDE_LENGTH, 1)]
    graph = nx.DiGraph()
    for edge_id, pair in enumerate([*pairs, *(pair[::-1] for pair in pairs), (ISLAND, ISLAND + 1)]):
        minutes = generator.randrange(100_000, 900_000) / 100_000
        graph.add_edge(*pair, edge_id=edge_id, minutes=minutes, km=generator.randint(1, 9))
    return graph


ROADS = create_roads()
CLOSED_EDGE = tuple(nx.shortest_path(ROADS, 0, 131, "minutes")[1:3])


def locate_vertex(vertex):
    return [2 + vertex % SIDE_LENGTH / 100, 48 + vertex // SIDE_LENGTH / 100]


def write_inputs(directory):
    def write_table(name, rows):
        (directory / name).write_text("".join(",".join(map(str, row)) + "\n" for row in rows))

    edges = [(row["edge_id"], u, v, row["minutes"], row["km"]) for u, v, row in ROADS.edges.data()]
    write_table("roads.csv", [("edge_id", "source", "target", "minutes", "km"), *edges])
    junctions = [(vertex, *locate_vertex(vertex)) for vertex in ROADS]
    write_table("junctions.csv", [("vertex", "longitude", "latitude"), *junctions])
    write_table("depots.txt", zip([*DEPOTS, 4040]))
    write_table("customers.txt", zip(CUSTOMERS))
    write_table("orders.csv", [("depot", "customer", "tons"), *ORDERS])
    sites = [
        (f"site {vertex}", *(axis + 0.001 for axis in locate_vertex(vertex))) for vertex in SITES
    ]
    write_table("sites.csv", [("name", "longitude", "latitude"), *sites])
    write_table("closures.txt", [[ROADS.edges[CLOSED_EDGE]["edge_id"]]])


def list_blocks(language, text):
    return re.findall(f"```{language}\n(.*?)```", text, re.S)


def run_recipes(cluster, directory, text):
    """Run the shell blocks of ``text``, then its Python blocks; return the shell's stderr."""
    with pytest.MonkeyPatch.context() as patch:
        patch.chdir(directory)
        patch.setenv("DELTASPAN_CONFIG", str(cluster.config_path))
        patch.setenv("PATH", str(REPOSITORY / "bin"), os.pathsep)
        script = "".join(list_blocks("sh", text)) + 'printf %s "$job" > job.txt\n'
        process = subprocess.run(["sh", "-ec", script], capture_output=True, text=True)
        assert process.returncode == 0, process.stderr
        for block in list_blocks("python", text):
            exec(block, {"job": Path("job.txt").read_text()})
    return process.stderr


@pytest.fixture(scope="module")
def directory(cluster, tmp_path_factory):
    """The directory in which all recipes before ``OSM_HEADING`` have run, after the README."""
    directory = tmp_path_factory.mktemp("recipes")
    write_inputs(directory)
    run_recipes(cluster, directory, re.sub("deltaspan cluster start.*", "", FIRST_RUN))
    assert "skipped the unknown source 4040" in run_recipes(cluster, directory, CSV_RECIPES)
    return directory


def find_route(source, vertex, graph=ROADS):
    return nx.shortest_path(graph, source, vertex, "minutes")


def measure_route(source, vertex, attribute="minutes", graph=ROADS):
    return round(nx.path_weight(graph, find_route(source, vertex, graph), attribute), 5)


def read_rows(path):
    """Return the rows that have no empty field."""
    return sorted(pd.read_csv(path).dropna().itertuples(index=False, name=None))


def list_pairs():
    return [(depot, customer) for depot in DEPOTS for customer in CUSTOMERS[:-1]]


def sort_depots(vertex, graph=ROADS):
    return sorted(DEPOTS, key=lambda depot: measure_route(depot, vertex, graph=graph))


def test_tables(directory):
    table = [(*pair, measure_route(*pair), measure_route(*pair, "km")) for pair in list_pairs()]
    assert read_rows(directory / "table.csv") == table
    ordered_pairs = {order[:2] for order in ORDERS}
    expected_costs = [row for row in table if row[:2] in ordered_pairs]
    assert read_rows(directory / "order-costs.csv") == expected_costs
    in_range = [row[:3] for row in table if row[2] <= 30]
    assert read_rows(directory / "service-areas.csv") == in_range
    assert read_rows(directory / "two-depots.csv") == sorted(
        (depot, customer, measure_route(depot, customer), rank)
        for customer in CUSTOMERS[:-1]
        for rank, depot in enumerate(sort_depots(customer)[:2], 1)
    )


def test_maps(directory):
    catchments = pd.read_parquet(directory / "catchments.parquet")
    expected = {vertex: sort_depots(vertex)[0] for vertex in range(SIDE_LENGTH**2)}
    assert dict(zip(catchments.vertex, catchments.source, strict=True)) == expected
    reach = pd.read_csv(directory / "reach.csv")
    assert dict(zip(reach.source, reach.vertices, strict=True)) == Counter(expected.values())
    features = json.loads((directory / "routes.geojson").read_text())["features"]
    lines = [item["geometry"] for item in features if item["properties"]["route_target"] == 131]
    assert lines == [
        {"type": "LineString", "coordinates": [pytest.approx(locate_vertex(end)) for end in edge]}
        for edge in pairwise(find_route(0, 131))
    ]


def test_flows(directory):
    flows = Counter()
    for depot, customer, tons in ORDERS[:-1]:
        flows.update(dict.fromkeys(pairwise(find_route(depot, customer)), tons))
    expected = sorted((ROADS.edges[edge]["edge_id"], *edge, tons) for edge, tons in flows.items())
    assert read_rows(directory / "flows.csv") == expected


def test_closure(directory):
    closed = nx.restricted_view(ROADS, [], [CLOSED_EDGE])
    rows = [
        (*pair, measure_route(*pair), measure_route(*pair, graph=closed)) for pair in list_pairs()
    ]
    delays = [row for row in rows if row[2] != row[3]]
    assert delays
    assert read_rows(directory / "delays.csv") == delays
    changes = []
    for vertex in range(SIDE_LENGTH**2):
        old, new = sort_depots(vertex)[0], sort_depots(vertex, closed)[0]
        distances = measure_route(old, vertex), measure_route(new, vertex, graph=closed)
        if distances[0] != distances[1]:
            changes.append((new, vertex, *distances, old))
    assert read_rows(directory / "new-catchments.csv") == sorted(changes)


def test_inbound_distances(directory):
    expected = [
        (depot, customer, measure_route(customer, depot)) for depot, customer in list_pairs()
    ]
    assert read_rows(directory / "returns.csv") == expected


def test_backbone(directory):
    assert list(pd.read_csv(directory / "snapped.csv").vertex) == SITES
    undirected = nx.MultiGraph(list(ROADS.edges.data()))
    edges = {row["edge_id"]: (u, v, row) for u, v, row in ROADS.edges.data()}
    features = json.loads((directory / "backbone.geojson").read_text())["features"]
    tree = nx.Graph([edges[item["properties"]["edge_id"]] for item in features])
    assert nx.is_tree(tree)
    assert {vertex for vertex, degree in tree.degree if degree == 1} <= set(SITES) <= set(tree)
    distances = [
        nx.shortest_path_length(undirected, *pair, "minutes")
        for pair in pairwise([*SITES, SITES[0]])
    ]
    assert tree.size("minutes") <= sum(sorted(distances)[:2]) + 1e-9


@pytest.mark.skipif(
    not shutil.which("osmium") and "CI" not in os.environ, reason="needs osmium-tool"
)
def test_openstreetmap(cluster, tmp_path):
    nodes = [f"n{node} x{2 + node / 100} y48" for node in range(1, 6)]
    ways = [
        "w1 Thighway=primary Nn1,n2,n3",
        "w2 Thighway=residential,oneway=-1 Nn3,n4",
        "w3 Thighway=footway Nn3,n5",
    ]
    (tmp_path / "extract.opl").write_text("\n".join([*nodes, *ways, ""]))
    subprocess.run(
        ["osmium", "cat", "extract.opl", "-o", "extract.osm.pbf"], cwd=tmp_path, check=True
    )
    (tmp_path / "sites.csv").write_text("name,longitude,latitude\nnear,2.011,48\nfar,3,48\n")
    run_recipes(cluster, tmp_path, OSM_RECIPE)
    rows = pd.read_parquet(tmp_path / "osm-catchments.parquet")
    assert dict(zip(rows.vertex, rows.km.astype(float), strict=True)) == pytest.approx(
        {1: 0, 2: 0.744, 3: 1.488}, abs=1e-3
    )
