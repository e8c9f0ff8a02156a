# CL13: `export` turned a 0600 file into 0644

- **Found by:** A model that tested the clients.
- **Symptom:** A replaced private file became readable by all users.
- **Cause:** The temporary file had the default mode.
- **Fix:** It is created with mode 0600, and gets the mode, ACL, group and owner of the old file
  before the first row. If the group cannot be kept, the new group gets the permissions of other
  users.
- **Tests:** `test_export_keeps_mode_of_replaced_file`,
  `test_partial_file_has_the_permissions_of_the_replaced_file`.
- **Cost:** None.
