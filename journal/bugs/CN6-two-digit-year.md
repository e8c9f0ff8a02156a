# CN6: a two-digit year passed for `%Y`

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** `01/02/24 10:30 +0100` loaded as the year 24.
- **Cause:** The check accepted any four consecutive digits.
- **Fix:** `TimeParser` requires four digits at the position of `%Y`.
- **Tests:** `test_two_digit_year_is_refused`.
- **Cost:** As for CO8.
