# Input that is cut at a boundary loads as complete

**Found by** a developer, as a limit of the rules for [incomplete input](../incomplete-input.md).

**Cause.** Only uncompressed pipes had to end with a newline, and a compressed file was trusted if its last member was whole.

**Fix**, where the bytes hold evidence:

| Input | Evidence |
|---|---|
| `producer \| gzip \| deltaspan load -`, whose compressor ends normally after the producer has failed | The decoded text has no final newline |
| A file of `bgzip` | Its empty last member is missing |
| A file of `pzstd`, whose frames end anywhere in a row | The decoded text has no final newline |

**No fix is possible for the rest.** A pipe that is cut after row k delivers exactly the bytes, and the same end of file, as a complete pipe of k rows. The
reader of a pipe does not get the writer's exit status. gzip and zstd define a file as any sequence of members, so the first members of a file are a valid file.
A loader that refused the cut input would refuse the identical complete one. Only information from outside decides: `--expected-edge-count`, a format
that declares its count, or a shell's `pipefail`.

**Tests.** `TruncatedInputTest`; `refusesPipeThatIsCutAtTheEndOfARow` shows the open case, and is expected to fail.

**Cost.** Compressed text without a final newline needs `--allow-missing-newline` if it is piped or from `pzstd`.
