"""After a rebuild, a client's addresses can lead to two clusters that share its token."""

import pytest
from test_outdated_node import DELETION, start_node
from test_transport import REVISION_HEADER

import deltaspan


def format_headers(cluster_id, sees_other_cluster=False):
    other_header = "Deltaspan-Other-Cluster: true\r\n" if sees_other_cluster else ""
    return f"{REVISION_HEADER}Deltaspan-Cluster-Id: {cluster_id}\r\n{other_header}"


def create_client(*addresses):
    config = deltaspan.ClientConfig(addresses=list(addresses), token="secret")
    return deltaspan.Client(config, retry_timeout=0)


def test_refuses_addresses_of_two_clusters():
    with (
        start_node(format_headers("old", True), True) as (old_address, old_methods),
        start_node(format_headers("new", True), True) as (new_address, new_methods),
    ):
        with pytest.raises(deltaspan.ConflictError, match="two clusters"):
            create_client(old_address, new_address)._transport.send_request(DELETION)
        create_client(new_address)._transport.send_request(DELETION)
        assert (old_methods, new_methods) == ([], ["DELETE"])


def test_keeps_to_the_first_cluster():
    with (
        start_node(format_headers("old"), True) as (old_address, old_methods),
        start_node(format_headers("new"), True) as (new_address, _),
    ):
        client = create_client(new_address)
        client.get_job("j1")
        with pytest.raises(deltaspan.UnavailableError, match="has used cluster new"):
            client._transport.send_request(DELETION, [old_address])
        assert old_methods == []
