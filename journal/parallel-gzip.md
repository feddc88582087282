# One gzip file on all workers

One thread decodes about 300 MB of text per second ([input-formats.md](input-formats.md)). For `transport-26` that is 20 s, more
than the rest of the load should take.

## Options

| Option | Outcome |
|---|---|
| A faster decoder on one thread | Rejected without a trial: a factor of two or three, and a native library |
| An own decoder with 16-bit symbols, as in pugz and rapidgzip | Rejected without a trial: two passes instead of three, but a second implementation of deflate |
| The JDK's zlib, three times per segment | Chosen |

## Design

Each worker searches its range of the file for a bit offset at which a dynamic block has a complete code of lengths, and
after which 192 KiB decode without an error.

`Inflater` cannot start or stop at a bit offset. Shifting the input would misalign stored blocks, which pigz writes after
every 128 KiB. So empty blocks are put in front until they fill the skipped bits: one with the fixed code has 10 bits, and one
with a dynamic code 93, which gives the odd counts. Behind the segment comes an empty final block, and zlib must end exactly there.

A segment refers to the 32 KiB before it. It is decoded after two artificial windows that differ in every byte, and whose
pairs of bytes name their offsets. A byte of the last window that is equal in both passes is a literal; any other is a reference.
References need not die out: a word that every row repeats is copied from the first row to the last. A prefix scan composes
the windows in log2(workers) supersteps of 60 KB. The third pass has the true window, and its text stays on the worker that parses it.

The CRC-32s of the segments are combined and compared with the trailer. Any mismatch, error or second member discards the
text, and one worker reads the file as before. So a wrong guess of a block's start costs time only, and a damaged file keeps its message.

Three passes pay from four workers, and only if the file is more than four workers' share of the input.

## Not done

Concatenated members, as bgzip writes them, and zstd, xz and bzip2 files still have one worker each.
