"""From a file to a route. Needs a running cluster, found through DELTASPAN_CONFIG."""

from pathlib import Path

import deltaspan

with deltaspan.Client() as client:
    snapshot = client.load_snapshot("lanes", Path(__file__).with_name("lanes.csv"), directed=False)
    result = client.run_sssp(client.wait_for_index(snapshot), ["NLRTM", "SGSIN"])

    print(result.get_distance_table(["DEHAM", "AEJEA", "CNSHA"]))
    print(result.get_nearest_sources().groupby("source").size())

    route = result.get_path("NLRTM", "CNSHA")
    if route is not None:
        print(route.to_pandas())
        print(route.distance, "nautical miles:", *route.vertices)

    client.delete_job(result.job)
    client.delete_snapshot(snapshot)
