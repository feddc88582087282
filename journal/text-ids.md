# Text vertex ids

## Problem

The engine, the cells and the directory know a vertex as a 63-bit integer. Users' ids may be text, no node may hold all
names, and two names must never become one vertex.

## From names to integers

None of the rejected options was built.

| Option | Outcome |
|---|---|
| Dense numbers from a sorted, distributed dictionary | Rejected: every endpoint needs a reply, and names are stored twice, by hash for lookups and by cell for exports |
| A 128-bit hash, unchecked | Rejected: it widens every id in the engine |
| A 63-bit hash, with probing on a collision | Rejected: lookups and the directory must know the probe sequence |
| A seeded 63-bit hash, checked, with a new seed on a collision | Chosen: one superstep without replies, and names are stored once, by cell |

At 2^31 names a seed has a collision with probability 1 - exp(-2^62 / 2^64), 22%, and then only the check repeats. A
test constructs two names that collide under the first seed. A lookup compares the stored name, since an unknown name may
hash to a vertex.

The price is that keys do not pack. On 33 M edges and 8.4 M names of about 11 bytes, a snapshot takes 14.7 bytes per
edge, against 9.3 with dense integers; about 3 of the difference are the names. A directory of fingerprints instead of
keys would save about 1; it was not tried.

## Choosing the type

Parsers keep integers as integers and other ids as bytes, and one all-reduce decides, so no file is parsed twice.

"Any id that is not plain digits makes all ids text" would load `NULL` as a hub that joins unrelated roads, and Excel's
`1.23457E+11` as one vertex for thousands. Refusing those always would refuse Namibia (`NA`) and the airport `1E2`. So
such ids are text beside other text, and an error among integers. `12.0`, which pandas writes once a column has held a
missing value, was at first such an error too; it is an ordinary file, and now reads as 12.

Three rules that were harmless for integers lost data silently with text:

- Bytes that are not UTF-8 all decode to U+FFFD, which would merge München and Mönchen in a Latin-1 file. Now an error.
- `#12,#13,5` was a comment. Now an error among text ids.
- In a depot list, words above a number were a header, so `NLRTM` above `007` vanished. The client now asks for the
  snapshot's id type when a list has such a line.
