# Parsing edge lists in parallel

## Problem

The scale-26 edge list has 265 M rows, so a CSV library at 4.5 M rows/s per thread would take a large part of the load's
time. Yet users' files have titles, quotes, decimal commas and line breaks inside fields, and no cut between chunks may
change what is read.

## Cuts inside a record

| Option | Outcome |
|---|---|
| Refuse quoted line breaks | Not built: an ordinary spreadsheet export would fail |
| Accept them only inside a chunk | Not built: success would depend on the chunk size |
| A first pass for quote parity | Not built: it reads everything twice, and a quote in a comment or in `5" pipe` breaks parity |
| Parse speculatively, pass the unfinished record on, parse the next chunk again | Chosen: two small supersteps when no cut is bad, and any cut is legal |

The first version passed no remainder after an error. A chunk that starts inside a line usually fails at once, so such
chunks would have been repaired one per round. Guessing the remainder from the last line ending repairs all in one
round; a test bounds the supersteps for 100 such chunks at 30.

## Speed

All figures are rows per second of thread CPU time for the whole of `InputReader.readEdges` on an imported file in the
page cache: 4 workers, AMD EPYC, a shared host at load 17, a pre-touched heap with huge pages, after one warm-up read.

`transport-22`, three alternating runs of two reads each:

| Version | M rows/s |
|---|---|
| One loop over the columns, eight digits at a time | 12.3 to 13.6 |
| Plus a straight-line loop for three integers of up to eight digits, and a plain loop for the row ids | 22.7 to 27.0 |

The wrong guess was that word-at-a-time digits would be enough. About half of the profile of the first version was in
the scanner's per-field calls and byte tests; filling the row ids through a stream was 5%. The two changes were not
timed apart. Without huge pages and pre-touching, the first version ran at 9.3. The first read in a fresh JVM reaches
only 4 to 6, from class loading (Jackson included) and compilation.

Other layouts take the column loop (3 M rows, one run each):

| Rows | M rows/s |
|---|---|
| A text column, two ids, two decimals | 12.2 |
| 63-bit ids | 8.0 |
| 17-digit weights, converted to float64 | 6.2 |
| Weights with exponents, through the record parser | 0.5 |

The last figure is the rate of FastCSV called once per record with regular expressions behind it. It made exponents
worth adding to the column loop (9.2 M rows/s). Files with CR-only line endings or thousands separators still pay it.

Two parsers can disagree, so the byte loops only accept or decline, and the record parser alone reports errors. A seeded
test compares them on 40,000 mutated rows.

## Fixed point or float64

The format depends on all weights, so a chunk keeps each as a mantissa and a decimal count (one more byte per edge) and
converts in place after one all-reduce, instead of parsing twice.

Requiring the sum of all weights to fit would send billions of edges with three decimals to float64 for paths that never
occur, and would keep 17-digit weights in fixed point on a tiny graph only. The rule chosen bounds the largest scaled
weight: 16 digits, and 2^17 edges of it in 63 bits. Integers are exempt, because float64 would round them silently while
an overflow is reported.

## Duplicate edge ids

Tables are usually sorted by id, which the first and last id of each chunk prove without moving any. Otherwise the ids
are partitioned by hash and sorted. Reporting the smallest duplicate, not the earliest, saves sending a row index with
every id.
