"""Seeded graphs, and sequential oracles for them."""

import heapq
import math
import random
from collections import defaultdict

COLUMNS = ["source", "target", "weight"]


def create_grid_edges(side_length, seed):
    """Return the (source, target, weight) rows of a square grid."""
    generator = random.Random(seed)
    vertex_count = side_length**2
    pairs = [(vertex, vertex + 1) for vertex in range(vertex_count) if (vertex + 1) % side_length]
    pairs += [(vertex, vertex + side_length) for vertex in range(vertex_count - side_length)]
    return [(source, target, generator.randint(1, 1000)) for source, target in pairs]


def format_csv(edges):
    return "".join(",".join(map(str, row)) + "\n" for row in [COLUMNS, *edges]).encode()


def compute_distances(edges, source, directed=False):
    """Dijkstra's algorithm."""
    neighbors = defaultdict(list)
    for first, second, weight in edges:
        neighbors[first].append((second, weight))
        if not directed:
            neighbors[second].append((first, weight))
    distances = {source: 0}
    queue = [(0, source)]
    while queue:
        distance, vertex = heapq.heappop(queue)
        for neighbor, weight in neighbors[vertex]:
            if distance + weight < distances.get(neighbor, math.inf):
                distances[neighbor] = distance + weight
                heapq.heappush(queue, (distance + weight, neighbor))
    return distances


def compute_forest(edges):
    """Kruskal's algorithm. Returns sorted (edge_id, source, target, weight) rows."""
    parents = {}

    def find_root(vertex):
        while (parent := parents.get(vertex, vertex)) != vertex:
            parents[vertex] = vertex = parents.get(parent, parent)
        return vertex

    forest = []
    for edge_id, (source, target, weight) in sorted(enumerate(edges), key=lambda row: row[1][2]):
        source_root, target_root = find_root(source), find_root(target)
        if source_root != target_root:
            parents[source_root] = target_root
            forest.append((edge_id, source, target, weight))
    return sorted(forest)


def list_rows(table):
    """Return the rows of an Arrow table as tuples."""
    return list(zip(*table.to_pydict().values(), strict=True))
