"""The package installs offline from a wheel, an sdist or a git URL, and then runs the example."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

PROJECT_DIRECTORY = Path(__file__).parents[1]
OFFLINE_OPTIONS = ["--no-index", "--no-build-isolation", "--disable-pip-version-check"]


def run_command(*arguments, **options):
    process = subprocess.run(arguments, capture_output=True, text=True, timeout=300, **options)
    assert process.returncode == 0, process.stderr
    return process.stdout


def run_pip(*arguments):
    run_command(sys.executable, "-m", "pip", *arguments, "--no-deps", *OFFLINE_OPTIONS)


def build_wheel(directory):
    run_pip("wheel", PROJECT_DIRECTORY, "--wheel-dir", directory)
    (wheel,) = directory.glob("deltaspan-*-py3-none-any.whl")
    return wheel


def build_sdist(directory):
    options = ["--target", "sdist", "--directory", directory]
    run_command(sys.executable, "-m", "hatchling", "build", *options, cwd=PROJECT_DIRECTORY)
    (sdist,) = directory.glob("deltaspan-*.tar.gz")
    return sdist


def create_git_url(directory):
    """Commits a copy, so that uncommitted changes are tested too."""
    repository = directory / "repository"
    ignored = shutil.ignore_patterns(".*", "__pycache__")
    shutil.copytree(PROJECT_DIRECTORY, repository / "clients" / "python", ignore=ignored)
    settings = ["-c", "user.name=test", "-c", "user.email=test@example.invalid"]
    for arguments in (["init"], ["add", "."], [*settings, "commit", "--no-gpg-sign", "-m", "Add"]):
        run_command("git", *arguments, cwd=repository)
    return f"git+{repository.as_uri()}#subdirectory=clients/python"


@pytest.mark.parametrize("create_requirement", [build_wheel, build_sdist, create_git_url])
def test_installed_package_runs_example(cluster, tmp_path, create_requirement):
    target = tmp_path / "site-packages"
    run_pip("install", create_requirement(tmp_path), "--target", target)
    assert (target / "deltaspan" / "py.typed").exists()
    output = run_command(
        sys.executable,
        PROJECT_DIRECTORY / "examples" / "shipping_route.py",
        cwd=tmp_path,
        env={**os.environ, "PYTHONPATH": str(target), "DELTASPAN_CONFIG": str(cluster.config_path)},
    )
    assert output.endswith("10576.1 nautical miles: NLRTM ESALG EGPSD LKCMB SGSIN CNSHA\n")
