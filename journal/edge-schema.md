# Rows with two weights, sectioned parts and the distance layout

## Problem

Road tables have one row per street, with a cost per direction or a one-way flag. Version 1 had one weight per row and
one direction per snapshot, so a real osm2pgrouting table reached 11 of 37 vertices. The planned changes (reverse weights,
secondary weights, signed ids, derived snapshots) would each have needed a version of the cell, and a reader forever.

## How a two-way row is stored

None of these options was timed; they were compared by what they change.

| Option | For | Against |
|---|---|---|
| Two rows with one edge id | No change in any search | (weight, edge id) is no longer unique, which Borůvka and its verifier rely on. The edge count doubles, and the row cannot be given back as it was read |
| Forward and reverse weight in two columns | The plainest | Cells are sorted by the weight that the tree uses, which would be in neither column, so every scan of the tree would change |
| Swap the ends, so that the smaller weight leads forward | The tree is unchanged | The first plan. It loses the input's orientation, which the tree's export promises and which an update of `weight` by edge id needs |
| **The smaller weight and one code** (chosen) | The tree is unchanged, the orientation stays, and code 0 is an ordinary directed edge, so batches with and without codes mix | Searches expand and sort the rows when they decode a cell |

The code holds the difference of the two weights. A table whose rows are one-way or symmetric therefore needs two bits per row.
`Cell.decodeArcs` is the only expansion; the searches, the index, routes and the verifier all call it, and did not change otherwise.

## Signed ids

Only the load's dictionary assumed a non-negative id: it took the low bit of a request for a flag. The sign now travels
in the suffix that a repeated id already had, so other ids cost the same bytes as before. The first failure of the new property
tests was in the oracle, whose search for an id subtracted the smallest id from the largest.

## Sectioned parts

A section table costs a cell about 50 bytes. Names were preferred to numbers because an error can print an unknown feature.
Only the cell uses the container so far. The index and the results keep version 1 until their content changes, so that each
gets one new version.

## Distance layout

`WeightFormat` said both how weights are encoded and how distances are added. The two differ as soon as doubles are added exactly,
so addition, its limit and its associativity moved to `DistanceLayout`. Both layouts have one word. The kernels' arrays
still assume that; widening them belongs with the first layout that has two, where it can be measured.
