# Pausing a local node

**Problem.** Almost every full run had one failure that never recurred, such as
`test_status_keeps_the_last_progress_of_a_silent_coordinator`. 67 test files pause a process, most with a SQLite catalog. `pause()` had two races:

- A node that stops inside a commit holds SQLite's write lock, so no other node can report it or take
  over its pulls (JO20). Beside two writing clients, 3 of 3 runs hit that within 100 pauses. A coordinator
  commits about once a second, and a busy disk lengthens each commit.
- SIGSTOP is asynchronous, so on busy cores a node could still answer after `pause()` had returned.

No earlier failure was traced to either, because their logs were not kept.

| Option | Result |
|---|---|
| Use etcd in those tests | Three more processes and seconds for each test. Not built. |
| Hold the write lock while sending the signal | Delays the pause behind other writers, and opens the catalog in the caller. Not built. |
| Look for the lock in `/proc/locks` | Not a snapshot while other processes lock files. |
| Stop the node, read its `fdinfo`, and let it finish a commit (kept) | 0 of 600 pauses held the lock. |

Separate machines share no lock, so this is also the better model. JO20 remains for other pauses, and its
test now sends the signal itself.
