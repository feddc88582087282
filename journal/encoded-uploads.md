# Uploads as columns of numbers

**Problem.** The upload was 35 s of a 93 s load, and a large part of a refresh. [Leased uploads](leased-uploads.md) had left syncs and array copies as suspects.
The disk takes 850 MB/s from eight synced writers, and three copies of the 5.6 GB of `transport-26` are 20 s of that. So the bytes are the limit, and no saved copy or hash could matter as much.

**Options.** Bytes per row of synthetic text, in blocks of 32 KiB.

| | Ascending id, weight | Shuffled ends, weight | Ascending id, double | Shuffled id, weight | Encoding; decoding, ns per byte |
|---|---|---|---|---|---|
| Text, as stored before | 14.0 | 21.7 | 28.2 | 14.9 | |
| Four bits per byte, as sent before | 7.0 | 10.9 | 14.1 | 7.5 | |
| zstd, level 1 | 4.1 | 7.3 | 10.9 | 6.8 | 3.2 to 6.7; not timed |
| **Columns of numbers** | **1.5** | **5.7** | **7.8** | **5.5** | 2.5 to 2.7; 1.8 to 2.2 |

Times are the least thread CPU of 3 to 30 runs on an overloaded 2.8 GHz Xeon, where other runs took twice as long.

**Design.** A line is cut into tokens of a number and the bytes after it, and token j of all lines forms a [patched column](stored-formats.md). The codec knows no separator or role and restores the same bytes,
so the parser, its messages and the content digest are unchanged. Blocks with little to gain fall back to zstd, and a chunk whose first block does not compress is stored as it is.
The Java client sends this form, which the node stores without decoding it. For Python and plain HTTP the node encodes. Durability is unchanged: three synced copies before the response.

- **The parts hold the encoded stream**, so 16 MiB of a night are one file instead of eight, and the admission counts stored bytes. The chunk id signs both sizes.
- **Columns follow lines, not a fixed period.** With a period, a weight that is sometimes printed without decimals would mix the columns.
- **The first encoder took 3.1 to 4.7 ns per byte**, three times the estimate. A loop for tokens with one separator, and a test for blocks of one shape, took a third off.
- **A client with one core and a fast link now sends more slowly than it could**, at under 400 MB/s of text.
- Parsing during the upload was not built. The roles of the columns are known only with the request, and a job that starts before its input is complete needs a new state in the catalog.

**Result.** 33 million rows to five nodes on eight cores, alternately with 13cda3d7, three runs after one to warm up. The load average was 50 to 90, so the processors were the limit and not the disk.

| 13cda3d7; now | Written by the nodes, MB | Seconds | Nodes' CPU, s | Client's CPU, s |
|---|---|---|---|---|
| Weights, command line | 1,268; 144 | 4.1 to 10.7; 4.2 to 7.7 | 10 to 18; 3.5 to 5.6 | 3.7; 7 to 14 |
| Edges, command line | 1,969; 558 | 6.1 to 9.6; 6.3 to 8.2 | 13 to 18; 6.1 to 7.6 | 4.4; 12 to 16 |
| Weights, Python | 1,268; 144 | 4.2 to 6.4; 2.9 to 4.8 | 8 to 13; 5.2 to 8.0 | 2.2; 2.2 |

So at this size, and short of processors, **the command line is no faster**. Its new JVM spends 3 to 7 CPU seconds in the encoder before that is compiled, since 16 threads starve the compiler.
Foreground compilation and lower thresholds gave no clear gain. On a fast link it may be better to let the warm nodes encode the first chunks.

On an idle EPYC of 32 cores, the command line loaded `transport-25` (seed 83) into eight new nodes, alternately with 13cda3d7. That disk is faster, so the upload had been only a quarter of the load.

| | 13cda3d7 | 14f9025e |
|---|---|---|
| Until the submission, s | 10.5, 6.9, 6.8 | 3.6, 3.9, 3.9 |
| Until the snapshot, s | 32.3, 27.5, 22.8 | 20.6, 20.2, 20.5 |
| Nodes' CPU, s | 677, 503, 495 | 449, 445, 442 |
| Client's CPU, s | 12.2, 8.4, 8.2 | 27.5, 25.5, 25.1 |

The client takes about 9 ns per byte, over three times the warm encoder; that was not profiled. The job itself is hardly faster. Its profile is flat: finding cells 26%, writing them 23% with 6% for the
edge directory, the other moves of edges 14%, and reading 14%.

**Reading.** The content digest had a pass of its own, which now meant a second decoding: 3.8% of a load's samples. A worker now parses runs of 3 MiB and hashes them on the way.
A test counts under 1.05 bytes read per byte, where there were two.

| Parser, ns per row, on the same host | Before | After |
|---|---|---|
| `edge_id,weight`, in the loop for integer rows, which took only three columns of eight digits | 53 | 39 |
| Ids of ten digits | 68 | 59 |
| Ids of eight digits | 43 | 42 |
| Converting 17 digits to a double: a division corrected by its exact remainder, with `BigDecimal` only at ties | 57 | 22 |

Passing the decoded columns straight to the load would save about 60 ns per row more, but the digest needs the text.

**Files beside the nodes.** A night of 120 GB cannot lie on every node. Reading other nodes' files by RPC, or having each node upload its own, both need a way to know that no part is missing when a node is down.
Names that state the count give that without an option or a route, so such parts may be spread, and each is parsed where it lies. They have one copy, so the load fails if their node stays away.
