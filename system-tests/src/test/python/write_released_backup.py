"""Writes the archive that ReleasedBackupTest restores: a backup of a release, and that release's exports.

Usage: write_released_backup.py LAUNCHER BASE_PORT ARCHIVE
"""

import json
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

GRID_WIDTH = 12


def write_backup(launcher: str, base_port: str, directory: Path) -> None:
    """Creates the directories ``files/backup`` and ``files/expected`` in ``directory``."""
    data_directory = directory / "cluster"
    expected = directory / "files" / "expected"
    expected.mkdir(parents=True)

    def run_command(*arguments: object) -> str:
        command = [launcher, *map(str, arguments)]
        if arguments[0] != "cluster":
            command += ["--config", str(data_directory / "client.json")]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def write_table(name: str, lines: list[str]) -> Path:
        (directory / name).write_text("".join(f"{line}\n" for line in lines))
        return directory / name

    rows = [
        f"{vertex},{vertex + step},{1 + vertex * step % 11},{vertex % 5}"
        for vertex in range(GRID_WIDTH * (GRID_WIDTH - 1))
        for step in (1, GRID_WIDTH)
    ]
    grid = write_table("grid.csv", ["source,target,weight,km", *rows])
    towns = write_table("towns.csv", ["source,target,weight", "a,b,0.5", "b,c,0.25"])
    updates = write_table("updates.csv", ["edge_id,weight", "5,1", "70,2"])
    removals = write_table("removals.csv", ["edge_id", "7"])
    node_options = ["--nodes=1", "--fault-tolerance=0", "--memory-per-node=400m"]
    location_options = [f"--data-dir={data_directory}", f"--export-dir={expected.parent}"]
    run_command("cluster", "start", f"--base-port={base_port}", *node_options, *location_options)
    try:
        wait = "--wait-for-index"
        run_command("load", grid, "--name=grid", "--undirected", "--attributes=km", wait)
        run_command("load", towns, "--name=towns", "--directed", wait)
        run_command("snapshot", "derive", "grid", "--name=gone", "--update-weights", updates, wait)
        run_command("snapshot", "derive", "gone", "--name=closed", "--remove-edges", removals, wait)
        run_command("snapshot", "delete", "gone")
        for job in (
            ["sssp", "grid", "--source=0", "--source=77"],
            ["sssp", "closed", "--source=3"],
            ["sssp", "towns", "--source=a"],
            ["mst", "closed"],
        ):
            job_id = json.loads(run_command(*job, "--json"))["job_id"]
            run_command("export", job_id, "--output", expected / f"{job_id}.csv")
        for name in ("grid", "towns", "closed"):
            run_command("snapshot", "export", name, "--output", expected / f"{name}.csv")
        run_command("backup", "create", "backup")
    finally:
        run_command("cluster", "stop", f"--data-dir={data_directory}")


def main() -> None:
    launcher, base_port, archive_path = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        write_backup(launcher, base_port, Path(directory))
        with tarfile.open(archive_path, "x:xz") as archive:
            for name in ("backup", "expected"):
                archive.add(Path(directory, "files", name), name)


if __name__ == "__main__":
    main()
