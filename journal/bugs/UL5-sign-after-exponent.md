# UL5: `1e6-1` was read as one number

- **Found by:** A model that tested the clients.
- **Symptom:** The filter `x < 1e6-1` failed, unlike `x < 1e6 - 1`.
- **Cause:** sqlglot's tokenizer accepts a sign anywhere in an exponent.
- **Fix:** A space is inserted after such an exponent, where it ends a number token.
- **Failed attempts:** None.
- **Test:** `tests/expressions/test_exponents.py`.
- **Cost:** Text with this pattern is tokenized twice.
