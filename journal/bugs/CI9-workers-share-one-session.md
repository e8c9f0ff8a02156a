# CI9: All test workers together had the CPU share of one platform

- **Found by:** A model that ran the tests on overloaded cores. A `shardwire node` process took 49 s to start, and two that
  started together were ready 11 s apart, which exceeds the delay of repair and failed `test_restore_fits_beside_repair`.
- **Cause:** With autogroup scheduling, Linux divides a core among sessions. Each local platform has its own, while all
  pytest workers, their clients and the nodes and etcd of `create_cluster` shared one.
- **Fix:** Each worker starts a session.
- **Evidence:** Beside two test runs on 8 cores, six workers' imports and kernel loads took 15.2 and 22.2 s in one session,
  and 8.1 and 7.4 s in six.
- **Product bug:** That restore [kept the copies of an interrupted repair](CI9-restore-keeps-copies-of-repair.md).
- **Cost:** Ctrl-C reaches the workers only through pytest's controller.
