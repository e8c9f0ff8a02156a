# SP5: a running refresh does not show its reused rows

- **Found by** a model that used the status page in Chromium.
- **Symptom.** A refresh after an append shows "streaming, 76%" with "0 B received".
- **Cause.** `progress` includes the reused rows, but only the commit sets `reused_row_count`.
- **Fix.** The figure is one of the live statistics, summed from the receivers' reports.
- **Test.** `test_running_refresh_reports_its_reused_rows` in `tests/monitoring/test_figures.py`.
