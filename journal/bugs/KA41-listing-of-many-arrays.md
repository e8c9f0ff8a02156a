# KA41: With 100,000 arrays, a listing and a restart's check are slow (open for the restart)

- **Found by:** A model that read the journal.
- **Symptom:** `list_arrays` took 3.8 s, and a restart checked all stores after 28 to 38 s, against a target of 20 s.
- **Cause:** etcd 3.4 visits all later keys for each page. For the restart, see the [version index](../version-index.md).
- **Fix:** None of its own. The pages of a listing of keys double in size, up to 1 MB. In one run of `benchmarks.commands arrays` on four
  busy cores, the one listing took 1.5 s. **The check still took 27 s,** and the first answer 1.6 s.
- **Failed attempts:** See the version index.
- **Test:** None. The benchmark shows it.
- **Cost:** None.
