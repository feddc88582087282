# A reserve for full disks

## The problem

After a restart, the voters start a new generation: each writes a promise and a snapshot of the catalog before it deletes its old log.
With no free byte none could, so no leader was elected, and the deletions that would have freed space needed a leader. The leader keeps
64 MiB free, but only from its own steps; another program does not respect that.

## Options

These were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Delete the old log first | A crash between the two steps loses a vote's history, on all voters at once |
| A file that is deleted at a start with a full disk | Works once. Whatever filled the disk takes the space, and the second restart fails |
| A thread that keeps some space free by shortening the file | A program that keeps writing drains the reserve while the log needs nothing |
| Shorten the file just before a write, by that write's size, and extend it afterwards | Chosen |

The log calls `provideSpace` before a promise, a snapshot chunk or an append, but not for heartbeats. With free space that is one `statfs`.

- **Size.** Twice the log's directory covers a new snapshot beside the old log and one failed attempt, and so follows the catalog. 16 MiB more
  absorb refills: each can take what was left free, at least 512 KiB.
- **Only voters** have the file. A thousand local nodes would otherwise write 16 GB, and a node becomes a voter only with free space.
- **Shared disks.** Five local voters see the same free bytes, and would all count the space that the first released. Each releases its
  own share while less than five times its need is free.
- **Random bytes, synced**, since zeros take no space on a file system that compresses.

## Testing

`prlimit --fsize=0`, which the fault harness uses, fails every write whatever is free, so it cannot test a reserve. A tmpfs in a user namespace is a real
file system that can fill up, and needs no root. `FullDiskTest` fills five of them before each of three restarts and again before each deletion.

Not covered: a disk that the first release left full has no reserve, and a copy-on-write file system may need free space to shorten a file.
