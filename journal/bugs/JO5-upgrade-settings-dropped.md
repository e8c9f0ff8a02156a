# JO5: `add-node` and rotation dropped the settings of an upgrade

- **Found by:** a model that followed the operator's procedures.
- **Symptom:** On a cluster created by 0.2.0, the files to copy to the hosts lacked
  `backup_directory` and etcd's gateway.
- **Cause:** An upgrade edits the hosts' files, but these commands and `trust` have the operator
  copy those of `init` again.
- **Fix:** All three add the settings to a directory whose `etcd.yaml` predates them. A SQLite
  cluster runs in that directory, so the upgrade has edited it; `add-node` says so if the setting is
  still absent.
- **Tests:** `tests/cli/test_provisioning.py`, and two cases in `tests/operations/test_deployment_procedures.py`
  that need release 0.2.0.
- **Cost:** The added value is `"backups"`. Any other must be set in that directory too.
