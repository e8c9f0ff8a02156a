# FA6: A client whose profile has a list of addresses could not be unpickled

- **Found by:** A model that tested the fixes to access control and limits.
- **Symptom:** `pickle.loads` raised TypeError. No release has this bug.
- **Cause:** The fix of CO17 uses the profile as a cache key, and a list is not hashable.
- **Fix:** The addresses are pickled as a tuple.
- **Test:** `test_client_with_address_list_can_be_unpickled`.
- **Cost:** None.
