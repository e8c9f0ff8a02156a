# SP6: the source shows a starting refresh as committing

- **Found by** a model that used the status page in Chromium.
- **Symptom.** The source's page shows "committing, 0 B sent" for 2 s, and then "sending".
- **Cause.** `_is_nearly_delivered` in `transfer/coordinator/delivery.py` estimates the time left
  from all delivered rows, and the reused ones take almost no time.
- **Fix.** The estimate omits the reused rows.
- **Cost.** A refresh with few new rows extends its pin after they arrive, not while they do.
- **Test.** `test_source_shows_a_running_refresh_as_sending` in `tests/monitoring/test_figures.py`.
