# Forks: a node joins no history that lacks its commits

## Problem

[The last design](recovery-confirmation.md) left two ways to split the catalog. Both are now tests on real processes, which failed before this change:

- `faults.FormerVotersTest`: three former voters are confirmed beside a paused majority. Two voters of the majority resumed first, and served the minority's tokens.
- `LateVotersTest`: four voters miss a rebuild. A client that had used the rebuilt cluster read the old one while the new one was paused.

The cause of the first was that a node chose its leader by term and by timing: a term that is 1,000 higher was refused only while another leader's probes arrived.
In the consensus layer, a vote among the responding logs decided which history was "overruled", so the outcome depended on who was paused.

## Options

| Option | Verdict |
|---|---|
| Make every confirmation a rebuild, with a new cluster id | Least code, but the usual confirmation loses nothing, and every machine that returns after it would need `cluster detach` |
| Switch once a majority of the node's voters has left its history | Automatic, and the old history is then dead. But the node would serve a catalog without commits that it has served |
| **Remember the last commit, and never switch** | Chosen. One predicate, `CatalogVersion.conflictsWith`, decides probes, registrations, joins, installations and surveys. It needs no quorum and no timer |

The leader's probes carry its last commit, and the list of generations until the node has answered. A generation now has a unique id, since two restores of one backup can repeat its number and base.
Only `cluster resume` moves a node to another history, by the detachment that a rebuild uses, and not while the node's history has a leader or recovers by itself.

That removed the overruling and abandoning of logs, the `unreported-` directories, the checks of a node before it deleted anything, and the verification of a lower term.
The price is an operator's command where workers used to follow restored voters silently, and one write of `node.json` per second while there are commits.

## Clients

| Option | Verdict |
|---|---|
| The cluster's id in `client.json` | Exact, but that file is written before the cluster exists, and every copy would need an edit after a rebuild |
| Ask all addresses at the start of each command | A paused node would delay every command |
| The old voters refuse to recover beside a rebuilt cluster | One node that was rebuilt by mistake would stop a healthy cluster at its next restart |
| **Pin the first id; ask all addresses only if the node knows another cluster** | Chosen for two clusters. A client with addresses of one is not disturbed |
| **The history that left first refuses requests** | Chosen for two histories, since refusing both would let a stale minority stop the majority's clients. It also serves curl and load balancers |

A leader that was paused sends probes until it notices that it has no quorum. The other side therefore yields only after that leader's quorum has confirmed it.

## Model check

A new step confirms any three nodes, with a large or a small jump of the generation. From then on, commits may be lost, and the model requires that no node starts a log without an entry that it
knows as committed, and that no survey counts a node whose entries conflict. Both compare the entries themselves, not the versions. Without a false confirmation, no node may be omitted.
Removing the check of a join violates the first in nine steps (`NO_HISTORY_CHECK`). Probes and `cluster resume` are outside the model.
