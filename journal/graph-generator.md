# Generating the standard graphs

A graph that only follows the same model would need its own reference values. The generator instead reproduces the
reference C++ program draw for draw: with seed 1, the edge lists and depots of `transport-18`, `transport-22` and
`kronecker-22` have the same MD5 digests, and a test pins two more seeds.

Lengths use `Math.sqrt` of an exact integer. It is correctly rounded on every platform, which `Math.hypot` does not
promise, and no weight differed from those that the C library's `hypot` gave.

A block does not know how many edges precede it, so it numbers its edges from a fixed stride. The collective step then
renumbers them by a prefix sum, so that a generated snapshot and a load of its edge list have the same edge ids.
