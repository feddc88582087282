"""One cluster of real processes, with TLS, shared by all tests."""

import os
import subprocess
import uuid
from pathlib import Path

import pytest

import deltaspan

LAUNCHER = Path(__file__).parents[3] / "bin" / "deltaspan"


class Cluster:
    def __init__(self, directory):
        self.data_directory = directory / "data"
        self.config_path = self.data_directory / "client.json"
        self.import_directory = directory / "imports"
        self.import_directory.mkdir()

    def run_command(self, *arguments):
        process = subprocess.run(
            [LAUNCHER, *map(str, arguments)],
            env={**os.environ, "DELTASPAN_CONFIG": str(self.config_path)},
            capture_output=True,
            text=True,
            timeout=900,
        )
        assert process.returncode == 0, process.stderr
        return process.stdout

    def start_nodes(self):
        """Start the nodes that are not running."""
        options = ["--tls", "--nodes=5", "--memory-per-node=512m", "--threads-per-node=1"]
        directories = ["--data-dir", self.data_directory, "--import-dir", self.import_directory]
        self.run_command("cluster", "start", *options, *directories)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    try:
        cluster.start_nodes()
        yield cluster
    finally:
        cluster.run_command("cluster", "stop", "--data-dir", cluster.data_directory)


@pytest.fixture(scope="session")
def client(cluster):
    with deltaspan.Client(cluster.config_path) as client:
        yield client


@pytest.fixture
def snapshot_name():
    return f"graph-{uuid.uuid4().hex[:12]}"
