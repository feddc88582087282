"""Every interface reports the same release."""

import json
import ssl

import urllib3

import deltaspan


def test_reports_one_version_everywhere(cluster, client):
    version = deltaspan.__version__
    assert cluster.run_command("--version") == f"deltaspan {version}\n"
    assert client.get_cluster_status().version == version
    config = json.loads(cluster.config_path.read_text())
    context = ssl.create_default_context(cadata=config["certificate"])
    context.check_hostname = False
    headers = {"Authorization": "Bearer " + config["token"]}
    url = "https://" + config["addresses"][0]
    with urllib3.PoolManager(ssl_context=context, assert_hostname=False, headers=headers) as pool:
        assert pool.request("GET", url + "/v1/health").json()["version"] == version
        metrics = pool.request("GET", url + "/v1/metrics").data.decode()
    assert f'deltaspan_build_info{{version="{version}"}} 1' in metrics
    log_text = "".join(path.read_text() for path in cluster.data_directory.rglob("node-0.log"))
    assert f"deltaspan {version} opens" in log_text
