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


@pytest.mark.parametrize("restores_derivation", [False, True])
def test_accepts_a_derivation_whose_base_alone_was_restored(
    client, snapshot_name, restores_derivation
):
    derived_name = f"{snapshot_name}-open"

    def load_base(weight):
        edges = pd.DataFrame({"source": [1, 2], "target": [2, 3], "weight": weight})
        client.load_snapshot(snapshot_name, edges, directed=True, wait_for_index=True)

    def derive_snapshot():
        return client.derive_snapshot(
            snapshot_name, derived_name, remove_edges=[0], if_absent=True, wait_for_index=True
        )

    load_base(1)
    other = client.create_backup(f"{snapshot_name}-other", snapshots=snapshot_name)
    client.delete_snapshot(snapshot_name)
    load_base(2)
    derived = derive_snapshot()
    backup = client.create_backup(snapshot_name, snapshots=[snapshot_name, derived_name])
    client.delete_snapshot(snapshot_name)
    client.restore_backup(backup.location, snapshots=snapshot_name)
    if restores_derivation:
        client.delete_snapshot(derived_name)
        client.restore_backup(backup.location, snapshots=derived_name)
    assert derive_snapshot().created_at == derived.created_at

    client.delete_snapshot(snapshot_name)
    client.restore_backup(other.location)
    with pytest.raises(deltaspan.ConflictError, match="another base"):
        derive_snapshot()
