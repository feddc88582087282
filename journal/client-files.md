# Output files and Python tables

## Output files

`export --output /dev/stdout >> all.csv` lost the file. The writer resolved links to find the file that it should replace,
and `/proc/self/fd/1` is a link to the redirected file. Links are now followed one at a time, up to a descriptor.

Reopening the descriptor for appending is not enough: in `{ echo a; export; echo b; } > f` the shell's offset would not
move, and `b` would overwrite the export. Standard output and error therefore use the inherited descriptor, and Python
duplicates any. Java cannot wrap another number, so it appends. It first checks that the descriptor is open for writing,
because an unredirected `/dev/fd/3` is one of the JVM's own files.

Writing an existing file in place would keep its permissions, access control list and hard links, but would lose it in a
failed export. The rename stays, and the mode, group and owner are copied.

## Columns that Parquet cannot hold

An OSMnx frame has geometries, and columns that mix lists with numbers.

| Option | Outcome |
|---|---|
| Leave such a column out | Rejected: if it is the `weight`, another column takes the role without a word |
| Resolve the roles in Python | Rejected: a second copy of the column rules |
| Write nulls | Rejected: a null reverse weight means that the arc does not exist |
| Write a list column | Tried. The nodes call it `weight.list.element`, so it matched no role, which is the first option again |
| Write a flat column of a type that no role accepts | Chosen. The client replaces the nodes' complaint about the type with the real cause |

An interval becomes its seconds as text. A value with months becomes text that is not a number, so it fails only if the load
uses the column; a duration column would have needed that decision before the first batch was read.

## Option names

The nodes' messages name command-line options. Sending the interface with each request would have touched every message, and
stored errors and notes are read through all interfaces. Python instead rewrites `--some-option` if one of its methods has the
keyword `some_option`, so a new option needs no entry anywhere.
