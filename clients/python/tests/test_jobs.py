"""Lists of jobs, idempotency keys and the rebuilding of an index."""

import io

import pytest

from deltaspan import Client, ConflictError, InvalidInputError


def test_pages_jobs_and_keeps_results_across_a_reindex(client: Client) -> None:
    snapshot = client.load_snapshot(
        "paged", io.BytesIO(b"0,1,2\n"), directed=True, wait_for_index=True
    )
    result = client.run_sssp(snapshot, [0])
    rebuilt = client.reindex_snapshot(snapshot)
    assert rebuilt.index_job_id != snapshot.index_job_id
    assert result.get_distance(0, 1) == 2

    jobs = client.list_jobs(snapshot=snapshot)
    assert [job.kind for job in jobs] == ["load", "index", "sssp", "index"]
    assert client.list_jobs(snapshot=snapshot, limit=2) == jobs[2:]
    assert client.list_jobs(snapshot=snapshot, kind="index", before=jobs[2]) == [jobs[1]]
    assert client.list_jobs(snapshot=snapshot, state="failed") == []
    assert client.list_snapshots(prefix="paged", limit=1) == [rebuilt]
    with pytest.raises(InvalidInputError, match="limit"):
        client.list_jobs(limit=0)


def test_refuses_a_key_with_other_arguments_or_a_deleted_job(client: Client) -> None:
    snapshot = client.load_snapshot("keyed", io.BytesIO(b"0,1,2\n"), directed=True)
    job = client.wait_for_job(client.submit_sssp(snapshot, [0], idempotency_key="monday"))
    assert client.submit_sssp(snapshot, ["0"], idempotency_key="monday").job_id == job.job_id
    with pytest.raises(ConflictError, match=r"monday.*another request"):
        client.submit_sssp(snapshot, [1], idempotency_key="monday")
    client.delete_job(job)
    with pytest.raises(ConflictError, match=r"monday.*deleted"):
        client.submit_sssp(snapshot, [0], idempotency_key="monday")
