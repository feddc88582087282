# Components of weight zero

**Problem.** A tie is a witness only if its first arc is positive, so a region of free edges had no witnesses and did not contract.
`free_zones-22` left 3.4 million top arcs, and its depot run took 21 core-ns per distance.

| Option | Verdict |
|---|---|
| Merge in the snapshot | Routes, trees and derivations need the real edges, and a what-if can split a zone |
| Break ties among zero arcs by vertex index | Not built. The witness matrix has only lengths, and a zone would still be contracted vertex by vertex |
| **Merge in the input of each contraction** | Chosen. It needs no format, and each level joins the stars that its members left |

Each strongly connected component of zero arcs moves its edges to one member, and the others become its leaves. Cut edges stay where they are, so both cells agree on them.

Directed zero arcs outside such components form an acyclic graph. One of them may now start a witness, by induction over the topological order.

Contractions of the same inputs, which 13cda3d7 produced at scale 20, seed 5. The times are ratios of thread CPU time, medians of three alternating runs, and include the 1.2 of [the faster contraction](index-contraction.md#a-second-round).

| Input | Core vertices, edges before | After | Arcs per vertex | Faster by |
|---|---|---|---|---|
| `free_zones`, a cell with 25% zone | 22,027; 136,847 | 945; 4,125 | 3.30 to 2.87 | 4.3 |
| `free_zones`, a group | 45,185; 278,305 | 1,191; 6,445 | 0.48 to 1.37 | 1.4 |
| `layers`, a cell | 1,369; 8,284 | 1,344; 8,178 | 6.23 to **4.74** | 1.3 |

The gain on `layers` was not expected: its free transfers join pairs of vertices, whose ties each kept a shortcut.

The whole depot run on `free_zones-22`, seed 9173, on two nodes of two workers, beside 13cda3d7 on the same busy host: 3.4, 1.9 and **1.7** core-ns per distance
in three runs, against 32.7, 23.4 and 20.2. The three summaries that were compared are equal. The new build has other changes of the depot run too.
