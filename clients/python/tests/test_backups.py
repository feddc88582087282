import pandas as pd
import pytest

import deltaspan


def test_restores_a_deleted_snapshot_with_its_result(client, snapshot_name):
    edges = pd.DataFrame({"source": ["a", "b"], "target": ["b", "c"], "weight": [2, 3]})
    client.load_snapshot(snapshot_name, edges, directed=True)
    job_id = client.run_sssp(snapshot_name, ["a"]).job_id

    backup = client.create_backup(snapshot_name, snapshots=snapshot_name)
    assert client.verify_backup(backup.location) == backup
    with pytest.raises(deltaspan.ConflictError, match="already exists"):
        client.restore_backup(backup.location)

    client.delete_job(job_id)
    client.delete_snapshot(snapshot_name)
    assert client.restore_backup(backup.location, backup_id=backup.backup_id).snapshot_count == 1
    assert client.get_sssp_result(job_id).get_distance("a", "c") == 5
