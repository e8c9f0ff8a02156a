# CN5: `--escape-character` damaged paths and null markers

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** `\N` loaded as `N`, and `C:\data` as `C:data`.
- **Cause:** Arrow removes the escape character before any character.
- **Fix:** Before a letter or digit, which needs no escape, it is an ordinary character.
- **Tests:** `test_escape_character_keeps_unquoted_values`.
- **Cost:** One more pass over chunks with the escape character.
