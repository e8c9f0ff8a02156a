# FR3: Nodes that all changed address never confirm the catalog

- **Found by:** A model that tested the fixes to recovery.
- **Symptom:** With etcd intact and all nodes running, each said that the others did not answer.
- **Cause:** The check for JO4 used the catalog's addresses, and a node registers its new one only
  after that check.
- **Fix:** A node at a new address whose check fails writes that address to a separate key, which
  the others' checks use. Such a write also advances an old copy of the catalog, so its revision
  never counts as proof that the catalog is current.
- **Test:** `tests/operations/test_changed_addresses.py`.
- **Cost:** A new internal catalog key, `.addresses/NODE`. The fix caused FS1.
