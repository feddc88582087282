# Ids that a forgotten commit cannot share

**Problem.** A catalog that is recovered from rolled-back logs, restored or rebuilt repeats its counters. After a rollback of one volume beside two absent voters, a search's job id named
another search, twice in two runs. Job numbers were skipped only after a *recognized* restore, and both they and artifact ids then relied on a clock that had advanced.

Two histories that start from the same bytes can differ only by chance, so the choice is where the random digits go.

| Option | Example | Chance that one of 1,000 forgotten ids returns | Verdict |
|---|---|---|---|
| Skip by the clock after a detected loss | `job-1799527668510` | 1 without detection | Removed |
| A UUID | 36 characters | Negligible | Cannot be typed, and orders nothing |
| A random gap of up to 10^9 per leader, then consecutive | `job-804417407` | 2 in 10^6, growing with the count | Used for artifacts, with a wider gap |
| A count, followed by nine digits per leader | `job-12804417395` | 1 in 10^9 per pair of leaders | Used for jobs |
| A random base anywhere below 2^53 | | 2 in 10^13 | Derivations and `prune` compare artifact ids, so these must ascend |

The chances are computed, for as many new ids as forgotten ones. Each leader draws one `IdRanges`, and puts it into its log entries. Entries without it count as before.

- **Jobs.** The id is still a number, so parsing, order and paging are unchanged.
- **Artifacts and snapshots.** The gap is below 2^36: 3 in 10^8. Tombstones are stored as ranges, which needs consecutive ids. The gaps reach 2^53, where the dashboard would round a snapshot's id, after about 200,000 leaders.
- **Tokens.** The id is a prefix of the secret's hash, so only the same token has it.
- **Nodes** keep consecutive ids, so a forgotten registration's number can return. No blob, chunk or result is named by it: it only selects the address at which a blob is requested by its own id,
  and a failed read fetches the holders and the nodes again. The disk id, which is a UUID, identifies a node's data. An `int` that people type has no room for enough random digits.

**Tests.** `CopiedDisksTest.restoredClusterRepeatsNoForgottenId` restores all disks of real processes. `CatalogTest.repeatsNoIdInHistoriesWithTheSameTermAndTime` also repeats the term and the clock.
