# One class per job type

## Problem

At commit 13cda3d7, a review counted 19 files of the main source that tested the enum `JobKind`, nine of them in
`control`. A new kind needed edits in the catalog, the scheduler, the submitter, the driver, the views, the repetition check and the
routes, and the compiler found only those that were switches. A derivation was a load that five places told apart by its base.
Terminal trees, flows, exports, backups and background customization would each have repeated that.

## What the control plane needs to know

All comparisons in `control` reduce to two properties: what the job's output becomes (a snapshot, an index, a result or nothing), and
whether the index is an input. `PrunePlanner` had its own copy of the rule for pins; both now call `JobStatus.pinsSnapshot`.

| Where the properties live | Verdict |
|---|---|
| An enum with fields | Every new type edits `control`, and a test cannot add one |
| A registry that the catalog consults | The replay of a log entry would depend on the build that replays it, and offline tools would need the registry |
| New fields of `JobRequest` and `JobStatus` | Changes the stored bytes of every job, and old entries need defaults by kind anyway |
| **An open, interned `JobKind` that is stored with its properties** | The five released kinds keep their bare names, so logs, images and request digests are unchanged. Any other is stored as `name:OUTPUT:readsIndex` |

Two scheduling rules follow the output although they describe programs: a job that creates a snapshot divides its work in proportion to
the workers' budgets, and an index build has released most of its memory when it contracts cells. A type for which that is wrong
needs a field in the request.

## The interface

The plan was `JobType<Spec>` with five methods. The type parameter became the request instead: only a type's own programs read its spec, while the
route and the repetition check need the request's class. The estimate is no method of the interface, since it needs what `prepareJob` has
resolved (the layout, the search plan, the input job). A type implements four methods; the others have defaults for collective stages.

A derivation keeps the stored kind `LOAD`, and `DeriveJob.runsJob` selects it by its base. A kind of its own would have changed the API's
`kind`, the filter of the job list and the digests of idempotency keys.

## Direction of the modules

The first guess was that `query` depends on `jobs`, with every stored record beside its type. But a submission resolves vertex ids and
opens results, a verification reads distances, and an export job will read rows. That would have taken an interface for each, or half of
`query` inside `jobs`. So `jobs` depends on `query`, and the records that reads decode (`LoadDetail`, `SsspSpec`, `SsspDetail`,
`StageOutput`) are in `query.result`.

`control.leader` had 41 classes. Its four parts all use `LeaderContext`, and `Leader` uses them, so the context moved to `control.term` to
avoid a cycle.

## Size

The review expected 300 lines fewer. The change added 598 lines to the main source: 289 of code (55 of them `@Override`), 126 of imports, and the rest comments
and blank lines. The switches had repeated no logic, so there was little to delete, and seven classes with an interface cost more than they did.

`JobTypeRegistrationTest` adds a type in one class of about 40 lines and runs it through HTTP on two nodes, across a restart.
A new type still edits `api` for its request and for any new field of `Job.Summary`, and the clients for their commands. One whose
result has rows returns a [`RowSource`](export-jobs.md#row-sources).
