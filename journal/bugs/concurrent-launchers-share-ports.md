# Concurrent launchers could choose the same ports

- **Found by** a run of all tests beside other clusters.
- **Symptom.** `BenchmarkCommandTest` once reached a node of another cluster, which refused its token. Which cluster that was is unknown.
- **Cause.** Nothing reserved a free range between its choice and the start of the nodes.
- **Fix.** A launcher locks the range in a file of the temporary directory. A cluster with `--base-port` takes no lock.
- **Test.** `LocalClusterTest.reservesItsPortsBeforeTheyAreBound`.
- **Cost.** One empty file.
