# RA6: one lost array stopped a rebooted node from freeing memory

- **Found by** a model that tested races in storage.
- **Symptom.** Beside a lost `replicas=1` array, a rebooted node kept all of a dropped array for 40 s.
- **Cause.** An unreadable manifest might list any restored or older object, so all were kept.
- **Fix.** The node remembers which array's manifest listed an object. Arrays share no object IDs, so only an
  unreadable manifest of that array keeps it. An object that no manifest has listed since the worker
  started is still kept until the lost rows are deleted or restored.
- **Test.** `test_drop_frees_memory_beside_an_array_with_lost_rows`.
- **Cost.** None.
