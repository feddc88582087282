"""Objects and calls stay on one snapshot, even if another one takes its name."""

import io
import time
from datetime import timedelta

import pyarrow as pa
import pytest

import deltaspan


def load_edge(client, name, weight):
    data = io.BytesIO(f"edge_id,source,target,weight\n1,1,2,{weight}\n".encode())
    return client.load_snapshot(name, data, directed=True, wait_for_index=True)


def replace_snapshot(client, name, weight):
    client.delete_snapshot(name)
    return load_edge(client, name, weight)


def derive_if_absent(client, base, name, change):
    changes = {change: io.BytesIO(b"edge_id,weight\n1,2\n")}
    return client.derive_snapshot(base, name, if_absent=True, **changes)


def test_object_of_deleted_snapshot_refuses_later_one(client, snapshot_name, tmp_path):
    snapshot = load_edge(client, snapshot_name, 5)
    rows = client.select_edges(snapshot_name)
    later = replace_snapshot(client, snapshot_name, 9)
    calls = [
        rows.to_arrow,
        lambda: rows.export_file(tmp_path / "edges.csv"),
        lambda: client.export_snapshot(snapshot, tmp_path / "edges.parquet"),
        lambda: client.submit_sssp(snapshot, [1]),
        lambda: client.submit_mst(snapshot),
        lambda: client.submit_reindex(snapshot),
        lambda: client.wait_for_index(snapshot),
        lambda: derive_if_absent(client, snapshot, f"{snapshot_name}-derived", "update_weights"),
        lambda: client.delete_snapshot(snapshot),
    ]
    for call in calls:
        with pytest.raises(deltaspan.NotFoundError, match="another snapshot"):
            call()
    job = client.submit_sssp(later, [1], idempotency_key=snapshot_name)
    assert (
        client.submit_sssp(snapshot_name, [1], idempotency_key=snapshot_name).job_id == job.job_id
    )
    assert client.get_sssp_result(job).get_distance(1, 2) == 9
    with pytest.raises(deltaspan.ConflictError, match="another snapshot"):
        client.submit_sssp(snapshot, [1], idempotency_key=snapshot_name)


def test_lists_only_the_jobs_of_the_snapshot_object(client, snapshot_name):
    snapshot = load_edge(client, snapshot_name, 5)
    earlier_ids = list_job_ids(client, snapshot=snapshot_name)
    later = replace_snapshot(client, snapshot_name, 9)
    client.run_sssp(later, [1])
    later_ids = list_job_ids(client, snapshot=snapshot_name)[len(earlier_ids) :]
    assert list_job_ids(client, snapshot=later) == later_ids
    assert list_job_ids(client, snapshot=later, limit=100) == later_ids
    assert list_job_ids(client, snapshot=snapshot) == earlier_ids
    assert list_job_ids(client, snapshot=snapshot, limit=1) == [earlier_ids[-1]]


def list_job_ids(client, **filters):
    return [job.job_id for job in client.list_jobs(**filters)]


def test_resumed_export_refuses_later_snapshot(client, snapshot_name, tmp_path, monkeypatch):
    load_edge(client, snapshot_name, 5)
    stream_response = client._transport.stream_response

    def replace_and_stream(request):
        """The request that resumes a cut response is the same as the first."""
        replace_snapshot(client, snapshot_name, 9)
        return stream_response(request)

    monkeypatch.setattr(client._transport, "stream_response", replace_and_stream)
    with pytest.raises(deltaspan.NotFoundError):
        client.export_snapshot(snapshot_name, tmp_path / "edges.parquet")
    assert not list(tmp_path.iterdir())


def test_if_absent_compares_change_and_base(client, snapshot_name):
    name = f"{snapshot_name}-derived"
    base = load_edge(client, snapshot_name, 5)
    first = derive_if_absent(client, base, name, "update_weights")
    repeated = derive_if_absent(client, snapshot_name, name, "update_weights")
    assert repeated.created_at == first.created_at
    with pytest.raises(deltaspan.ConflictError, match="remove_edges"):
        derive_if_absent(client, base, name, "remove_edges")
    later = replace_snapshot(client, snapshot_name, 9)
    for other_base in (later, snapshot_name):
        with pytest.raises(deltaspan.ConflictError, match="another base"):
            derive_if_absent(client, other_base, name, "update_weights")


def test_prune_keeps_snapshot_that_took_planned_name(client, snapshot_name, monkeypatch):
    load_edge(client, snapshot_name, 5)
    monkeypatch.setattr(client, "delete_job", lambda _: replace_snapshot(client, snapshot_name, 9))
    assert client.prune("0s", prefix=snapshot_name, snapshots=True).snapshots == []
    assert client.select_edges(snapshot_name).to_arrow()["weight"].to_pylist() == [9]


def test_prune_sends_clock_of_client(client, snapshot_name, monkeypatch):
    bodies = []
    create_post = deltaspan.client.create_post

    def record_post(path, body):
        bodies.append(body)
        return create_post(path, body)

    monkeypatch.setattr(deltaspan.client, "create_post", record_post)
    client.prune("30d", prefix=snapshot_name, dry_run=True)
    assert bodies[0]["client_time_millis"] == pytest.approx(time.time() * 1000, abs=600_000)


def test_prune_measures_age_from_date_of_submitting_client(client, snapshot_name, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(time, "time_ns", lambda: int((time.time() + 86_400) * 1e9))
        load_edge(client, snapshot_name, 5)
        # The leader's clock limits the age although the client's is ahead.
        patch.setattr(time, "time_ns", lambda: int((time.time() + 9 * 86_400) * 1e9))
        plan = client.prune(timedelta(milliseconds=1), prefix=snapshot_name, snapshots=True)
    assert plan == deltaspan.PrunePlan(jobs=[], snapshots=[])


@pytest.mark.parametrize("id_type", [pa.int64(), pa.string(), pa.string_view()])
def test_accepts_an_equal_table_in_other_batches(client, snapshot_name, id_type):
    ids = pa.array(range(300_000)).cast(pa.string()).cast(id_type)
    table = pa.table(
        {"source": ids, "target": pa.concat_arrays([ids[1:], ids[:1]]), "weight": range(len(ids))}
    )
    loaded = client.load_snapshot(snapshot_name, table, directed=True, if_absent=True)
    batches = pa.Table.from_batches(table.to_batches(65_537))
    repeated = client.load_snapshot(snapshot_name, batches, directed=True, if_absent=True)
    assert repeated.snapshot_id == loaded.snapshot_id
