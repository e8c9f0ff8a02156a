# RE13: `trust --rotated` restored obsolete addresses

- **Found by:** a model that tested recovery, retention and the replacement of nodes.
- **Symptom:** After the peer's original nodes were replaced and its CA was rotated, every pull
  failed at the old host.
- **Cause:** `trust` overwrote the `peers` entry with the addresses in `cluster.toml`, which only
  `init` wrote.
- **Fix:** `--rotated` keeps the entry's addresses, a repeated `trust` only adds to them, and
  `add-node` updates `cluster.toml`.
- **Tests:** `test_rotation_keeps_updated_peer_addresses` in
  `tests/operations/test_credentials.py`, and `tests/cli/test_provisioning.py`.
- **Cost:** `trust` never removes an address of the same cluster.
