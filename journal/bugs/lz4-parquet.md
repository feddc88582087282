# A valid LZ4 Parquet file loaded with wrong weights

**Found by** the independent tester of input formats. Pages with the codec `LZ4` in Hadoop's framing loaded with other values and exit code 0.

**Cause.** Hardwood 1.1.0.Beta3 first tried a framed page as a raw block, and copied a block whose two sizes were equal as if it were stored.

**Fix.** `ParquetPageRewriter` decompresses such chunks with lz4-java's safe decoder before the library sees them. The first four bits of a page tell
the framing from a raw block, so nothing is tried. `ParquetChunkFile` hands each column chunk to the library as a file in memory.

**Tests.** `test_parquet_reader.py` compares the nodes with pyarrow on seeded files of pyarrow, DuckDB, Polars and fastparquet, in every codec, encoding
and page version. A wider one-off comparison had 3,621 files. Before the fix, 9 gave wrong values and about 50 were refused, all with Hadoop's framing;
after it, none differed. Nor did 64 files of nanoparquet. On the files of `apache/parquet-testing`, the only differences are messages, and the ALP encoding, which now loads.

**What failed.**

- The update alone: 1.1.0.Final still has both mistakes. Their fixes were not released.
- Replacing the library's decompressor by reflection worked, but 1.1.0.Final also refuses the 8 bytes that fastparquet appends to a page, and only a
  rewritten page can lose them.

**Cost.** A chunk is copied once more. One of fastparquet or with the codec `LZ4` is held uncompressed. Neither was timed.

**Left.** A file of fastparquet without rows has a malformed footer, and is refused as before.
