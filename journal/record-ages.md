# Ages of pins and intents under recurring faults

Ages were in the leader's memory, and every catalog error reset them. With node 0 restarting every
9 s, a dead destination's pin of 16 s was still there after 60 s (SX5). The reset had a purpose: live
holders cannot renew during such faults either (CR1, CR2, CR6, HI1).

| Option | Result |
|---|---|
| Timestamps, or etcd's leases | Not built. Clocks jump (DE6). etcd extends its leases at each election, and SQLite has none. |
| Every node counts ages | Not built. It multiplies the scans, and a flapping catalog still resets all nodes. |
| Always continue from saved ages | Built first. It failed `test_catalog_outage_does_not_count_toward_a_ttl`, rightly: a fault can stop a holder before the leader notices it, and the holder then had 1 s left. It also wrote in a healthy cluster. |
| The first interruption resets an age, and later ones continue from the saved one | Chosen. One fault behaves as before, an undisturbed leader saves nothing, and recurring faults at most double the counted time. |

The save replaces the write that probed the catalog before an expiry. It is due in the second pass, and then
after a quarter of the time since the interruption, so the cost of a long-lived pin is logarithmic.

With the 9 s restarts, the whole test now takes 33 s. A live client's pin survives restarts of the
leader or of etcd every 4 s, while a dead client's expires.

## Releases (SX8)

A node renews a connected client's last known records for 90 s. A reader that closed during an
outage of etcd could neither release its pin nor send the shorter list, and retried neither. Both are
now retried. The list alone would not do, because the client may have moved to another node.

## Slots (SX10)

A job that stops just after `wait()` never reports its commit, so its pin stayed `committing` and
kept its `max_transfers` slot for 24 hours. Giving that phase no slot would admit the next pull while
this one still streams. Instead, expiry marks such a pin `committed` after `stall_timeout` of
silence. It remains the second copy. A silent pin in an earlier phase keeps its slot until it
expires, 6 s later, or up to 300 s later if it was far back in the queue.
