# JO21: The status page showed rates for dead receivers

- **Found by:** the developers of an earlier release.
- **Symptom:** The source showed "993.7 kB/s" for 66 s after all destination nodes were killed.
- **Cause:** The rate was that of the pin's last renewal, whatever its age.
- **Fix:** A rate older than 10 s is shown as zero.
- **Test:** `tests/cli/test_json_output.py::test_outbound_rate_is_zero_without_receivers`.
- **Cost:** A pin has the new optional field `report_time`. It is a wall-clock time, so skew between
  source nodes shifts the 10 s.
