# Keeping a node of another release out

Nodes with different Shardwire or tzdata versions could give different answers to one query.

| Option | Outcome |
|---|---|
| Record the release in the catalog | Rejected: after an upgrade the catalog describes the stopped nodes. |
| Ask a sample of six running nodes, and follow the most common release | Built, in `management/releases.py`. A node in the minority refuses users and does not register. |

`tests/cluster/test_joining.py` starts the odd node first and last. No cost was measured. Callers tell a
protocol mismatch from other version errors by the text "protocol version", which a type should replace.
