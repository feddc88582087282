# A trial as a new analyst and a new operator

A model that had not read the code followed the README and the docs, on a fresh clone and on the release archive: the
demo, five public graphs, a cron script, the Python example, five separate nodes with TLS on loopback, the replacement of
dead voters, the dashboard, every `--help`, and about 35 deliberate mistakes. The 32-core host was shared, at a load
average of 5 to 120, so the times are upper bounds.

## What worked

- `bin/deltaspan demo` found JDK 25 beside a default `java` 17, without `JAVA_HOME`, and took 58 s with the build.
- The graphs (Bremen and South Seattle roads, sea lanes, OpenFlights, a Graphalytics validation graph) loaded with no
  option but the direction. Reached counts, largest distances, distance sums, forest sizes and forest weights equalled
  independently computed values.
- Two of five voters were killed and replaced, one at its old address and one at a new one, by starting empty nodes.
  So was the machine on which `cluster init` had run.
- Every deliberate mistake gave a message and a documented exit code, and none a stack trace.

## Findings and fixes

| Finding | Cause | Fix |
|---|---|---|
| Nodes with `--tls` on loopback: every command was silent for 61 s, then said `Unexpected end of file from server` | `cluster init` had only `--no-tls`, so `client.json` lacked the certificate. The Java client took the TLS alert for a dropped connection | `cluster init --tls`. If the first round of attempts fails, the client sends a plain request without a token and reads one byte, which tells TLS from HTTP. Any call that keeps failing for 3 s prints a note |
| Under cron, `load höhe.csv` failed with `InvalidPathException` | In the C locale the JVM decodes arguments as ASCII | The script selects `C.UTF-8` if the locale's character set is ASCII |
| A nightly script could not be run again: the load failed with exit code 2, like bad input, and a repeated `sssp` made a second job | The command line exposed no idempotency key | `load --if-absent`; `--idempotency-key` |
| Retention took a JSON parser and one process per job | | `prune`; `job delete` with several ids; filters for `job list` |
| "Wait for full redundancy" had no command, and the docs drained nodes through HTTP | | `cluster wait`, and a `redundancy` line in `cluster status` |
| A replaced machine stayed `down`, which fires the documented alert | The docs did not say to drain it | Documented |
| With one of six machines dead, a mistyped id drained a live one and left four voters | The check counted the dead machine | Such a drain is refused |
| The README's example needed files that a new user lacks | | It generates them |
| The Python package's install command had a placeholder URL, and the archive lacked the package | | The archive has it |
| Python wrote plain CSV into `rows.csv.gz` | Only the command line checked the name | Refused in both |
| 500 rows of totals followed the job's id | | Ten rows; `--json` has all |
| `deltaspan`, `deltaspan help load` and `deltaspan ssp` printed only a parser error; help examples were wrapped inside an address | | Usage, suggestions, and a test that no example is wrapped |
| The archive's first command was silent for 9.5 s | It creates the ahead-of-time cache | A note, on a terminal only, so that cron sends no mail |
| "Cell", "part", `index_state` and the metrics were used before any page defined them | | `docs/concepts.md` |

Reading `deploy/install-node`, whose service lines had never run, found four more. A mistyped node option was reported as
success, because `systemctl restart` does not wait for the node. A JDK in root's home directory would have made the
service restart forever. `--join=ADDRESSES` was not recognized. An upgrade ran `chown -R` over the files of a running
node, which fails if one is deleted meanwhile. Those lines and the pip branch of `bin/test-python` now run in a test,
against mocks; neither has run against real systemd or PyPI.

## Decisions

- **The key that the command line sends is a hash of the user's key and the request.** Passing the key through was the
  first plan. But the cluster returns a key's first job whatever the request, so an analyst who corrects the depot list and
  runs the script again would silently export the old answer. A key would also return a failed job forever, so the
  failed job's id is hashed into the key of its replacement.
- **`load` has `--if-absent` and no key.** The name already identifies the work, and a key would be checked only after
  the upload.
- **`prune` is a client command, not an expiry in the catalog.** The cluster promises that a result stays until it is
  deleted, and an expiry would make that depend on clocks. Snapshots need their own flag, since they may be the only copy.
- **`cluster wait` needs 5 s without a deficit,** since the leader may take 4 s to notice a node that has just stopped.
  Its first version exited with 4 when it ran directly after the nodes' start, as the deployment page has it, because
  nothing listened yet. Running the page again found that.
- **The launcher is four classes.** `LocalCluster` (380 lines, now 200) also held the directory's files and lock, the
  nodes' command line and the readiness check.

## Left as it is

- A small job takes 0.6 to 1.2 s through the command line, of which the job is 0.1 to 0.3 s. The rest is the JVM's start;
  [the client's entry](client.md) has the attempts.
- A drained node stays in `cluster status`, and a drain cannot be undone.
- On a local cluster, node ids follow the order of registration and so differ from the `node-I` directories.
- `export --output - | head` ends with an error and exit code 1, because only the exit code tells that CSV is whole.
- Nodes print the JVM's warning about the incubating vector module, which has no switch.
