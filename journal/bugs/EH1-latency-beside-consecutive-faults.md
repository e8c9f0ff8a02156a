# EH1: p99 exceeded 2 s beside consecutive faults on shared cores (open)

- **Found by:** A model that checked histories.
- **Symptom:** In three runs at load averages of 45 to 69 on 32 cores, p99 was 2.0 to 3.0 s, against
  0.46 s without faults. Single updates took 7.6 s. One run on a quiet machine, with fewer kinds of
  fault, had 0.83 s.
- **Cause:** Not traced. It may be GL2 and XC3.
- **Fix:** None.
- **Failed attempts:** One thread for all streams is not enough.
- **Test:** `test_commands_are_prompt_beside_faults_on_shared_cores`, which needs `--full-scale` and is expected to fail. It spins
  on each of five cores, beside a light workload. In two runs, the worst class had a p99 of 3.1 and 3.0 s. A third recorded no operation within its 85 s.
- **Cost:** None.
