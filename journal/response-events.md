# Events in slow and streamed responses

**Problem.** HTTP fixes the status before the body. Flows had events of their own, streams could only cut the connection, and plans, sums and snaps were silent. So a
healthy cluster was called unreachable, late errors lost their codes, and abandoned work kept running.

| Option | Verdict |
|---|---|
| Trailers | They carry an error but no heartbeat, and neither `HttpURLConnection` nor urllib3 exposes them |
| A longer timeout while the probe says "active" | No late errors. A proxy still ends the silent response, and the node never learns that the client has gone |
| A query parameter per route | Each route and each client call would have to opt in, and a new one would be forgotten |
| Events, negotiated with `Accept` | Chosen |

**Design.** The transports always send the header, and the node decides. A response that is ready within a second is plain, so lookups and most pieces are as before.
Heartbeats come from the connection's I/O thread, since a read may report nothing for minutes. That thread writes only to an idle connection, because its writes would
overtake those that the request's thread has queued. Events begin after the request's body, since a proxy stops forwarding a body when the response starts.

**A client that has gone** looks like one that has only closed its output, which the server supports. Only a write tells them apart. Heartbeats do that, and a plain client
with a closed output gets a `100 Continue` every second. A server-side export is a change, so it gets heartbeats but is never interrupted.

**Limits.** A heartbeat shows a live node, not progress: a hung read is ended by the timeouts of its calls between nodes. The notes of flows arrive only as events, so the API
revision is 3. `flows?events=true` keeps its bytes, which the Python client of 0.3.0 compares when it resumes.
