"""A chain of derivations equals a load of the changed list, and so does a load of its export."""

import io
import random
from decimal import ROUND_HALF_UP, Decimal

import networkx as nx
import pandas as pd
import pyarrow as pa
import pytest
from graphs import compute_distances, compute_forest, list_rows

import deltaspan

DIRECTION_MODES = ["undirected", "ignored", "column", "reverse"]


class EdgeList:
    """A table with misleading columns, the options that read it, and random changes of it."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.mode = DIRECTION_MODES[seed % len(DIRECTION_MODES)]
        choose = self.random.choice
        source, target = choose([("to", "from"), ("von", "nach"), ("u", "v")])
        weight, decoy = choose([("time", "weight"), ("toll", "length")])
        self.columns = {"source": source, "target": target, "weight": weight}
        self.decoys = [decoy]
        self.options = {"skip_missing_weights": True}
        if choose([True, False]):
            self.columns["edge_id"] = "link_id"
            self.decoys.append("edge_id")
        if self.mode == "ignored":
            self.columns["direction"] = None
            self.decoys.append("oneway")
        elif self.mode == "column":
            self.columns["direction"] = choose(["einbahn", "direction"])
            self.options["direction_values"] = {"1": "both", "0": "forward"}
        elif self.mode == "reverse":
            self.columns["reverse_weight"] = choose(["retour", f"reverse_{weight}"])
        if choose([True, False]):
            self.options["decimal_separator"] = ","
        if choose([True, False]):
            self.options["weight_decimals"] = 1
        self.prefix = choose(["", "v"])
        self.header = [*filter(None, self.columns.values()), *self.decoys]
        self.random.shuffle(self.header)
        self.rows = []

    def draw_weights(self, row, may_be_missing):
        for role in ("weight", "reverse_weight"):
            is_missing = may_be_missing and self.random.random() < 0.2
            value = Decimal(self.random.randrange(1000, 9999)).scaleb(self.random.choice([0, -2]))
            row[role] = None if is_missing else value

    def add_rows(self, count):
        for _ in range(count):
            edge_id = len(self.rows) * (3 if "edge_id" in self.columns else 1)
            row = {"edge_id": edge_id, "direction": self.random.randrange(2)}
            for role in ("source", "target"):
                row[role] = f"{self.prefix}{self.random.randrange(12 + len(self.rows) // 2)}"
            self.draw_weights(row, may_be_missing=True)
            self.rows.append(row)
        return self.rows[len(self.rows) - count :]

    def change_rows(self):
        """Return the text of each change. A removed row stays in the list, without a weight."""
        edges = [row for row in self.rows if self.list_weights(row) != (None, None)]
        changed = self.random.sample(edges, 8)
        for row in changed[:5]:
            self.draw_weights(row, may_be_missing=self.mode == "reverse")
        texts = {
            "update_weights": self.format_rows(changed[:5], adds_ids=True),
            "remove_edges": self.format_rows(changed[5:], adds_ids=True),
            "add_edges": self.format_rows(self.add_rows(self.random.choice([1, 10]))),
        }
        for row in changed[5:]:
            row.update(weight=None, reverse_weight=None)
        return texts

    def format_rows(self, rows, adds_ids=False):
        roles = {name: role for role, name in self.columns.items()}
        header = self.header
        if adds_ids and "edge_id" not in self.columns:
            header, roles["edge_id"] = [*header, "edge_id"], "edge_id"
        lines = [
            [self.format_value(row.get(roles.get(name), 0)) for name in header] for row in rows
        ]
        return "".join("|".join(line) + "\n" for line in [header, *lines]).encode()

    def format_value(self, value):
        if isinstance(value, Decimal) and "decimal_separator" in self.options:
            return f"{value:,}".translate(str.maketrans(",.", ".,"))
        return "" if value is None else str(value)

    def list_weights(self, row):
        is_two_way = self.mode == "undirected" or (self.mode == "column" and row["direction"] == 1)
        reverse = row["reverse_weight"] if self.mode == "reverse" else None
        unit = Decimal("0.1" if "weight_decimals" in self.options else "0.01")
        weights = (row["weight"], row["weight"] if is_two_way else reverse)
        return tuple(weight and weight.quantize(unit, ROUND_HALF_UP) for weight in weights)

    def load_snapshot(self, client, name):
        data = io.BytesIO(self.format_rows(self.rows))
        directed = self.mode != "undirected"
        return client.load_snapshot(
            name, data, directed=directed, columns=self.columns, **self.options
        )

    def assert_results(self, client, snapshot):
        arcs, edges = [], {}
        for row in self.rows:
            forward, reverse = self.list_weights(row)
            arcs += [
                (row["source"], row["target"], forward),
                (row["target"], row["source"], reverse),
            ]
            if forward or reverse:
                weight = min(filter(None, (forward, reverse)))
                edges[row["edge_id"]] = (row["source"], row["target"], weight)
        vertices = {arc[0] for arc in arcs}
        assert snapshot.vertex_count == len(vertices)
        sources = self.random.sample(sorted(vertices), 4)
        table = client.run_sssp(snapshot, sources).select_rows().to_arrow()
        open_arcs = [arc for arc in arcs if arc[2]]
        assert {(str(row[0]), str(row[1])): row[2] for row in list_rows(table)} == {
            (source, vertex): distance
            for source in sources
            for vertex, distance in compute_distances(open_arcs, source, directed=True).items()
        }
        forest = client.run_mst(snapshot).select_rows().to_arrow()
        edge_ids = list(edges)
        expected = [edge_ids[row[0]] for row in compute_forest(list(edges.values()))]
        assert sorted(forest["edge_id"].to_pylist()) == expected


def describe_graph(client, snapshot):
    edges = client.select_edges(snapshot).to_arrow().sort_by("edge_id")
    return snapshot.vertex_count, list_rows(edges)


@pytest.mark.parametrize(
    ("interface", "seed"), [*(("python", seed) for seed in range(8)), ("cli", 10), ("cli", 11)]
)
def test_chain_equals_a_load(cluster, client, snapshot_name, tmp_path, interface, seed):
    edge_list = EdgeList(seed)
    edge_list.add_rows(50)
    snapshot = edge_list.load_snapshot(client, snapshot_name)
    for step in range(3):
        texts, name = edge_list.change_rows(), f"{snapshot_name}-{step}"
        paths = {change: tmp_path / f"{change}.csv" for change in texts}
        for change, text in texts.items():
            paths[change].write_bytes(text)
        if interface == "python":
            client.derive_snapshot(snapshot, name, **paths)
        else:
            options = [f"--{change.replace('_', '-')}={path}" for change, path in paths.items()]
            cluster.run_command("snapshot", "derive", snapshot.snapshot, "--name", name, *options)
        snapshot = client.get_snapshot(name)

    expected = edge_list.load_snapshot(client, snapshot_name + "-load")
    assert describe_graph(client, snapshot) == describe_graph(client, expected)
    edge_list.assert_results(client, snapshot)
    path = client.export_snapshot(
        snapshot, tmp_path / f"export.{['csv', 'parquet'][seed // 4 % 2]}"
    )
    copy = client.load_snapshot(snapshot_name + "-copy", path, directed=snapshot.directed)
    edge_list.assert_results(client, copy)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize(
    ("columns", "options"),
    [
        ({"u": ["A", "A ", " A", " ", "\ufeffA", "A\u00a0", "A\r\n", "\t1", "1 "], "v": "1"}, {}),
        ({"u": ["NA", "a,b"], "v": "c,d"}, {"id_type": "auto"}),
        ({"u": ["a"], "w": 0.5, "back": 1e6}, {"columns": {"reverse_weight": "back"}}),
        ({"u": ["a"] * 1000, "w": "12345678.123456789"}, {"weight_decimals": 9}),
        ({"id": [0, 2**63 - 1], "u": ["a", "b"], "w": [None, 1]}, {"skip_missing_weights": True}),
    ],
    ids=["padding", "NA", "osm2po marker", "no headroom", "largest edge id"],
)
def test_export_loads_as_the_same_graph(client, snapshot_name, tmp_path, columns, options, suffix):
    table = pa.table(pd.DataFrame({"v": "z", "w": 1} | columns))
    repeated = {"directed": True, "id_type": options.get("id_type", "text")}
    first = client.load_snapshot(snapshot_name, table, **repeated | options)
    path = client.export_snapshot(first, tmp_path / f"edges.{suffix}", verbatim_ids=True)
    second = client.load_snapshot(snapshot_name + "-copy", path, **repeated)

    vertex_count, rows = describe_graph(client, second)
    if "skip_missing_weights" in options:
        rows = [row[:4] for row in rows if row[4] is None]
    assert (vertex_count, rows) == describe_graph(client, first)


def test_exports_a_hub_without_edges(client, snapshot_name, tmp_path):
    star = pd.DataFrame({"u": [0] * 50_000 + [1], "v": [*range(1, 50_001), 2], "w": 1})
    base = client.load_snapshot(snapshot_name, star, directed=False)
    derived = client.derive_snapshot(base, snapshot_name + "-next", remove_edges=range(50_000))
    path = client.export_snapshot(derived, tmp_path / "edges.csv")
    copy = client.load_snapshot(snapshot_name + "-copy", path, directed=False)

    assert len(path.read_text().splitlines()) == 2 + 49_999
    assert describe_graph(client, copy) == (50_001, [(50_000, 1, 2, 1)])


@pytest.mark.parametrize("directed", [True, False])
def test_reads_an_added_graph_like_a_loaded_one(client, snapshot_name, directed):
    graph_types = [nx.DiGraph, nx.Graph] if directed else [nx.Graph, nx.DiGraph]
    added, other = (kind([(2, 3, {"length": 1, "oneway": False})]) for kind in graph_types)
    edges = pd.DataFrame({"u": [1], "v": [2], "length": [5]})
    base = client.load_snapshot(snapshot_name, edges, directed=directed)

    derived = client.derive_snapshot(base, snapshot_name + "-next", add_edges=added)
    assert describe_graph(client, derived) == (3, [(0, 1, 2, 5), (1, 2, 3, 1)])
    with pytest.raises(deltaspan.InvalidInputError, match=r"pass its to_(un)?directed"):
        client.derive_snapshot(base, snapshot_name + "-other", add_edges=other)


def test_refuses_durations_beside_plain_numbers(client, snapshot_name):
    numbers = pd.DataFrame({"edge_id": [0], "u": [1], "v": [2], "time": [5]})
    durations = numbers.assign(time=pd.to_timedelta([5], unit="min"))
    for index, (first, second) in enumerate([(numbers, durations), (durations, numbers)]):
        base = client.load_snapshot(f"{snapshot_name}-{index}", first, directed=True)
        client.derive_snapshot(base, base.snapshot + "-same", update_weights=first)
        with pytest.raises(deltaspan.InvalidInputError, match="duration"):
            client.derive_snapshot(base, base.snapshot + "-other", update_weights=second)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize("ids", [[1, 2, 3], ["a", "b", "c"]])
def test_updates_weights_with_an_edited_export(client, snapshot_name, tmp_path, suffix, ids):
    edges = pd.DataFrame({"u": ids[:2], "v": ids[1:], "km": [5, None]})
    base = client.load_snapshot(snapshot_name, edges, directed=True, skip_missing_weights=True)
    path = client.export_snapshot(base, tmp_path / f"edges.{suffix}")
    frame = getattr(pd, f"read_{suffix}")(path)
    assert frame["weight"].isna().sum() == 1
    getattr(frame.assign(weight=2 * frame["weight"]), f"to_{suffix}")(path, index=False)

    derived = client.derive_snapshot(base, snapshot_name + "-next", update_weights=path)
    assert describe_graph(client, derived) == (3, [(0, *ids[:2], 10)])
