from shardwire.config import load_config


def test_added_and_replaced_nodes_keep_their_racks(run_command):
    def add_node(arguments):
        directory = run_command(f"add-node mother {arguments}")["directory"]
        return load_config(f"{directory}/node.toml").failure_domain

    run_command("init mother --hosts a --etcd-hosts e --memory 1GB")
    assert add_node("b --failure-domain rack") == "rack"
    assert add_node("c --replace 1") == "rack"
    assert add_node("c") == "rack"
    assert add_node("d --replace 0") == "d"
    assert add_node("d --replace 1") == "d"
