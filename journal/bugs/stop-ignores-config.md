# `cluster stop` ignored the selected cluster

- **Found by** a trial of the operator's manual.
- **Symptom.** With `--config` or `DELTASPAN_CONFIG`, it acted on the cluster in `~/.deltaspan`. So did `cluster start`, and `cluster status --data-dir` silently overrode `--config`.
- **Cause.** Their `--data-dir` had a default of its own.
- **Fix.** `ClusterDirectoryOption` selects the cluster for all three. Starting or stopping by a configuration that no local cluster wrote is refused, also if it lies in such a directory, and so are two options that disagree.
- **Test.** `ClusterCommandTest.startAndStopFollowTheSelectedCluster`.
- **Cost.** A script that relied on the default directory while the variable named another cluster needs `--data-dir`.
