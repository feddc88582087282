# Storing a plain wave

A plain wave stored every distance, bit-packed: 1.5 bytes per vertex and source on `transport-26`, and 6.0 with
float64 weights. Three replicas of that took 0.36 s and 1.4 s per source on one disk, after the search and not beside
it. A float64 snapshot has no index, so its depot run would have stored 200 GB per replica.

| Encoding | Bytes per vertex and source | Cost of a write | Cost of reading a cell |
|---|---|---|---|
| All distances, bit-packed | 1.5; float64 6.0 | Packing | Unpacking |
| Each vertex's tight arc (estimated, not built) | About 0.4 | A pass over all arcs, with care for zero-weight cycles | The cell's incoming arcs, and a pass in tree order |
| Boundary vertices and hubs (chosen) | 0.016; float64 0.065 | None | A search of the cell |

The chosen form is the one that an indexed result already has, with Δ-stepping in place of the sweep. It repeats the
job's additions in their order, so it is bit-exact for float64, and a read verifies the checksum of all distances that
the job computed.

The price is paid by reads. On a shared host, restoring a cell of 235,000 vertices took 42 ms with either weight type,
and 66 to 82 ms more where the node had not cached the cell's graph; a cell of 22,000 took 3 to 4 ms. A full export
repeats about the job's CPU time. Cells whose boundary exceeds a quarter of their vertices are still stored in full,
since there the saving is small.
