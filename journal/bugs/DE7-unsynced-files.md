# DE7: a power loss emptied finished exports and credentials

- **Found by:** A model that tested assumptions about dependencies.
- **Symptom:** After a power loss, a finished export and all files of `init` had 0 bytes.
- **Cause:** Files were renamed without `fsync`.
- **Fix:** `durable_files.replace_file` syncs the file before the rename, and its directory after
  it. Exports, credentials, profiles and configuration files use it.
- **Tests:** `test_finished_export_survives_power_loss`,
  `test_cluster_directory_survives_power_loss`, and `tests/files/test_output_file.py`.
- **Cost:** These commands wait for the disk.
