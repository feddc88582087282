# The dashboard cut a distance, drew the wrong route, and five smaller faults

**Found by** a model tester who did not write the code, in a real browser.

| Symptom | Cause | Fix |
|---|---|---|
| "distance 114" for 114.99 in a narrow window; the last digit of an id hidden | The summary scrolled with its table | Only the table scrolls, and the id fields are wider |
| The map kept or drew an earlier route; a failed geometry request replaced the distance; an earlier download was saved after a later one | Only the text below a form was guarded against late answers | Each submission has a signal, which the next one aborts. It ends the requests, and precedes each drawing and saving |
| A table above 500 MB was refused after 500 MB | Only received bytes were counted | The job's summary gives a lower bound of the rows. A table near the limit is still refused late |
| The route was invisible in dark mode | A fixed color | The text's color |
| An edge across the antimeridian went around the world | Longitudes were not wrapped | The map wraps them, and GeoJSON cuts such an edge into a `MultiLineString` |
| An attribute named `distance` was left out; running totals had no label; "Work imbalance" disagreed with the bars | Labels | `distance_sum`, "so far", "per superstep" |
| After a restart the time left began at minutes | The rate included the start of the attempt | `ProgressRate` measures from the first progress |
| The banner linked to dead nodes | A job's page never refreshed them | It does every 15 s, and says when they were up. The page may not ask other hosts |
| A `monitor` got an error; the time left was cut off | | The overview leaves out what the role may not read; the phase wraps |

**Tests.** Five in `DashboardTest`, `GeoJsonRowWriterTest`, `ProgressRateTest`. The banner's refresh has none.

**Cost.** A GeoJSON export of such an edge has another geometry type than in 0.3.0.
