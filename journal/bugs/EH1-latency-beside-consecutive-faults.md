# EH1: p99 exceeded 2 s beside consecutive faults on shared cores (open)

- **Found by:** A model that checked histories.
- **Symptom:** In three runs at load averages of 45 to 69 on 32 cores, p99 was 2.0 to 3.0 s, against
  0.46 s without faults. Single updates took 7.6 s. One run on a quiet machine, with fewer kinds of
  fault, had 0.83 s.
- **Cause:** Unknown. It may be GL2 and XC3.
- **Fix:** None.
- **Failed attempts:** None.
- **Test:** None beyond those of GL2 and XC3.
- **Cost:** None.
