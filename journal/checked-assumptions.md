# Assumptions about Linux, etcd, Arrow, launchers and engines

The code that is new since 0.5.0 was compared with the documents and sources of what it builds on.
Six assumptions were wrong.

Sources: Linux man-pages 6.03; etcd's source at v3.5.28 and ebc79446e2; the manuals of Slurm 22.05 and
Open MPI 4.1; the installed Polars 2.2. Experiments used Open MPI 5.0.11, etcd 3.4.16, 3.4.23 and 3.5.30,
DuckDB 2.0.1, Dask 2027.1, pyarrow 27 and conda-forge's Python 3.12.

## Mismatches

| Assumption | Source or experiment | Effect | Change |
|---|---|---|---|
| `frame[:, []]` keeps a Polars frame's height. | 700 random lazy plans, compared with the same table in memory: 5 differed. | **A wrong answer.** Polars asks for no column below a row index, so `with_row_index().select("index")` had no rows, and a count of such rows was 0. `select(pl.len())` alone asks for one column, which hid it. | The scan yields `DataFrame(height=...)`. 686 further plans were equal. |
| etcd's members connect directly. | `client/pkg/transport/transport.go` uses `ProxyFromEnvironment`. A test proxy received `CONNECT 0.0.0.0:PORT` from the gateway of 3.4.23 and 3.5.30. | A job on several hosts with `https_proxy` in its environment sent etcd's own connections to the proxy, and did not start. | Jobs and local platforms start etcd with `NO_PROXY=*`. The systemd unit inherits no user's environment. |
| Only the thread inside `bind_to_core` is bound. | pthread_create(3): a thread inherits its creator's affinity. Logging thread starts during a run with `core_count=6` showed one, from a bulk process's callback. | With six cores or more, a scheduler thread could start on one core, and pass that on to those that it starts. The cost was not measured. | Each resets its affinity. |
| Launchers send only SIGTERM, SIGINT and SIGHUP. | srun(1), `--signal`; mpirun(1) forwards SIGUSR1 and SIGUSR2. | The usual request for a checkpoint had its default action, which kills every rank. | Only the command receives them. Confirmed with `mpirun`. |
| `os.closerange` is one system call. | close_range(2) needs Linux 5.9 and glibc 2.34. conda-forge's Python lacks it, and took 2.4 s for 10⁷ numbers on a busy host. Containers can have a limit of 2³⁰ (containerd#7566), and a node raises its own to that. | By extrapolation, minutes without bulk processes after each start. | The fork server closes what `/proc/self/fd` lists. |
| A job outlives a rank, and has 10 s after SIGTERM. | srun(1) and sbatch(1), `--no-kill`. `mpirun` ended the job 0.6 s after a rank's death unless it had `--enable-recovery`, and 0.5 s after SIGTERM. | The manual promised more than launchers allow. | The manual names the options. |

The manual also recommended conda-forge's etcd. The newest that was available is 3.4.16, which nodes
refuse with a clear error.

## Confirmed

| Assumption | Evidence |
|---|---|
| A thread may leave `SCHED_IDLE` if `RLIMIT_NICE` permits its niceness. | sched(7). The probe tests a niceness up to 3 above that of the bulk threads, so a limit between the two would pass wrongly. The unit's `+0` and the default are both outside that range. |
| `PR_SET_PDEATHSIG` follows the parent *thread*. | prctl(2). Both forks are made by main threads. |
| `lseek` on a shared description is an atomic counter. | write(2), BUGS, for regular files from Linux 3.14. The bitmap cache's records also have checksums. |
| Descriptors in transit stay below `RLIMIT_NOFILE`. | unix(7), `ETOOMANYREFS`. A channel has one message in transit. |
| Newer kernel features are optional. | A seccomp filter refused `close_range`, `clone3`, pidfds, `MADV_POPULATE_WRITE`, `MADV_COLLAPSE`, `SO_BUF_LOCK` and `TCP_RTO_MAX_MS`. Pulls across changes of the link's rate, and pipelines with 80 faults, were exact. |
| The worker's main thread is never bound, since its affinity is the reference. | It never was in that run. |
| 120 comparisons and 120 writes fit `--max-txn-ops=128`, and no key is written twice. | `checkTxnRequest` takes the longest list, not the sum. `checkIntervals` refuses duplicates, which merging removes. |
| `limit` applies after `min_mod_revision` and sorting. | `rangeLimit`. A count ignores that filter, and no caller combines them. |
| etcd keeps an idle client connection. | `embed/serve.go` sets no idle timeout. |
| Leadership moves on a request to the leader, and the sync metric keeps its name. | `MoveLeader`, `storage/wal/metrics.go`. With etcd's own authentication it needs root. |
| Nothing depends on etcd's leases or watches. | The code uses neither. |
| The catalog works on etcd 3.5.30. | 113 of 114 catalog tests passed. The other moved the leadership, but missed its latency limit on overloaded cores. |
| `SLURM_STEP_NUM_TASKS` counts the tasks of the step. | srun(1) |
| Polars' row limit applies before its predicate. | The docstring of `register_io_source` |
| DuckDB's results equal its own. | 35 queries with joins, top-N, structs and recursion, under three settings, equal those on an Arrow table and on a native one. |
| A dataset behaves like Arrow's, and a Dask frame like pandas'. | 20 scans and 11 operations were equal. |

## Not checked

- etcd 3.6 and later were read but not run. Slurm was not run again, so the handling of `--signal` and
  `--no-kill` rests on its manual and on a test that signals every process of a job.
- An Arrow expression's pickle and a Polars expression's JSON are not public formats. An unknown node stays
  with the engine, but a changed meaning would show only in `tests/engines/test_pushdown.py`.
- No old kernel, gVisor or cgroup limit was run. The filter above imitates only missing calls.
