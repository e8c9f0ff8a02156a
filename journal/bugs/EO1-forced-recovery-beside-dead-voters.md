# EO1: `recover --force` did not overrule dead members

- **Found by:** A model that tested the follow-up fixes, and wrote this one.
- **Symptom:** With two of five members dead, two nodes with a new secret stayed out. The advised
  recovery answered that the catalog is intact.
- **Cause:** Since DO3's fix dead members vote, but recovery listed only the live silent ones.
- **Fix:** It lists all silent members.
- **Failed attempts:** None.
- **Test:** `test_forced_recovery_overrules_dead_members`.
- **Cost:** None.
