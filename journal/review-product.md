# Review of the input, HTTP and benchmark code

A model that had not written the code read all main source of `api`, `formats`, `server`, `benchmarks`, `test-support` and
`system-tests`, and checked its assumptions against hardwood 1.1.0.Beta3 (source at its tag), the JDK 25 HTTP server (source)
and Jackson and FastCSV (behavior). Nothing here was timed.

## Faults

Unless marked, each has a test that failed before the fix.

| Fault | Effect | Fix |
|---|---|---|
| In a file without a header, comments above the first row never reached the row parser | With text ids, a first row `#12,#13,5` vanished; any later one was refused | The data starts at those comments |
| With positional `--columns`, a first row without a number was the header | `AMS,RTM,n/a` vanished | A note quotes the line |
| `NULL`, `\N` or `#N/A` among text ids | One vertex joined unrelated rows, which shortens distances | A note. `NA` is Namibia, so it is no error |
| Jackson ignores what follows the first value, and keeps the last of two equal keys | `{} {"targets": …}` exported everything | `JsonBodies` refuses both |
| Jackson truncates a decimal in an integer field | `"weight_decimals": 2.9` rounded to 2 decimals | Refused |
| Bodies were parsed through a tree, which normalizes numbers | The text id `1.10`, sent as a number, named `1.1` | Parsed from the bytes |
| Jackson's messages named Java classes, and not the field | | They name the field's path |
| The JDK's server answers HTTP/1.0 without chunks | Behind a proxy that uses 1.0, a failed export looked complete | Refused |
| The JDK's server has no write timeout | A client that stopped reading kept up to a quarter of the export buffers forever | Five minutes per write |
| The JDK's server reads the request line as ISO 8859-1, and curl sends a query's UTF-8 as it is | `source=Köln` was unknown | Decoded as UTF-8. The server itself still refuses unescaped bytes 0x80 to 0xa0 |
| `HEAD` was 404 | Health checks that use it failed | Served as `GET` |
| Brotli Parquet was refused | | brotli4j, which hardwood supports; 0.4 MB per platform |
| A depot list refused `12.0`, which an edge list accepts | pandas writes both that way | The same rule |
| The JDK's server closes idle connections above 200 without notice (no test) | Resets for busy clients | The limit is that of all connections |
| An exception in an hourly cleanup cancelled all later runs (no test) | Abandoned uploads stayed until the next upload | Logged |

## Parquet against other implementations

The expectation was a fault where a dictionary falls back to plain pages inside a row group, or in annotations that have only
the old converted type. There was none. 48 trees of 200,000 edges were written by pyarrow 25, DuckDB 1.5, Polars and fastparquet,
loaded, and exported as their own spanning tree; pyarrow (with page checksums) and DuckDB read each export, and both it and the CSV
export were compared with the input row by row.

The files cover both page versions under six codecs, dictionary fallback, page indexes, the delta and byte-stream-split encodings,
unsigned values above 2^31, decimals of 9 to 60 digits as bytes and as integers, floats, nested and INT96 columns beside the used ones,
and empty and 97-row groups. 44 agreed, and two more once Brotli was read. Float16 is refused by name. pyarrow cannot read one of
DuckDB's own files, for which DuckDB's sums of the input and of the export agree. Hardwood verifies page checksums; a test now pins that.

## Files as users save them

243 variants of six edge files and two depot lists (separators, encodings, titles, number formats, damaged cells) gave no silent
misread. Apart from `12.0`, every refusal names its cause. `1E+00` as an id stays an error in both, since a spreadsheet has then
rounded large ids.

## Design

- `RunOptions` holds the five options that the three benchmark commands repeated. `--no-index-sources` has two defaults and stays twice.
- The system tests computed expected rows a second time beside `GraphOracle`, and built HTTP requests in three classes.
- `NodeServer` wired everything in one function of 82 lines, and also cleaned up uploads.
- Three assertions could hardly fail: they looked for `7`, `no` or `2` in a message that contains a path or a job id. No test lacked an assertion.
- `LayeringTest` also confines hardwood, FastCSV and Prometheus.

## Left as it is

| What | Why |
|---|---|
| `ParquetInput` uses hardwood's internal page header reader | No public API has it, and without it a damaged page hangs or aborts a node. 1.1.0.Final checks both faults, but the Maven mirror did not serve it or a release candidate. It also has `skip` on column readers, which would spare slices the decoding of earlier rows |
| One thread decompresses a file | An ordinary gzip or zstd file is one stream, which cannot be split. Several files load in parallel |
| The hand-written Parquet encoder | Resumed exports need bytes that do not depend on a library's version; see [exports](exports.md). It agreed with two readers above |
| `ZstdFileStream`, and the byte scanner beside FastCSV | The library's stream misses a truncation. The scanner is the hot loop, and a test compares it with the FastCSV path |
| Each route stands in its handler list and in `ApiOperations` | The document fails to build unless they correspond, and a test calls every operation |
| `VerifyProgram` replaces keys by text ids in messages with a pattern | Only the wording of a violation depends on it |
| A depot list of text ids whose first id is `ID`, `DST` or `SRC` loses it as the header | It is ambiguous and documented; a header line avoids it |
