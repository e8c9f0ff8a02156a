# OR8: arrays with the same first name shared one intent

- **Found by** a model that tested operators' tasks.
- **Symptom.** Several arrays were each written as `staging` and then renamed. While one was
  restored, the restore of another failed after the client's timeout, and the others were not repaired.
- **Cause.** Versions that may share objects have one namespace, and so one intent for new copies. The
  namespace was the first name, although a new write shares nothing with earlier ones of that name.
- **Fix.** A write, a pull and a restore under a new name each get a unique namespace
  (`records.build_namespace`). Changes, renames, forks and restores under the same name keep it.
- **Limit.** Arrays that 0.6.0 wrote keep their namespace until they are replaced. Their records do not
  show whether a restore has made two of them share objects.
- **Tests.** `tests/backup/test_renamed_arrays.py`.
- **Cost.** The name and 17 bytes in each version record.
