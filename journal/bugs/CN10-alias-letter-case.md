# CN10: An alias in another letter case takes precedence over an exact name

- **Found by:** A model that tested clients and connectors.
- **Symptom:** `SELECT t, avg(x) AS "T" ... ORDER BY t` sorted by `"T"`.
- **Cause:** Aliases were keyed only by their folded names.
- **Fix:** Exact aliases and columns come first, and an ambiguous name is refused.
- **Failed attempts:** None.
- **Test:** `test_order_by_prefers_exact_name`.
- **Cost:** None.
