# CL16: `export /dev/stdout` mixed a message into the rows

- **Found by:** A model that tested the clients.
- **Symptom:** "Exported ..." followed the rows, and `>> log` replaced the log. `export - --json`
  printed CSV.
- **Cause:** Only `-` counted as standard output.
- **Fix:** A path that names an open descriptor is written through that descriptor. Standard output
  gets no summary, and `--json` is refused there.
- **Tests:** `test_export_to_standard_output_has_only_rows`,
  `test_descriptor_in_append_mode_keeps_its_content`.
- **Cost:** None.
