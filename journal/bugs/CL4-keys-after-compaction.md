# CL4: `read(keys=, version=)` failed after compaction

- **Found by:** A model that tested the client.
- **Symptom:** The current, pinned version raised `ArrayNotFoundError`, while `where=` worked.
- **Cause:** The keys' pin named the version's public ID, whose record compaction had replaced.
- **Fix:** Key staging resolves the ID as a read does.
- **Tests:** `test_pinned_version_is_readable_by_keys_after_compaction`.
- **Cost:** Three or more catalog reads for a keyed read of a given version.
