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
