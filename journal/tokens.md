# Named tokens

**Problem.** All clients shared one token and named their own user in a header, so fair scheduling was voluntary and
anyone could delete anything.

| Option | Why not |
|---|---|
| A file of tokens on every node | 400 copies to keep equal |
| Signed tokens with no stored state | Cannot be listed or revoked |
| Random tokens, hashed in the catalog | Two flaws, below |
| **Derived and signed tokens, hashed in the catalog** | Chosen |

The first flaw of random tokens: the client retries after a lost response. The second try would draw another token and
fail on the name, and nobody would know the first. Deriving the token from the cluster's secret, the name and the idempotency key makes
the retry return the same one on any node. A retry that arrives after a revocation would then restore the token, so the
catalog remembers revoked hashes.

The second: each wrong token would cost a linearizable read at the leader, on behalf of a caller who has no access. With a
signature, a node refuses it by itself.

A node caches the catalog's answer for 5 s, counted from before the read. Without that, every `distance` request would
add a round of Raft heartbeats. Pushing revocations in the leader's probes would be faster, but a node that is cut off
would need the same expiry anyway. The root token needs no leader. A plain SHA-256 suffices, since a token has 128
unguessable bits.

Everyone may read everything: the analysts of one company share their snapshots, and per-object grants would be a second
catalog.

## Roles

**Problem.** The token made for Prometheus could read all data and submit jobs. The four roles are totally ordered, so a
route declares only its least role. `server-export` needs `analyst`, although it reads a result, because it leaves files
that the cluster never deletes. The test of all routes takes its expectation from the documented rule, not from the
declarations, so a wrong declaration fails it.

## The dashboard's token

**Problem.** `dashboard` printed the root token in a URL, where it stayed in terminal logs and could not be revoked.

A token in the catalog with an expiry would cost a log entry per URL and need a cleanup. A signed token costs nothing, and
its usual flaw is removed by naming its creator's hash in it: it ends when the creator is revoked. It cannot create
another one, which would make it permanent.

## A revoked name

**Problem.** A new `ada` owned the old one's jobs and snapshots, and her idempotency keys returned the old one's jobs.

| Option | Why not |
|---|---|
| Refuse the name while it owns data | An administrator would have to delete results or hand them over |
| An owner id per token, such as `ada#2` | Every view, filter and message must hide the suffix, `prune` must not, and `--inherit` needs a set of ids |
| A token owns only what is newer than itself | Leaders' clocks differ, and a load can complete after the token's creation |
| **Rename the old data's user to `ada~revoked`** | Chosen: ownership stays a comparison of names, and lists show who owns what |

Only hashes of revoked tokens were stored. Recording the name while replaying an old `revoke_token` entry would make a voter that replays
the log differ from one that restores a snapshot. So a name is recorded only for tokens of the new `issue_token` command,
and while any revoked hash has no name, every name counts as revoked. Renaming unconditionally was simpler, but would
take the data of someone who moves from the root token to a named one on every cluster.

The first test found the owner check reading the user from the job's stored request, which is immutable, instead of from its
catalog entry.
