"""Roles and request limits, as a Python program meets them."""

import json

import pandas as pd
import pytest

import deltaspan

EDGES = pd.DataFrame({"source": [0], "target": [1], "weight": [2]})


def connect(cluster, token):
    config = json.loads(cluster.config_path.read_text())
    return deltaspan.Client(deltaspan.ClientConfig(**{**config, "token": token.token}))


def test_limits_each_token_to_its_role(cluster, client, snapshot_name):
    client.load_snapshot(snapshot_name, EDGES, directed=True)
    token = client.create_token("grafana", role="monitor")
    assert token.token not in repr(token)
    assert ("grafana", "monitor") in [(entry.name, entry.role) for entry in client.list_tokens()]
    with connect(cluster, token) as monitor:
        assert monitor.get_cluster_status().nodes
        with pytest.raises(deltaspan.ForbiddenError, match="role reader"):
            monitor.get_snapshot(snapshot_name)
    with connect(cluster, client.create_dashboard_token(lifetime_seconds=600)) as reader:
        assert reader.get_identity().role == "reader"
        assert reader.get_snapshot(snapshot_name).edge_count == 1
        with pytest.raises(deltaspan.ForbiddenError, match="role analyst"):
            reader.load_snapshot(f"{snapshot_name}-copy", EDGES, directed=True)


def test_limits_the_priority_to_that_of_the_token(cluster, client, snapshot_name):
    client.load_snapshot(snapshot_name, EDGES, directed=True, priority="high")
    assert client.submit_reindex(snapshot_name, priority="high").priority == "high"
    with connect(cluster, client.create_token("nightly", max_priority="high")) as nightly:
        assert nightly.run_sssp(snapshot_name, [0], priority="high").job.priority == "high"
    with connect(cluster, client.create_token("daytime")) as daytime:
        assert daytime.run_mst(snapshot_name, priority="low").job.priority == "low"
        with pytest.raises(deltaspan.ForbiddenError, match="priority high"):
            daytime.submit_mst(snapshot_name, priority="high")


def test_inherits_data_only_on_request(cluster, client, snapshot_name):
    with connect(cluster, client.create_token("lee")) as first:
        first.load_snapshot(snapshot_name, EDGES, directed=True)
    client.revoke_token("lee")
    with (
        connect(cluster, client.create_token("lee")) as second,
        pytest.raises(deltaspan.ForbiddenError, match="lee~revoked"),
    ):
        second.delete_snapshot(snapshot_name)
    client.revoke_token("lee")
    with connect(cluster, client.create_token("lee", inherit=True)) as third:
        third.delete_snapshot(snapshot_name)


def test_names_the_limit_on_targets(client, snapshot_name):
    result = client.run_sssp(client.load_snapshot(snapshot_name, EDGES, directed=True), [0])
    with pytest.raises(deltaspan.DeltaspanError, match=r"too many targets.*16 MiB"):
        result.select_rows(targets=range(1_900_000)).to_arrow()


def test_only_an_administrator_may_confirm_a_recovery(cluster, client):
    plan = deltaspan.ClusterRecovery(recovery_id="outdated", absent_voters=[])
    with connect(cluster, client.create_token("no-operator")) as analyst:
        for call in (analyst.plan_recovery, analyst.resume_cluster):
            with pytest.raises(deltaspan.ForbiddenError):
                call()
        with pytest.raises(deltaspan.ForbiddenError):
            analyst.accept_absent_voters(plan)
    with pytest.raises(deltaspan.ConflictError, match="waits for no absent voter"):
        client.plan_recovery()
    with pytest.raises(deltaspan.ConflictError, match="waits for no absent voter"):
        client.accept_absent_voters(plan)
    client.resume_cluster()


def test_reports_limits_usage_and_audit_events(client, snapshot_name):
    token = client.create_token(snapshot_name, max_storage_bytes=5000, expires_after="2h")
    assert (token.expires_at - token.created_at).total_seconds() == 7200
    quotas = {usage.user: usage.max_storage_bytes for usage in client.list_usage()}
    assert quotas[snapshot_name] == 5000
    client.revoke_token(snapshot_name)
    events = client.list_audit_events(since="1h", user=client.get_identity().user)
    actions = {event.action for event in events if token.token_id in event.request + event.detail}
    assert actions == {"createToken", "revokeToken"}
