# Idempotency keys, and building an index again

## Keys
The same key with another request returned the first job, and so another snapshot's distances. The catalog now stores a
digest of the request.

- The digest covers the user's parsed request, not the job's specification. The specification needs validation, which fails once
  the input is gone, and it depends on the state of the index. Parsing first makes field order and defaults irrelevant.
- For a load, the first plan was to replace the uploaded chunks by their sizes, so that a new upload of the same file
  would count as a repetition. A corrected file often has the same size, so the chunk ids stay in the digest.
- Jobs of version 1 have no digest. Accepting any request for them would have kept the fault for every existing key, so they are
  compared by snapshot and sources, input job, or load request.
- The command line derives its key from the user's key and the request, as before, so a script finds its job across the upgrade.
  It used to list all jobs to tell an earlier failure from its own. A new job is always returned as queued, so that list
  was unnecessary. A deleted job extends the key by its id, exactly as a failed one does; with a counter instead, deleting a
  failed job would have hidden its replacement.

## Retrying an index build
The retry is an ordinary submission by the leader, not an effect of `fail_job`: old entries keep their effect, builds that
failed before the upgrade are retried too, and admission keeps an outage from using up attempts. The failed job stays
listed with its reason. The delay quadruples up to 11 hours and never ends, because a build that ran out of memory can
succeed after nodes are added. The count is the leader's own, and starts again under a new one.

A cancelled build is not retried, since a user stopped it. A job that runs without the index names the command that builds it.

During `snapshot reindex`, jobs use the old index instead of waiting. A result refers to the index of its stage's plan, also
with `--no-index`; that can keep an old index on disk without need, but the references never depend on what a program reports.
