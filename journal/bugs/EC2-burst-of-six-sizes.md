# EC2: One user's burst of six sizes delayed another user

- **Found by:** A model that tested the fixes to overload and pacing, and wrote this one.
- **Symptom:** A pull of 10 rows took 3.3 to 3.6 s, against 0.5 s before ZH1's fix.
- **Cause:** The pacer counted six size classes of one user like six users.
- **Fix:** While fewer than four users share the pacer, another user may take the bypass slots. The pull
  then took at most 0.69 s in 3 of 3 runs.
- **Failed attempts:** None.
- **Test:** `test_burst_of_six_size_classes_does_not_delay_another_user`.
- **Cost:** It caused GA1.
